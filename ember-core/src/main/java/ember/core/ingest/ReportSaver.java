package ember.core.ingest;

import ember.core.ingest.IngestStore.AssemblyOutcome;
import ember.core.range.RangeSet;
import ember.core.report.VerifiedManifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Stores complete reports on the report executor, and queues them for a batch. Thread-safe. */
final class ReportSaver {
  private final Assemblies assemblies;
  private final IngestStore store;
  private final BatchWriter batchWriter;
  private final ReportExecutor executor;

  ReportSaver(
      Assemblies assemblies, IngestStore store, BatchWriter batchWriter, ReportExecutor executor) {
    this.assemblies = assemblies;
    this.store = store;
    this.batchWriter = batchWriter;
    this.executor = executor;
  }

  IngestStore.Upload openUpload(VerifiedManifest manifest) {
    return store.openUpload(manifest);
  }

  /**
   * Takes ownership of {@code upload}, and stores its chunks as a report or in the partial. Chunks
   * of a partial are durable on return, because their courier may then discard them.
   *
   * @return whether the report is now complete
   */
  boolean saveUpload(Visit visit, Assembly assembly, IngestStore.Upload upload, RangeSet chunks) {
    if (assembly.isWholeReport(chunks)) {
      if (!assemblies.beginSave(assembly, visit)) {
        upload.close();
        return false;
      }
      submitSave(assembly, upload);
      return true;
    }
    try {
      synchronized (assembly.partialLock) {
        RangeSet newChunks = chunks.subtract(assembly.partialChunks);
        if (!newChunks.isEmpty() && assembly.state == Assembly.State.INCOMPLETE) {
          upload.savePartial(newChunks);
          assemblies.addPartialChunks(assembly.manifest, newChunks);
        }
      }
    } finally {
      upload.close();
    }
    return assembleIfComplete(assembly, visit);
  }

  /** Returns whether this call began to store the report from its partial. */
  boolean assembleIfComplete(Assembly assembly, @Nullable Visit visit) {
    if (!assembly.isWholeReport(assembly.partialChunks) || !assemblies.beginSave(assembly, visit)) {
      return false;
    }
    submitSave(assembly, null);
    return true;
  }

  private void submitSave(Assembly assembly, IngestStore.@Nullable Upload upload) {
    executor.submitTask(
        assembly.manifest.getSummary().sizeBytes(), () -> runSave(assembly, upload));
  }

  private void runSave(Assembly assembly, IngestStore.@Nullable Upload upload) {
    boolean isPartialLost = false;
    try {
      if (upload != null) {
        upload.saveReport();
      } else {
        AssemblyOutcome outcome = store.assembleReport(assembly.manifest);
        isPartialLost = outcome != AssemblyOutcome.STORED;
        if (isPartialLost) {
          throw createAssemblyFailure(assembly, outcome);
        }
      }
      assemblies.finishSave(assembly);
    } catch (UncheckedIOException e) {
      for (Visit visit : assemblies.abortSave(assembly, isPartialLost)) {
        visit.reportFailure(e);
      }
    } finally {
      if (upload != null) {
        upload.close();
      }
    }
    batchWriter.scheduleDueBatches();
  }

  private static UncheckedIOException createAssemblyFailure(
      Assembly assembly, AssemblyOutcome outcome) {
    String cause =
        outcome == AssemblyOutcome.DAMAGED
            ? "is damaged"
            : "has chunks that the store did not return; another server may have saved the report";
    return new UncheckedIOException(
        new IOException("the partial of report " + assembly.getReportId() + " " + cause));
  }
}
