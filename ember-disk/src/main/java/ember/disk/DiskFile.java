package ember.disk;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** An open file with positional access. Thread-safe. */
public interface DiskFile extends Closeable {
  /** Fills {@code target}, or throws {@link EOFException} if the file is too short. */
  void read(long position, ByteBuffer target) throws IOException;

  /** Writes all of {@code source}. A gap before {@code position} reads as zeros. */
  void write(long position, ByteBuffer source) throws IOException;

  long getSizeBytes() throws IOException;

  /** Shortens the file to at most {@code sizeBytes}. */
  void truncate(long sizeBytes) throws IOException;

  /** Makes the content and size durable, but not the file's name. */
  void sync() throws IOException;

  default byte[] readBytes(long position, int sizeBytes) throws IOException {
    byte[] bytes = new byte[sizeBytes];
    read(position, ByteBuffer.wrap(bytes));
    return bytes;
  }

  /** Writes this whole file into {@code target}, starting at {@code targetPosition}. */
  default void copyTo(DiskFile target, long targetPosition) throws IOException {
    long sizeBytes = getSizeBytes();
    byte[] block = new byte[(int) Math.min(sizeBytes, 1 << 17)];
    for (long position = 0; position < sizeBytes; position += block.length) {
      int count = (int) Math.min(block.length, sizeBytes - position);
      read(position, ByteBuffer.wrap(block, 0, count));
      target.write(targetPosition + position, ByteBuffer.wrap(block, 0, count));
    }
  }

  /** Returns a buffered stream from {@code start} to the present end. It does not own the file. */
  default InputStream openStream(long start) throws IOException {
    long end = getSizeBytes();
    return new BufferedInputStream(
        new BulkInputStream() {
          private long position = start;

          @Override
          public int read(byte[] target, int offset, int length) throws IOException {
            if (position >= end) {
              return -1;
            }
            int count = (int) Math.min(length, end - position);
            DiskFile.this.read(position, ByteBuffer.wrap(target, offset, count));
            position += count;
            return count;
          }
        },
        1 << 16);
  }
}
