package ember.core.ingest;

import com.google.protobuf.ByteString;
import ember.core.network.ReportKind;
import ember.core.receipt.ReceiptFormat;
import ember.core.report.ReportSummary;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Queues the tags of the tokens that paid for receipted reports, so that phones recognize a second
 * spend before a courier has carried it. journal/couriers.md gives the gain. Not thread-safe,
 * except for {@link #enableTagging}.
 */
final class SpentTagQueue {
  /** Every phone stores every tag. Three weeks of this rate take 1% of a default buffer. */
  static final int MAX_DAILY_TAG_COUNT = 8_192;

  private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

  private final LongSupplier elapsedMillis;
  private final Deque<ByteString> tags = new ArrayDeque<>();
  private volatile boolean isEnabled;
  private long dayEndMillis = Long.MIN_VALUE;
  private int dailyTagCount;

  SpentTagQueue(LongSupplier elapsedMillis) {
    this.elapsedMillis = elapsedMillis;
  }

  /** Called once a token was spent twice. A network without double spends gets no tags. */
  void enableTagging() {
    isEnabled = true;
  }

  /** Call it only for a report of the batch being signed, so that no tag precedes its receipt. */
  void addReport(ReportSummary report, Supplier<List<ByteString>> tokenTags) {
    long nowMillis = elapsedMillis.getAsLong();
    if (nowMillis >= dayEndMillis) {
      dayEndMillis = nowMillis + DAY_MILLIS;
      dailyTagCount = 0;
    }
    int tokenCount = report.tokenFingerprints().size();
    // A preview would use as much of the limit as a token of a hundred times its face value.
    if (isEnabled
        && report.kind() != ReportKind.PREVIEW
        && dailyTagCount + tokenCount <= MAX_DAILY_TAG_COUNT) {
      dailyTagCount += tokenCount;
      tags.addAll(tokenTags.get());
    }
  }

  boolean hasFullBatch() {
    return tags.size() >= ReceiptFormat.MAX_CONFLICT_TAGS;
  }

  List<ByteString> drainTags(int maxCount) {
    List<ByteString> drained = new ArrayList<>();
    while (!tags.isEmpty() && drained.size() < maxCount) {
      drained.add(tags.removeFirst());
    }
    return drained;
  }
}
