package ember.core.routing;

import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;

/** Counts connections that start close together as one meeting, so that reconnects gain nothing. */
final class MeetingCounter {
  static final int ENCODED_BYTES = Integer.BYTES + Long.BYTES;
  static final long MIN_INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(5);

  private int count;
  private long nextMeetingMillis;

  MeetingCounter(int initialCount) {
    count = initialCount;
  }

  int getCount() {
    return count;
  }

  /** Returns whether {@code connection} was counted as a new meeting. */
  boolean recordConnection(MeetingView connection) {
    if (connection.getStartMillis() < nextMeetingMillis) {
      return false;
    }
    nextMeetingMillis = connection.getStartMillis() + MIN_INTERVAL_MILLIS;
    count++;
    return true;
  }

  void writeState(ByteBuffer output) {
    output.putInt(count).putLong(nextMeetingMillis);
  }

  void readState(ByteBuffer input) {
    count = input.getInt();
    nextMeetingMillis = input.getLong();
  }
}
