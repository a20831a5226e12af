package ember.core.ingest;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * The clocks and threads that {@link Ingest} uses.
 *
 * @param elapsedMillis a monotonic clock, for rate limits and batch timing
 * @param unixMillis the time to display on receipts; it decides only the age of stored conflict
 *     charges
 * @param batchExecutor writes batches, one at a time; it must not wait for {@code reportExecutor}
 * @param fetchSlotCount the limit of each {@link FetchScheduler}
 * @param tagsFirstSpends false only to measure the gain of {@link SpentTagQueue}
 */
public record IngestEnvironment(
    LongSupplier elapsedMillis,
    LongSupplier unixMillis,
    ReportExecutor reportExecutor,
    Executor batchExecutor,
    int fetchSlotCount,
    boolean tagsFirstSpends) {
  /** Does all work on the calling thread, so that a run is deterministic and needs no wake-ups. */
  public static IngestEnvironment createSynchronous(
      LongSupplier elapsedMillis, LongSupplier unixMillis, boolean tagsFirstSpends) {
    return new IngestEnvironment(
        elapsedMillis,
        unixMillis,
        (sizeBytes, task) -> task.run(),
        Runnable::run,
        Integer.MAX_VALUE,
        tagsFirstSpends);
  }
}
