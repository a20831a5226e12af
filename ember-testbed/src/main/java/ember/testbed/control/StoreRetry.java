package ember.testbed.control;

import ember.server.store.DamagedObjectException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.commons.io.function.IOSupplier;

/**
 * Repeats the checkers' reads of a remote store without limit, so that a lost quorum costs time and
 * not the run.
 *
 * @param isRemote false for a local store, whose failures do not pass
 */
public record StoreRetry(boolean isRemote, Consumer<String> noticeListener) {
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A missing or damaged object is an answer, and is thrown at once. */
  public <T> T readStore(IOSupplier<T> read) throws IOException {
    for (int attempt = 0; !Thread.currentThread().isInterrupted(); attempt++) {
      try {
        return read.get();
      } catch (NoSuchFileException | DamagedObjectException e) {
        throw e;
      } catch (IOException e) {
        if (!isRemote) {
          throw e;
        }
        if (attempt == 0) {
          noticeListener.accept("waiting for the store (" + e.getMessage() + ")");
        }
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
      }
    }
    throw new InterruptedIOException("interrupted while waiting for the store");
  }
}
