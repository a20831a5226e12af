package ember.core.ingest;

import com.google.protobuf.ByteString;
import ember.core.receipt.BatchId;
import ember.core.receipt.BatchSigner;
import ember.core.receipt.ReceiptFormat;
import ember.core.receipt.VerifiedBatch;
import ember.core.report.ReportId;
import ember.core.report.ReportSummary;
import ember.core.report.VerifiedManifest;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Signs and stores the batches of one stream, one at a time and without gaps. No phone sees a batch
 * before it is durable. Thread-safe.
 */
final class BatchWriter {
  private record SignedDraft(BatchRecord record, List<VerifiedManifest> manifests) {}

  private final Assemblies assemblies;
  private final IngestStore store;
  private final BatchSigner signer;
  private final IngestEnvironment environment;
  private final long streamId;
  private final AtomicBoolean isScheduled = new AtomicBoolean();
  private final SpentTagQueue spentTags;
  private int nextNumber;

  /** A failed write may yet take effect, so its number is only ever retried with the same bytes. */
  private volatile @Nullable SignedDraft unwrittenDraft;

  BatchWriter(
      Assemblies assemblies,
      IngestStore store,
      BatchSigner signer,
      IngestEnvironment environment,
      long streamId) {
    this.assemblies = assemblies;
    this.store = store;
    this.signer = signer;
    this.environment = environment;
    this.streamId = streamId;
    this.spentTags = new SpentTagQueue(environment.elapsedMillis());
  }

  /** Starts writing if a batch is due. A failure ends the visits that wait for a batch. */
  void scheduleDueBatches() {
    if ((unwrittenDraft != null || assemblies.isBatchDue()) && !isScheduled.getAndSet(true)) {
      environment.batchExecutor().execute(this::runScheduledWrite);
    }
  }

  private void runScheduledWrite() {
    isScheduled.set(false);
    try {
      writeDueBatches();
    } catch (UncheckedIOException e) {
      for (Visit visit : assemblies.listVisitsAwaitingBatch()) {
        visit.reportFailure(e);
      }
    }
  }

  synchronized void writeDueBatches() {
    SignedDraft draft = unwrittenDraft != null ? unwrittenDraft : signNextDraft();
    while (draft != null) {
      unwrittenDraft = draft;
      store.writeBatch(draft.record(), draft.manifests());
      unwrittenDraft = null;
      publishRecord(draft.record(), false);
      draft = signNextDraft();
    }
  }

  private @Nullable SignedDraft signNextDraft() {
    Assemblies.Draft draft = assemblies.pollDraft();
    if (draft == null) {
      if (!spentTags.hasFullBatch()) {
        return null;
      }
      draft = new Assemblies.Draft(List.of(), List.of(), List.of());
    }
    List<VerifiedManifest> manifests = new ArrayList<>();
    for (Assembly assembly : draft.reports()) {
      manifests.add(assembly.manifest);
      if (!assembly.isConflicting) {
        spentTags.addReport(assembly.manifest.getSummary(), assembly.manifest::getTokenTags);
      }
    }
    List<ByteString> tags = new ArrayList<>(draft.tags());
    tags.addAll(spentTags.drainTags(ReceiptFormat.MAX_CONFLICT_TAGS - tags.size()));
    manifests.sort(Comparator.comparing(manifest -> manifest.getSummary().id()));
    List<ReportSummary> reports = new ArrayList<>();
    List<ReportId> reportIds = new ArrayList<>();
    for (VerifiedManifest manifest : manifests) {
      reports.add(manifest.getSummary());
      reportIds.add(manifest.getSummary().id());
    }
    VerifiedBatch batch =
        signer.signBatch(
            new BatchId(streamId, nextNumber++),
            environment.unixMillis().getAsLong(),
            reportIds,
            tags);
    int spentTagCount = tags.size() - draft.tags().size();
    return new SignedDraft(
        new BatchRecord(batch, reports, draft.charges(), spentTagCount), manifests);
  }

  /** Serves a durable batch from now on, and deletes the partials that it makes redundant. */
  void publishRecord(BatchRecord record, boolean appliesCharges) {
    if (environment.tagsFirstSpends() && !record.getDoubleSpendTags().isEmpty()) {
      spentTags.enableTagging();
    }
    List<Assembly> ended = assemblies.addRecord(record, appliesCharges);
    Set<Visit> visits = new LinkedHashSet<>();
    for (Assembly assembly : ended) {
      visits.addAll(assembly.waitingVisits);
    }
    visits.forEach(Visit::wakeUp);
    for (Assembly assembly : ended) {
      if (!assembly.partialChunks.isEmpty()) {
        store.deletePartial(assembly.getReportId());
      }
    }
  }
}
