package ember.core.routing;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Estimates how many bytes a meeting can move, from the measured rate of the open meeting and of
 * recent ones. A peer can make its link look slower than it is, but not faster.
 */
final class LinkHistory {
  /** The capacity of a link of which nothing is known: every report fits. */
  static final double UNKNOWN_CAPACITY = Double.POSITIVE_INFINITY;

  private static final int MAX_SAMPLE_COUNT = 16;
  static final int MAX_ENCODED_BYTES = 1 + Float.BYTES * MAX_SAMPLE_COUNT;

  private static final int MIN_SAMPLE_COUNT = 4;

  /** The length assumed for a meeting that has not yet lasted longer. */
  private static final long NOMINAL_WINDOW_MILLIS = 30_000;

  /** A rate is trusted after this time or this many bytes; before that, latency dominates it. */
  private static final long MIN_MEASURED_MILLIS = 1_000;

  private static final long MIN_MEASURED_BYTES = 1_000_000;

  /** Connections this close are measured as one, so that short ones cannot hide a slow link. */
  private static final long RECONNECT_MILLIS = 5_000;

  /** A link with less than this fraction of the usual capacity is a different kind of radio. */
  private static final double SLOW_LINK_FRACTION = 0.125;

  /** Oldest first. */
  private final float[] samples = new float[MAX_SAMPLE_COUNT];

  private int sampleCount;
  private final MeetingCounter sampledMeetings = new MeetingCounter(0);
  private long reconnectDeadlineMillis;
  private long earlierTransferMillis;
  private long earlierTransferBytes;
  private double sampledCapacityBytes = UNKNOWN_CAPACITY;

  /** Returns the upper quartile of recent capacities, which 5% of peers cannot move. */
  double getUsualCapacityBytes() {
    return isKnown() ? sampledCapacityBytes : UNKNOWN_CAPACITY;
  }

  /** As {@link #getUsualCapacityBytes}, from the first sample on. Of few samples, the largest. */
  double getSampledCapacityBytes() {
    return sampledCapacityBytes;
  }

  boolean isKnown() {
    return sampleCount >= MIN_SAMPLE_COUNT;
  }

  boolean isUnusuallySlow(MeetingView meeting) {
    return isUnusuallySlow(countTransferBytes(meeting), countTransferMillis(meeting));
  }

  boolean isUnusuallySlow(long transferBytes, long transferMillis) {
    return isKnown()
        && transferMillis >= MIN_MEASURED_MILLIS
        && computeCapacityBytes(transferBytes, transferMillis)
            < SLOW_LINK_FRACTION * sampledCapacityBytes;
  }

  private double computeCapacityBytes(MeetingView meeting) {
    return computeCapacityBytes(countTransferBytes(meeting), countTransferMillis(meeting));
  }

  private static double computeCapacityBytes(long transferBytes, long transferMillis) {
    return transferBytes
        * Math.max(1, (double) NOMINAL_WINDOW_MILLIS / Math.max(1, transferMillis));
  }

  private long countTransferMillis(MeetingView meeting) {
    return meeting.getTransferMillis() + (isReconnect(meeting) ? earlierTransferMillis : 0);
  }

  private long countTransferBytes(MeetingView meeting) {
    return meeting.getTransferBytes() + (isReconnect(meeting) ? earlierTransferBytes : 0);
  }

  private boolean isReconnect(MeetingView meeting) {
    return meeting.getStartMillis() < reconnectDeadlineMillis;
  }

  void recordMeeting(MeetingView meeting) {
    boolean isMeasured =
        meeting.getTransferMillis() >= MIN_MEASURED_MILLIS
            || meeting.getTransferBytes() >= MIN_MEASURED_BYTES;
    if (isMeasured && sampledMeetings.recordConnection(meeting)) {
      addSample((float) computeCapacityBytes(meeting));
    }
    if (meeting.getTransferBytes() > 0) {
      earlierTransferMillis = countTransferMillis(meeting);
      earlierTransferBytes = countTransferBytes(meeting);
      reconnectDeadlineMillis =
          meeting.getStartMillis() + meeting.getTransferMillis() + RECONNECT_MILLIS;
    }
  }

  private void addSample(float capacityBytes) {
    if (sampleCount == MAX_SAMPLE_COUNT) {
      System.arraycopy(samples, 1, samples, 0, --sampleCount);
    }
    samples[sampleCount++] = capacityBytes;
    float[] sorted = Arrays.copyOf(samples, sampleCount);
    Arrays.sort(sorted);
    sampledCapacityBytes = sorted[sampleCount * 3 / 4];
  }

  void writeState(ByteBuffer output) {
    output.put((byte) sampleCount);
    for (int i = 0; i < sampleCount; i++) {
      output.putFloat(samples[i]);
    }
  }

  void readState(ByteBuffer input) {
    for (int remainingCount = input.get(); remainingCount > 0; remainingCount--) {
      addSample(input.getFloat());
    }
  }
}
