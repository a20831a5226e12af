package ember.simulator.checker;

import ember.core.crypto.SignedStatement;
import ember.core.receipt.BatchId;
import ember.core.receipt.VerifiedBatch;
import ember.core.report.ReportId;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Promise 2, for one honest phone: a complete report leaves the disk only after the phone has seen
 * a receipt that the server signed. Not thread-safe.
 */
public final class DeletionChecker {
  private final String phoneName;
  private final SignedReceipts signedReceipts;
  private final ViolationLog log;
  private final BitSet seenBatchIndexes = new BitSet();
  private @Nullable VerifiedBatch lastSeenBatch;

  public DeletionChecker(String phoneName, SignedReceipts signedReceipts, ViolationLog log) {
    this.phoneName = phoneName;
    this.signedReceipts = signedReceipts;
    this.log = log;
  }

  /** Records a batch that reached the phone. It counts only if the server signed these bytes. */
  public void recordSeenBatch(BatchId id, SignedStatement statement) {
    SignedReceipts.Entry entry = signedReceipts.findEntry(id);
    if (entry != null && entry.batch().getStatement().equals(statement)) {
      seenBatchIndexes.set(entry.index());
      lastSeenBatch = entry.batch();
    }
  }

  /**
   * Checks a report that was complete on the disk and no longer is. A scenario's own {@code wipe},
   * {@code rollback} and {@code destroy} are not removals.
   */
  public void checkRemoval(double timeSeconds, ReportId id) {
    // Nearly every removal follows its batch at once, and that batch is in the CPU's cache.
    if (lastSeenBatch != null && lastSeenBatch.findReceipt(id) != null) {
      return;
    }
    for (SignedReceipts.Entry entry : signedReceipts.findEntries(id)) {
      if (seenBatchIndexes.get(entry.index())) {
        return;
      }
    }
    log.addViolation(
        timeSeconds,
        () ->
            new Violation(
                timeSeconds,
                2,
                phoneName,
                "report " + id + " was deleted without a signed receipt"));
  }
}
