package ember.server.ledger;

import ember.core.receipt.ReceiptLog;
import ember.core.receipt.VerifiedBatch;
import ember.core.report.ReportId;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks whether the store has the batches that phones hold and this server does not. Usually
 * another server has just written them, so no meeting waits for the answer. Thread-safe.
 */
public final class RestoreDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestoreDetector.class);

  /** Is told that the store has lost a batch, so it must have been restored from a backup. */
  public interface Listener {
    void handleRestore(long lostBatchUnixMillis) throws IOException;
  }

  private final Ledger ledger;
  private final ReceiptLog receipts;
  private final Listener listener;
  private final Executor serialExecutor;
  private final Queue<VerifiedBatch> uncheckedBatches = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isScheduled = new AtomicBoolean();

  /** {@code ledger} must not allow stale reads, since an alert suspends every courier. */
  RestoreDetector(Ledger ledger, ReceiptLog receipts, Listener listener, Executor serialExecutor) {
    this.ledger = ledger;
    this.receipts = receipts;
    this.listener = listener;
    this.serialExecutor = serialExecutor;
  }

  void addUnknownBatch(VerifiedBatch batch) {
    uncheckedBatches.add(batch);
    scheduleChecks();
  }

  /** Call it periodically, to repeat the checks that failed. */
  public void scheduleChecks() {
    if (!uncheckedBatches.isEmpty() && !isScheduled.getAndSet(true)) {
      serialExecutor.execute(this::runChecks);
    }
  }

  private synchronized void runChecks() {
    isScheduled.set(false);
    try {
      VerifiedBatch batch;
      while ((batch = uncheckedBatches.peek()) != null) {
        if (receipts.readBatch(batch.getId()) == null && ledger.lacksValidBatch(batch.getId())) {
          raiseAlert(batch);
        }
        // Only now, so that a check that fails is repeated.
        uncheckedBatches.remove();
      }
    } catch (IOException e) {
      LOGGER.debug("cannot yet check a phone's receipt: {}", e.getMessage());
    }
  }

  private void raiseAlert(VerifiedBatch batch) throws IOException {
    List<ReportId> lostIds =
        batch.getReportIds().stream().filter(id -> receipts.findBatch(id) == null).toList();
    LOGGER.error(
        "a phone holds the receipt {}, signed at {}, which the store lacks; was the store"
            + " restored from a backup? These receipted reports are missing: {}",
        Ledger.getBatchKey(batch.getId()),
        Instant.ofEpochMilli(batch.getServerTimeMillis()),
        lostIds);
    listener.handleRestore(batch.getServerTimeMillis());
    ledger.writeAlert(batch);
  }
}
