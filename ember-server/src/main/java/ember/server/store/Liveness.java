package ember.server.store;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Whether one node's process answers, and how often it may have restarted. Thread-safe. */
final class Liveness {
  private static final long RESULT_VALIDITY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /**
   * A longer interval between two results, as after a pause of this process, can hide a restart.
   */
  private static final long MAX_UNOBSERVED_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final BooleanSupplier probe;
  private final Executor executor;
  private CompletableFuture<Boolean> latestProbe = CompletableFuture.completedFuture(true);
  private long resultNanos = System.nanoTime() - RESULT_VALIDITY_NANOS;
  private boolean isResponsive = true;
  private long outageCount;

  Liveness(BooleanSupplier probe, Executor executor) {
    this.probe = probe;
    this.executor = executor;
  }

  /** Starts a probe unless one is running or has just ended, and returns the latest one. */
  synchronized CompletableFuture<Boolean> startProbe() {
    if (latestProbe.isDone() && System.nanoTime() - resultNanos >= RESULT_VALIDITY_NANOS) {
      latestProbe = CompletableFuture.supplyAsync(this::runProbe, executor);
    }
    return latestProbe;
  }

  boolean runProbe() {
    return recordResult(probe.getAsBoolean());
  }

  private synchronized boolean recordResult(boolean hasResponded) {
    outageCount = getOutageCount() + (hasResponded ? 0 : 1);
    isResponsive = hasResponded;
    resultNanos = System.nanoTime();
    return hasResponded;
  }

  /** Returns the last result without waiting. After a failure it also starts the next probe. */
  synchronized boolean isResponsive() {
    if (!isResponsive) {
      CompletableFuture<Boolean> unused = startProbe();
    }
    return isResponsive;
  }

  /** Two equal results prove that the node was seen running throughout the time between them. */
  synchronized long getOutageCount() {
    return outageCount + (System.nanoTime() - resultNanos > MAX_UNOBSERVED_NANOS ? 1 : 0);
  }
}
