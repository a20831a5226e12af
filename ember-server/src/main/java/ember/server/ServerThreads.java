package ember.server;

import ember.core.ingest.IngestEnvironment;
import ember.server.task.DaemonThreads;
import ember.server.task.ParallelIo;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** The executors and timers of one server. A synchronous server starts no thread. */
final class ServerThreads {
  /**
   * How many complete reports are stored at once; beyond it, uploads pause. Concurrent syncs share
   * journal commits, but each further report only lengthens the wait for a receipt.
   */
  private static final int REPORT_THREAD_COUNT = 32;

  /**
   * A large report counts as several, since a receipt waits for all bytes that are being synced.
   */
  private static final long BYTES_PER_PERMIT = 5_000_000;

  private static final int MAX_PERMITS_PER_REPORT = 8;

  /** Lets 20 couriers each have one fetch in progress and the next one requested. */
  static final int FETCH_SLOT_COUNT = 48;

  private final ServerOptions options;
  private final Semaphore reportPermits = new Semaphore(REPORT_THREAD_COUNT, true);
  private final Executor reportPool = DaemonThreads.createPool("ember-report", REPORT_THREAD_COUNT);
  private final ScheduledExecutorService timers =
      Executors.newScheduledThreadPool(2, DaemonThreads.createFactory("ember-timer"));

  ServerThreads(ServerOptions options) {
    this.options = options;
  }

  IngestEnvironment createEnvironment() {
    return new IngestEnvironment(
        options.elapsedMillis(),
        System::currentTimeMillis,
        options.isSynchronous() ? (sizeBytes, task) -> task.run() : this::submitReportTask,
        createSerialExecutor("ember-batch"),
        FETCH_SLOT_COUNT,
        /* tagsFirstSpends= */ true);
  }

  Executor createSerialExecutor(String threadName) {
    return options.isSynchronous() ? Runnable::run : DaemonThreads.createPool(threadName, 1);
  }

  ParallelIo createParallelIo() {
    return options.isSynchronous() ? ParallelIo.SEQUENTIAL : ParallelIo.createDefault();
  }

  private void submitReportTask(long sizeBytes, Runnable task) {
    int permitCount = (int) Math.min(MAX_PERMITS_PER_REPORT, 1 + sizeBytes / BYTES_PER_PERMIT);
    reportPermits.acquireUninterruptibly(permitCount);
    reportPool.execute(
        () -> {
          try {
            task.run();
          } finally {
            reportPermits.release(permitCount);
          }
        });
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task reports its own failures.
  void repeatTask(long periodMillis, Runnable task) {
    if (!options.isSynchronous()) {
      Runnable reportingTask =
          () -> {
            try {
              task.run();
            } catch (RuntimeException e) {
              Thread thread = Thread.currentThread();
              thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
            }
          };
      timers.scheduleWithFixedDelay(
          reportingTask, periodMillis, periodMillis, TimeUnit.MILLISECONDS);
    }
  }

  /** Returns once every report that was complete before this call is stored, or has failed. */
  void awaitReportTasks() {
    reportPermits.acquireUninterruptibly(REPORT_THREAD_COUNT);
    reportPermits.release(REPORT_THREAD_COUNT);
  }

  void stopTimers() {
    timers.shutdown();
  }
}
