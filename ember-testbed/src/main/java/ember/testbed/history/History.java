package ember.testbed.history;

import com.google.protobuf.ByteString;
import ember.core.crypto.VerificationException;
import ember.core.receipt.ReceiptVerifier;
import ember.core.receipt.VerifiedBatch;
import ember.core.report.ReportId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The history files of all shards, with an index of their captures and receipts. */
public final class History {
  private final List<Path> files;
  private final Map<Integer, CaptureRecord> capturesByIndex = new HashMap<>();
  private final Map<ReportId, Integer> reportersById = new HashMap<>();
  private final Map<Long, IssuedBatch> batchesByDigest = new LinkedHashMap<>();
  private final Map<ReportId, Long> receiptMicrosById = new HashMap<>();
  private final List<ReceiptRecord> invalidReceipts = new ArrayList<>();

  /** A batch with a valid signature, and what was recorded when it first left the server. */
  public record IssuedBatch(VerifiedBatch batch, ReceiptRecord record) {}

  private History(List<Path> files) {
    this.files = List.copyOf(files);
  }

  public static History readHistory(List<Path> files, ReceiptVerifier verifier) throws IOException {
    History history = new History(files);
    history.replayRecords(
        record -> {
          if (record.hasCapture()) {
            history.addCapture(record.getNodeIndex(), record.getCapture());
          }
          record.getReceiptsList().forEach(receipt -> history.addReceipt(receipt, verifier));
        });
    return history;
  }

  /** Passes every record to {@code consumer}. Only the records of one node are in order. */
  public void replayRecords(HistoryFile.RecordConsumer consumer) throws IOException {
    for (Path file : files) {
      HistoryFile.readRecords(file, consumer);
    }
  }

  public Map<Integer, CaptureRecord> getCapturesByIndex() {
    return capturesByIndex;
  }

  /** Returns the phone that captured a report or preview, or null if it is of hostile origin. */
  public @Nullable Integer findReporter(ReportId id) {
    return reportersById.get(id);
  }

  public Collection<IssuedBatch> getBatches() {
    return batchesByDigest.values();
  }

  /** Returns null if the server issued no batch with this digest. */
  public @Nullable IssuedBatch findBatch(long digest) {
    return batchesByDigest.get(digest);
  }

  /** Returns what the server issued as batches although they fail verification. */
  public List<ReceiptRecord> getInvalidReceipts() {
    return invalidReceipts;
  }

  public int countReceiptedReports() {
    return receiptMicrosById.size();
  }

  /** Returns the time of the first receipt for a report, or {@link Long#MAX_VALUE}. */
  public long getReceiptMicros(ReportId id) {
    return receiptMicrosById.getOrDefault(id, Long.MAX_VALUE);
  }

  /** Returns the IDs of a capture's report and preview. A refused capture has none. */
  public static List<ReportId> listReportIds(CaptureRecord capture) {
    List<ByteString> ids =
        List.of(capture.getReply().getReportId(), capture.getReply().getPreviewId());
    return ids.stream().filter(id -> !id.isEmpty()).map(ReportId::fromBytes).toList();
  }

  private void addCapture(int phoneIndex, CaptureRecord capture) {
    capturesByIndex.put(capture.getCaptureIndex(), capture);
    listReportIds(capture).forEach(id -> reportersById.put(id, phoneIndex));
  }

  private void addReceipt(ReceiptRecord receipt, ReceiptVerifier verifier) {
    try {
      VerifiedBatch batch = verifier.verifyBatch(Batches.toStatement(receipt.getBatch()));
      // A courier's record of a batch says nothing of the store, and must not hide the server's.
      batchesByDigest.merge(
          Batches.computeDigest(batch.getStatement()),
          new IssuedBatch(batch, receipt),
          (known, added) -> receipt.getMissingReportIdsCount() > 0 ? added : known);
      for (ReportId id : batch.getReportIds()) {
        receiptMicrosById.merge(id, receipt.getTimeMicros(), Math::min);
      }
    } catch (VerificationException e) {
      invalidReceipts.add(receipt);
    }
  }
}
