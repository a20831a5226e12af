package ember.archive.index;

import com.google.protobuf.ByteString;
import ember.archive.source.ArchiveSource;
import ember.archive.source.DamageException;
import ember.archive.source.JunkException;
import ember.archive.source.Receipts;
import ember.archive.source.UnsealedReport;
import ember.archive.source.Unsealer;
import ember.core.ingest.BatchRecord;
import ember.core.ingest.ConflictCharge;
import ember.core.receipt.BatchId;
import ember.core.receipt.VerifiedBatch;
import ember.core.report.ReportId;
import ember.core.report.ReportSummary;
import ember.server.task.Progress;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decrypts newly receipted reports and adds them to the index. One thread updates it. */
public final class Indexer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Indexer.class);
  private static final int TRANSACTION_REPORTS = 8192;
  private static final long TRANSACTION_BYTES = 1_000_000_000;

  private final ArchiveSource source;
  private final Unsealer unsealer;
  private final IndexDatabase database;

  /** Indexed or damaged. A damaged batch is not stored as done, so the next start retries it. */
  private final Set<BatchId> visitedBatchIds = new HashSet<>();

  private final Set<BatchId> damagedBatchIds = ConcurrentHashMap.newKeySet();
  private final AtomicLong pendingCount = new AtomicLong();
  private volatile boolean isCancelled;

  private record PendingBatch(
      VerifiedBatch batch, long sizeBytes, long conflictCount, List<ByteString> doubleSpendTags) {}

  public Indexer(ArchiveSource source, Unsealer unsealer, IndexDatabase database) {
    this.source = source;
    this.unsealer = unsealer;
    this.database = database;
  }

  /** Returns how many receipts the running update has yet to index. */
  public long getPendingCount() {
    return pendingCount.get();
  }

  /** Returns how many batches this process found damaged, or listing a damaged report. */
  public int getDamagedBatchCount() {
    return damagedBatchIds.size();
  }

  /** Makes updates return after their current transaction. */
  public void cancelUpdates() {
    isCancelled = true;
  }

  /** Indexes every batch that the store has now, the oldest first. */
  public void updateIndex() throws IOException {
    List<BatchId> batchIds = new ArrayList<>(source.getLedger().listBatchIds());
    if (visitedBatchIds.containsAll(batchIds)) {
      return;
    }
    try (IndexWriter writer = new IndexWriter(database)) {
      if (visitedBatchIds.isEmpty()) {
        visitedBatchIds.addAll(writer.listBatchIds());
      }
      batchIds.removeIf(visitedBatchIds::contains);
      List<PendingBatch> pending = readBatches(batchIds);
      pendingCount.set(pending.stream().mapToLong(p -> p.batch().getReportIds().size()).sum());
      int start = 0;
      while (start < pending.size() && !isCancelled) {
        int end = findTransactionEnd(pending, start);
        indexBatches(writer, pending.subList(start, end));
        start = end;
      }
    } catch (SQLException e) {
      throw database.describeFailure(e);
    }
  }

  private List<PendingBatch> readBatches(List<BatchId> batchIds) throws IOException {
    Queue<PendingBatch> pending = new ConcurrentLinkedQueue<>();
    source.processAll(
        batchIds,
        Progress.NONE,
        id -> {
          try {
            BatchRecord record = source.readRecord(id);
            pending.add(
                new PendingBatch(
                    record.batch(),
                    record.reports().stream().mapToLong(ReportSummary::sizeBytes).sum(),
                    record.charges().stream().mapToLong(ConflictCharge::reportCount).sum(),
                    record.getDoubleSpendTags()));
          } catch (DamageException e) {
            recordDamage(id, e);
          }
        });
    visitedBatchIds.addAll(damagedBatchIds);
    return pending.stream()
        .sorted(Comparator.comparing(PendingBatch::batch, Receipts.EARLIEST_FIRST))
        .toList();
  }

  private static int findTransactionEnd(List<PendingBatch> pending, int start) {
    int end = start;
    long reportCount = 0;
    long sizeBytes = 0;
    while (end < pending.size()
        && reportCount < TRANSACTION_REPORTS
        && sizeBytes < TRANSACTION_BYTES) {
      reportCount += pending.get(end).batch().getReportIds().size();
      sizeBytes += pending.get(end).sizeBytes();
      end++;
    }
    return end;
  }

  private void indexBatches(IndexWriter writer, List<PendingBatch> batches)
      throws IOException, SQLException {
    Map<ReportId, VerifiedBatch> receipts = new LinkedHashMap<>();
    for (PendingBatch pending : batches) {
      for (ReportId id : pending.batch().getReportIds()) {
        if (!writer.hasReport(id)) {
          receipts.putIfAbsent(id, pending.batch());
        }
      }
    }
    Map<ReportId, IndexedReport> reports = new ConcurrentHashMap<>();
    Set<ReportId> junkIds = ConcurrentHashMap.newKeySet();
    source.processAll(
        List.copyOf(receipts.entrySet()),
        Progress.NONE,
        receipt -> {
          try {
            reports.put(receipt.getKey(), readReport(receipt.getKey(), receipt.getValue()));
          } catch (JunkException e) {
            junkIds.add(receipt.getKey());
          } catch (DamageException e) {
            recordDamage(receipt.getValue().getId(), e);
          }
        });
    for (Map.Entry<ReportId, VerifiedBatch> receipt : receipts.entrySet()) {
      IndexedReport report = reports.get(receipt.getKey());
      if (report != null) {
        writer.addReport(report);
      } else if (junkIds.contains(receipt.getKey())) {
        writer.addJunk(receipt.getKey(), receipt.getValue().getServerTimeMillis());
      }
    }
    for (PendingBatch pending : batches) {
      if (!damagedBatchIds.contains(pending.batch().getId())) {
        writer.addBatch(pending.batch(), pending.conflictCount(), pending.doubleSpendTags());
      }
    }
    writer.commitTransaction();
    for (PendingBatch pending : batches) {
      visitedBatchIds.add(pending.batch().getId());
      pendingCount.addAndGet(-pending.batch().getReportIds().size());
    }
  }

  private IndexedReport readReport(ReportId id, VerifiedBatch batch)
      throws IOException, DamageException, JunkException {
    UnsealedReport report =
        unsealer.unsealReport(batch.getId(), id, OutputStream.nullOutputStream());
    return new IndexedReport(
        id,
        batch.getId(),
        batch.getServerTimeMillis(),
        report.originalSizeBytes(),
        report.originalHash(),
        report.metadata());
  }

  private void recordDamage(BatchId id, DamageException damage) {
    if (damagedBatchIds.add(id)) {
      LOGGER.error("batch {} has damage: {}", Receipts.formatBatchId(id), damage.getMessage());
    }
  }
}
