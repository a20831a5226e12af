package ember.server;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rereads what other processes have stored. Concurrent callers share one update. Thread-safe. */
final class CacheUpdater {
  private static final Logger LOGGER = LoggerFactory.getLogger(CacheUpdater.class);

  /**
   * A store with a hung node answers each request late, and a courier would time out before the
   * update ends. A stale cache costs at most a repeated upload or a late revocation.
   */
  private static final long MAX_WAIT_MILLIS = 1_000;

  interface Update {
    void readStore() throws IOException;
  }

  private final Executor executor;
  private final Update update;
  private final AtomicReference<@Nullable CompletableFuture<Boolean>> queuedUpdate =
      new AtomicReference<>();
  private final AtomicBoolean isFailing = new AtomicBoolean();

  CacheUpdater(Executor executor, Update update) {
    this.executor = executor;
    this.update = update;
  }

  /** Waits a limited time for updates that begin after this call, and throws if one fails. */
  static void awaitUpdates(List<CacheUpdater> updaters) throws IOException {
    try {
      CompletableFuture.allOf(
              updaters.stream().map(CacheUpdater::requestUpdate).toArray(CompletableFuture[]::new))
          .thenApply(unused -> true)
          .completeOnTimeout(false, MAX_WAIT_MILLIS, TimeUnit.MILLISECONDS)
          .join();
    } catch (CompletionException e) {
      throw new IOException("cannot read the store: " + e.getMessage(), e);
    }
  }

  private CompletableFuture<Boolean> requestUpdate() {
    CompletableFuture<Boolean> created = new CompletableFuture<>();
    CompletableFuture<Boolean> queued = queuedUpdate.compareAndExchange(null, created);
    if (queued == null) {
      executor.execute(() -> runUpdate(created));
    }
    return queued != null ? queued : created;
  }

  private void runUpdate(CompletableFuture<Boolean> result) {
    queuedUpdate.set(null);
    try {
      update.readStore();
      isFailing.set(false);
      result.complete(true);
    } catch (IOException e) {
      // Only the first of a series, since phones retry several times a second.
      if (!isFailing.getAndSet(true)) {
        LOGGER.error("uploads are refused while the store fails: {}", e.getMessage());
      }
      result.completeExceptionally(e);
    }
  }
}
