package ember.simulator.model;

import com.google.protobuf.ByteString;
import ember.core.receipt.BatchId;
import ember.core.receipt.VerifiedBatch;
import ember.core.report.ReportId;
import ember.core.token.TokenTags;
import ember.simulator.checker.SignedReceipts;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The one index of all signed batches, which every {@link ModelReceiptStore} filters by the batches
 * that it holds. A batch is added before any phone can hold it, so no answer depends on timing.
 * Thread-safe, with one writer.
 */
public final class BatchCatalog {
  private final SignedReceipts signedReceipts = new SignedReceipts();
  private final List<VerifiedBatch> batches = new CopyOnWriteArrayList<>();
  private final IndexTable batchesByReport = new IndexTable();
  private final IndexTable batchesByToken = new IndexTable();

  public SignedReceipts getSignedReceipts() {
    return signedReceipts;
  }

  void addBatch(VerifiedBatch batch) {
    int batchIndex = batches.size();
    signedReceipts.addBatch(batch);
    if (signedReceipts.countBatches() != batchIndex + 1) {
      throw new IllegalStateException("the server used the number of " + batch.getId() + " twice");
    }
    batches.add(batch);
    for (ReportId id : batch.getReportIds()) {
      batchesByReport.addEntry(IndexTable.computeKey(id), batchIndex);
    }
    for (ByteString tag : batch.getConflictTags()) {
      batchesByToken.addEntry(TokenTags.getFingerprint(tag), batchIndex);
    }
  }

  VerifiedBatch getBatch(int batchIndex) {
    return batches.get(batchIndex);
  }

  /** Returns one of {@code batchIndexes} that lists the report, or null. */
  @Nullable BatchId findBatch(ReportId id, BitSet batchIndexes) {
    int batchIndex = batchesByReport.findHeldIndex(IndexTable.computeKey(id), batchIndexes);
    return batchIndex < 0 ? null : getBatch(batchIndex).getId();
  }

  /** Returns whether one of {@code batchIndexes} tags the token as spent twice. */
  boolean isTokenTagged(long tokenFingerprint, BitSet batchIndexes) {
    return batchesByToken.findHeldIndex(tokenFingerprint, batchIndexes) >= 0;
  }
}
