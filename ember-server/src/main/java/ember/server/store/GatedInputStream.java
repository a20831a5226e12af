package ember.server.store;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;

/** Yields no byte until a condition is known, and fails if it is false. */
final class GatedInputStream extends FilterInputStream {
  private final CompletableFuture<Boolean> isOpen;

  GatedInputStream(InputStream input, CompletableFuture<Boolean> isOpen) {
    super(input);
    this.isOpen = isOpen;
  }

  private void awaitGate() throws IOException {
    if (!isOpen.join()) {
      throw new IOException("the write before it has failed");
    }
  }

  @Override
  public int read() throws IOException {
    awaitGate();
    return super.read();
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    awaitGate();
    return super.read(target, offset, length);
  }
}
