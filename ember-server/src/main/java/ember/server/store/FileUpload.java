package ember.server.store;

import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;

/**
 * A file as a request body, which notices when its receiver stops reading. After one block misses
 * its quorum, Garage 2.2.0 neither reads the rest nor responds, and a socket write has no timeout.
 */
final class FileUpload {
  static final Duration DEFAULT_STALL_TIMEOUT = Duration.ofSeconds(10);

  private final RequestBody file;
  private final Duration stallTimeout;
  private volatile @Nullable ObservedStream stream;

  private static final class ObservedStream extends ProxyInputStream {
    volatile long lastReadNanos = System.nanoTime();
    final AtomicLong remainingBytes;

    ObservedStream(InputStream input, long sizeBytes) {
      super(input);
      remainingBytes = new AtomicLong(sizeBytes);
    }

    @Override
    protected void afterRead(int count) {
      lastReadNanos = System.nanoTime();
      remainingBytes.addAndGet(-Math.max(0, count));
    }
  }

  FileUpload(Path path, Duration stallTimeout) {
    this.file = RequestBody.fromFile(path);
    this.stallTimeout = stallTimeout;
  }

  long getSizeBytes() {
    return file.optionalContentLength().orElseThrow();
  }

  /** Returns the body for the next attempt. */
  RequestBody createBody() {
    stream = null;
    return RequestBody.fromContentProvider(this::openStream, getSizeBytes(), file.contentType());
  }

  private InputStream openStream() {
    ObservedStream opened =
        new ObservedStream(file.contentStreamProvider().newStream(), getSizeBytes());
    stream = opened;
    return opened;
  }

  /** After the last byte, the socket's read timeout applies instead. */
  boolean isStalled() {
    ObservedStream current = stream;
    return current != null
        && current.remainingBytes.get() > 0
        && System.nanoTime() - current.lastReadNanos > stallTimeout.toNanos();
  }
}
