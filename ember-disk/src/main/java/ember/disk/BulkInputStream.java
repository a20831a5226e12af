package ember.disk;

import java.io.IOException;
import java.io.InputStream;

/** A stream whose subclass implements only the read into an array. */
public abstract class BulkInputStream extends InputStream {
  @Override
  public final int read() throws IOException {
    byte[] oneByte = new byte[1];
    return read(oneByte, 0, 1) < 1 ? -1 : Byte.toUnsignedInt(oneByte[0]);
  }

  @Override
  public abstract int read(byte[] target, int offset, int length) throws IOException;
}
