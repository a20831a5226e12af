package ember.core.ingest;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Bounds the work that the server has fetched and not yet received. That work queues in socket
 * buffers and in the page cache, where it delays every receipt and adds no throughput. Visits get
 * slots in FIFO order, and each slot covers a few consecutive fetches. Thread-safe.
 */
final class FetchScheduler {
  private static final long SLOT_BYTES = 8_000_000;
  private static final int SLOT_FETCH_COUNT = 16;

  /** A slow or stalled link does not load the server, so its slot is reassigned after this time. */
  private static final long SLOT_TIMEOUT_MILLIS = 500;

  /** After this time a slot is granted beyond the limit, well within the link's idle timeout. */
  private static final long QUEUE_TIMEOUT_MILLIS = 10_000;

  private final int slotCount;
  private final LongSupplier elapsedMillis;
  private final Set<Slot> queuedSlots = new LinkedHashSet<>();
  private final Set<Slot> grantedSlots = new LinkedHashSet<>();

  /** One visit's permission to fetch. Calls of its methods do not overlap. */
  final class Slot {
    private final Runnable wakeUpAction;
    private volatile boolean isGranted;

    /** The time of the request, and then that of the grant. The scheduler's monitor guards it. */
    private long startMillis = elapsedMillis.getAsLong();

    private long fetchedBytes;
    private int startedFetchCount;
    private int endedFetchCount;

    private Slot(Runnable wakeUpAction) {
      this.wakeUpAction = wakeUpAction;
    }

    boolean isGranted() {
      return isGranted;
    }

    boolean isEmpty() {
      return startedFetchCount == 0;
    }

    /** Returns whether the slot is full or has been released, so that a fetch needs a new one. */
    boolean isExhausted() {
      return fetchedBytes >= SLOT_BYTES
          || startedFetchCount >= SLOT_FETCH_COUNT
          || (startedFetchCount > 0 && endedFetchCount == startedFetchCount);
    }

    void startFetch(long sizeBytes) {
      fetchedBytes += sizeBytes;
      startedFetchCount++;
    }

    void endFetch() {
      endedFetchCount++;
      releaseIfUnused();
    }

    /** Releases the slot, or withdraws the request for it, unless one of its fetches is open. */
    void releaseIfUnused() {
      if (endedFetchCount == startedFetchCount) {
        releaseSlot(this);
      }
    }
  }

  FetchScheduler(int slotCount, LongSupplier elapsedMillis) {
    this.slotCount = slotCount;
    this.elapsedMillis = elapsedMillis;
  }

  /** Returns a queued or granted slot. {@code wakeUpAction} runs at the grant. */
  synchronized Slot requestSlot(Runnable wakeUpAction) {
    Slot slot = new Slot(wakeUpAction);
    queuedSlots.add(slot);
    grantSlots();
    return slot;
  }

  synchronized boolean hasQueuedSlots() {
    return !queuedSlots.isEmpty();
  }

  private synchronized void releaseSlot(Slot slot) {
    queuedSlots.remove(slot);
    grantedSlots.remove(slot);
    grantSlots();
  }

  /** Applies both timeouts, and grants the slots that are free. */
  synchronized void grantSlots() {
    long nowMillis = elapsedMillis.getAsLong();
    while (hasTimedOut(grantedSlots, nowMillis - SLOT_TIMEOUT_MILLIS)) {
      removeOldest(grantedSlots);
    }
    while (hasTimedOut(queuedSlots, nowMillis - QUEUE_TIMEOUT_MILLIS)
        || (!queuedSlots.isEmpty() && grantedSlots.size() < slotCount)) {
      Slot slot = removeOldest(queuedSlots);
      grantedSlots.add(slot);
      slot.startMillis = nowMillis;
      slot.isGranted = true;
      slot.wakeUpAction.run();
    }
  }

  private static boolean hasTimedOut(Set<Slot> slots, long latestStartMillis) {
    return !slots.isEmpty() && slots.iterator().next().startMillis <= latestStartMillis;
  }

  private static Slot removeOldest(Set<Slot> slots) {
    Slot oldest = slots.iterator().next();
    slots.remove(oldest);
    return oldest;
  }
}
