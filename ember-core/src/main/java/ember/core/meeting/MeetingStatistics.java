package ember.core.meeting;

import java.util.EnumMap;
import java.util.Map;

/** What one side did in one meeting. */
public final class MeetingStatistics {
  private static final int REASON_COUNT = RefusalReason.values().length;

  private final int[] refusalCounts = new int[REASON_COUNT];
  int receivedReportCount;
  int sentReportCount;
  int receivedBatchCount;
  long receivedChunkBytes;
  long sentChunkBytes;
  long skippedChunkCount;

  @SuppressWarnings("EnumOrdinal") // The array never leaves this object.
  public void recordRefusal(RefusalReason reason) {
    refusalCounts[reason.ordinal()]++;
  }

  @SuppressWarnings("EnumOrdinal")
  public int getRefusalCount(RefusalReason reason) {
    return refusalCounts[reason.ordinal()];
  }

  /** Returns the number of reports that became complete at this side. */
  public int getReceivedReportCount() {
    return receivedReportCount;
  }

  /** Returns the number of reports that the peer claimed to have stored. */
  public int getSentReportCount() {
    return sentReportCount;
  }

  /** Returns the number of new receipt batches. */
  public int getReceivedBatchCount() {
    return receivedBatchCount;
  }

  /** Returns the bytes of verified chunks, with their proofs. */
  public long getReceivedChunkBytes() {
    return receivedChunkBytes;
  }

  /** Returns the bytes of chunks handed to the link, with their proofs. */
  public long getSentChunkBytes() {
    return sentChunkBytes;
  }

  /**
   * Returns the offered chunks that the peer's fetches left out, as it does those that it holds.
   */
  public long getSkippedChunkCount() {
    return skippedChunkCount;
  }

  /** Returns the count of each reason that occurred. */
  public Map<RefusalReason, Integer> getRefusalCounts() {
    Map<RefusalReason, Integer> counts = new EnumMap<>(RefusalReason.class);
    for (RefusalReason reason : RefusalReason.values()) {
      if (getRefusalCount(reason) > 0) {
        counts.put(reason, getRefusalCount(reason));
      }
    }
    return counts;
  }
}
