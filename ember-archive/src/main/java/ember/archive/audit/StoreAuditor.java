package ember.archive.audit;

import ember.archive.source.ArchiveSource;
import ember.archive.source.DamageException;
import ember.archive.source.Receipts;
import ember.core.crypto.BouncyCastleSignatures;
import ember.core.crypto.VerificationException;
import ember.core.ingest.BatchRecord;
import ember.core.receipt.BatchId;
import ember.core.receipt.VerifiedBatch;
import ember.core.report.Manifest;
import ember.core.report.ManifestVerifier;
import ember.core.report.PaidManifest;
import ember.core.report.ProfileManifestVerifier;
import ember.core.report.ReportId;
import ember.core.report.ReportSummary;
import ember.server.ServerDirectory;
import ember.server.ledger.Ledger;
import ember.server.store.DamagedObjectException;
import ember.server.task.Progress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Rereads a store and checks each signature and hash, and that each receipt has its report. It
 * needs no secret key, and servers may write meanwhile.
 */
public final class StoreAuditor {
  /** Bounds the manifests in memory, and gives the threads enough reports to share. */
  private static final int BATCHES_PER_ROUND = 64;

  private final ArchiveSource source;
  private final ManifestVerifier verifier;
  private final Queue<String> damage = new ConcurrentLinkedQueue<>();
  private final Set<ReportId> receiptedIds = ConcurrentHashMap.newKeySet();
  private final Set<ReportId> checkedIds = ConcurrentHashMap.newKeySet();
  private final AtomicLong verifiedBytes = new AtomicLong();

  /**
   * The store is intact if {@code damage} is empty.
   *
   * @param unreceiptedCount stored reports without a receipt yet, of which phones keep their copies
   */
  public record Result(
      int batchCount,
      int reportCount,
      long verifiedBytes,
      long unreceiptedCount,
      List<String> damage) {}

  private record StoredReport(ReportSummary summary, PaidManifest paidManifest) {}

  private StoreAuditor(ArchiveSource source) {
    this.source = source;
    this.verifier =
        new ProfileManifestVerifier(source.getProfile(), BouncyCastleSignatures.INSTANCE);
  }

  public static Result auditStore(ServerDirectory directory, Progress progress) throws IOException {
    return new StoreAuditor(new ArchiveSource(directory)).runAudit(directory, progress);
  }

  private Result runAudit(ServerDirectory directory, Progress progress) throws IOException {
    Ledger ledger = source.getLedger();
    List<ReportId> storedIds = ledger.listReportIds();
    List<BatchId> batchIds = ledger.listBatchIds();
    checkNumbering(batchIds);
    for (int start = 0; start < batchIds.size(); start += BATCHES_PER_ROUND) {
      Queue<StoredReport> reports = new ConcurrentLinkedQueue<>();
      source.processAll(
          batchIds.subList(start, Math.min(batchIds.size(), start + BATCHES_PER_ROUND)),
          Progress.NONE,
          id -> reports.addAll(readReports(id)));
      source.processAll(
          List.copyOf(reports),
          (completed, total) -> progress.updateCounts(checkedIds.size(), storedIds.size()),
          this::checkReport);
    }
    try {
      checkAlerts(ledger.listAlerts(), new HashSet<>(batchIds));
      // Parses the invitations, visits and suspensions.
      directory.openMembership().listMembers();
    } catch (DamagedObjectException e) {
      damage.add(e.getMessage());
    }
    return new Result(
        batchIds.size(),
        receiptedIds.size(),
        verifiedBytes.get(),
        storedIds.stream().filter(id -> !receiptedIds.contains(id)).count(),
        damage.stream().sorted().toList());
  }

  /** A listing may skip a batch that is written during it, so a gap is read before it counts. */
  private void checkNumbering(List<BatchId> sortedIds) throws IOException {
    BatchId expected = new BatchId(0, 0);
    for (BatchId id : sortedIds) {
      if (id.streamId() != expected.streamId()) {
        expected = new BatchId(id.streamId(), 0);
      }
      if (!id.equals(expected)) {
        try {
          source.readRecord(expected);
        } catch (DamageException e) {
          addBatchDamage(expected, "missing; the stream continues at number " + id.number());
        }
      }
      expected = new BatchId(id.streamId(), id.number() + 1);
    }
  }

  /** A phone has shown these batches to a server that lacked them. */
  private void checkAlerts(List<VerifiedBatch> alerts, Set<BatchId> storedBatchIds) {
    for (VerifiedBatch batch : alerts) {
      List<ReportId> lostIds = new ArrayList<>(batch.getReportIds());
      lostIds.removeIf(receiptedIds::contains);
      if (!storedBatchIds.contains(batch.getId()) && !lostIds.isEmpty()) {
        addBatchDamage(batch.getId(), "a phone holds it, but the store lacks " + lostIds);
      }
    }
  }

  private List<StoredReport> readReports(BatchId id) throws IOException {
    List<StoredReport> reports = new ArrayList<>();
    try {
      BatchRecord record = source.readRecord(id);
      receiptedIds.addAll(record.batch().getReportIds());
      Map<ReportId, PaidManifest> manifests = source.readManifests(id);
      for (ReportSummary summary : record.reports()) {
        PaidManifest paidManifest = manifests.get(summary.id());
        if (paidManifest == null) {
          addBatchDamage(id, "the manifest of report " + summary.id() + " is missing or changed");
        } else {
          reports.add(new StoredReport(summary, paidManifest));
        }
      }
    } catch (DamageException e) {
      addBatchDamage(id, String.valueOf(e.getMessage()));
    }
    return reports;
  }

  private void checkReport(StoredReport report) throws IOException {
    ReportId id = report.summary().id();
    try {
      if (checkedIds.add(id)) {
        source.verifyCiphertext(id, Manifest.parse(report.paidManifest().manifest()));
        verifiedBytes.addAndGet(report.summary().sizeBytes());
      }
      if (!verifier.verifyManifest(report.paidManifest()).getSummary().equals(report.summary())) {
        throw new DamageException("its batch's summary differs from its manifest");
      }
    } catch (DamageException | VerificationException e) {
      damage.add("report " + id + ": " + e.getMessage());
    }
  }

  private void addBatchDamage(BatchId id, String description) {
    damage.add("batch " + Receipts.formatBatchId(id) + ": " + description);
  }
}
