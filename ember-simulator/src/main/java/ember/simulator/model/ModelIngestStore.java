package ember.simulator.model;

import ember.core.chunk.ChunkLayout;
import ember.core.chunk.ChunkPayload;
import ember.core.crypto.VerificationException;
import ember.core.ingest.BatchRecord;
import ember.core.ingest.Ingest;
import ember.core.ingest.IngestStore;
import ember.core.range.RangeSet;
import ember.core.receipt.VerifiedBatch;
import ember.core.report.ReportId;
import ember.core.report.ReportSummary;
import ember.core.report.VerifiedManifest;
import ember.simulator.checker.SavedChecker;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The server's durable storage. It feeds every write to the checker of promise 1. */
public final class ModelIngestStore implements IngestStore {
  private record Partial(VerifiedManifest manifest, RangeSet chunks) {}

  private final BatchCatalog catalog;
  private final SavedChecker checker;
  private final VirtualClock clock;
  private final Set<ReportId> storedIds = new ObjectOpenHashSet<>();
  private final Map<ReportId, Partial> partials = new LinkedHashMap<>();
  private final List<BatchRecord> records = new ArrayList<>();
  private long writeCount;

  public ModelIngestStore(BatchCatalog catalog, SavedChecker checker, VirtualClock clock) {
    this.catalog = catalog;
    this.checker = checker;
    this.clock = clock;
  }

  /** Rebuilds the index of a server that has just started. */
  public void loadIndex(Ingest ingest) {
    List.copyOf(records).forEach(ingest::loadRecord);
    for (Partial partial : List.copyOf(partials.values())) {
      if (!ingest.addPartial(partial.manifest(), partial.chunks())) {
        deletePartial(partial.manifest().getSummary().id());
      }
    }
  }

  public boolean isStored(ReportId id) {
    return storedIds.contains(id);
  }

  /** Returns a number that grows with every write that adds data. */
  public long getWriteCount() {
    return writeCount;
  }

  @Override
  public Upload openUpload(VerifiedManifest manifest) {
    ModelChunks.Verifier verifier = new ModelChunks.Verifier(manifest);
    return new Upload() {
      private RangeSet writtenChunks = RangeSet.EMPTY;

      @Override
      public void writeChunks(int firstIndex, int chunkCount, ChunkPayload payload)
          throws VerificationException {
        writtenChunks = writtenChunks.union(verifier.verifyChunks(firstIndex, chunkCount, payload));
      }

      @Override
      public void saveReport() {
        storeReport(manifest, writtenChunks);
      }

      @Override
      public void savePartial(RangeSet chunks) {
        ReportId id = manifest.getSummary().id();
        RangeSet allChunks = getPartialChunks(id).union(chunks.intersect(writtenChunks));
        partials.put(id, new Partial(manifest, allChunks));
        writeCount++;
      }

      @Override
      public void close() {}
    };
  }

  /** Stores whatever chunks the partial has, so that the checker sees an early assembly. */
  @Override
  public AssemblyOutcome assembleReport(VerifiedManifest manifest) {
    storeReport(manifest, getPartialChunks(manifest.getSummary().id()));
    return AssemblyOutcome.STORED;
  }

  @Override
  public void deletePartial(ReportId reportId) {
    partials.remove(reportId);
  }

  @Override
  public void writeBatch(BatchRecord record, List<VerifiedManifest> manifests) {
    records.add(record);
    catalog.addBatch(record.batch());
    writeCount++;
    for (ReportId id : record.batch().getReportIds()) {
      checker.recordReceipt(clock.getSeconds(), id);
    }
  }

  @Override
  public void handleUnknownBatch(VerifiedBatch batch) {
    throw new IllegalStateException("the only server never stored batch " + batch.getId());
  }

  private RangeSet getPartialChunks(ReportId id) {
    Partial partial = partials.get(id);
    return partial == null ? RangeSet.EMPTY : partial.chunks();
  }

  /** The key is the report's ID, so a repeated write makes no second copy. */
  private void storeReport(VerifiedManifest manifest, RangeSet chunks) {
    ReportSummary summary = manifest.getSummary();
    boolean isIntact = chunks.equals(ChunkLayout.getAllChunks(summary.sizeBytes()));
    if (storedIds.add(summary.id()) || !isIntact) {
      checker.recordDurableCopy(clock.getSeconds(), summary.id(), isIntact);
      writeCount++;
    }
  }
}
