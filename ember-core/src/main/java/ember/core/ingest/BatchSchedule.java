package ember.core.ingest;

import ember.core.receipt.ReceiptFormat;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Decides when stored reports get their batch. Every batch is flooded to every phone, so a lone
 * courier gets one for each 480 reports and one at its end. Only a busy server, whose batches are
 * large anyway, signs on a timer. Not thread-safe.
 */
final class BatchSchedule {
  private static final long BUSY_DELAY_MILLIS = 300;
  private static final long FLUSH_DELAY_MILLIS = 200;
  private static final int BUSY_VISIT_COUNT = 4;
  private static final int BUSY_REPORTS_PER_SECOND = 25;

  private final LongSupplier elapsedMillis;
  private final Deque<Assembly> queue = new ArrayDeque<>();
  private long oldestMillis;
  private long flushDueMillis;
  private int flushCount;
  private int uploadingVisitCount;

  BatchSchedule(LongSupplier elapsedMillis) {
    this.elapsedMillis = elapsedMillis;
  }

  void addReport(Assembly assembly) {
    if (queue.isEmpty()) {
      oldestMillis = elapsedMillis.getAsLong();
    }
    queue.add(assembly);
  }

  /** Makes every queued report due. */
  void requestFlush() {
    requestFlush(0);
  }

  /** Makes every queued report due soon, so that visits which end together share a batch. */
  void requestDelayedFlush() {
    requestFlush(FLUSH_DELAY_MILLIS);
  }

  private void requestFlush(long delayMillis) {
    long dueMillis = elapsedMillis.getAsLong() + delayMillis;
    flushDueMillis = flushCount == 0 ? dueMillis : Math.min(flushDueMillis, dueMillis);
    flushCount = queue.size();
  }

  void addUploadingVisits(int countChange) {
    uploadingVisitCount += countChange;
  }

  boolean isDue() {
    if (queue.isEmpty()) {
      return false;
    }
    long waitedMillis = elapsedMillis.getAsLong() - oldestMillis;
    boolean isBusy =
        uploadingVisitCount >= BUSY_VISIT_COUNT
            || queue.size() * 1000L >= waitedMillis * BUSY_REPORTS_PER_SECOND;
    return (flushCount > 0 && elapsedMillis.getAsLong() >= flushDueMillis)
        || queue.size() >= ReceiptFormat.MAX_REPORT_IDS
        || (isBusy && waitedMillis >= BUSY_DELAY_MILLIS);
  }

  List<Assembly> drainReportsForBatch() {
    List<Assembly> reports = new ArrayList<>();
    while (!queue.isEmpty() && reports.size() < ReceiptFormat.MAX_REPORT_IDS) {
      reports.add(queue.removeFirst());
    }
    flushCount = Math.max(0, flushCount - reports.size());
    return reports;
  }
}
