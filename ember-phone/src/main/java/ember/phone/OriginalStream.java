package ember.phone;

import ember.disk.BulkInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.function.BooleanSupplier;

/** An original that ends after {@code maxBytes}, and fails once its capture is cancelled. */
final class OriginalStream extends BulkInputStream {
  private final InputStream source;
  private final BooleanSupplier isCancelled;
  private long remainingBytes;

  OriginalStream(InputStream source, long maxBytes, BooleanSupplier isCancelled) {
    this.source = source;
    this.isCancelled = isCancelled;
    remainingBytes = maxBytes;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (isCancelled.getAsBoolean()) {
      throw new InterruptedIOException("the capture was cancelled");
    }
    if (remainingBytes == 0) {
      return -1;
    }
    int count = source.read(target, offset, (int) Math.min(length, remainingBytes));
    remainingBytes -= Math.max(0, count);
    return count;
  }
}
