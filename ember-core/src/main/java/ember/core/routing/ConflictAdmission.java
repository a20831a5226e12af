package ember.core.routing;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether a courier takes a report with a tagged token. Such a report is nearly always
 * junk, so it gets only space that would stay empty. The state is kept only in memory: after a
 * restart the courier takes tagged reports until its buffer next fills.
 */
final class ConflictAdmission {
  /** Spans several trips, since a short trip ends with free space even where reports wait. */
  static final long INTERVAL_MILLIS = TimeUnit.DAYS.toMillis(4);

  /** A buffer with less free space than this share counts as full. */
  private static final double FULL_ROOM_SHARE = 0.1;

  private final BufferView buffer;
  private long shortageEndMillis;
  private long nextAdmissionMillis;

  ConflictAdmission(BufferView buffer) {
    this.buffer = buffer;
  }

  void observeBuffer() {
    if (buffer.getIntakeRoomBytes() < FULL_ROOM_SHARE * buffer.getCapacityBytes()) {
      shortageEndMillis = buffer.getElapsedMillis() + INTERVAL_MILLIS;
    }
  }

  /**
   * Admits every report if the buffer has not been full for {@link #INTERVAL_MILLIS}, and otherwise
   * one in that interval: the report of a phone restored from a backup must be able to travel.
   */
  boolean tryAdmitReport() {
    long nowMillis = buffer.getElapsedMillis();
    if (nowMillis < shortageEndMillis && nowMillis < nextAdmissionMillis) {
      return false;
    }
    nextAdmissionMillis = nowMillis + INTERVAL_MILLIS;
    return true;
  }
}
