package ember.server.store;

import ember.disk.BulkInputStream;
import java.io.IOException;
import java.io.InputStream;
import software.amazon.awssdk.core.exception.SdkException;

/** Fails if a download ends early, which {@code HttpURLConnection} reports as a normal end. */
final class CompleteInputStream extends BulkInputStream {
  private final InputStream body;
  private final String objectName;
  private long remainingBytes;

  CompleteInputStream(InputStream body, long sizeBytes, String objectName) {
    this.body = body;
    this.remainingBytes = sizeBytes;
    this.objectName = objectName;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int count;
    try {
      count = body.read(target, offset, length);
    } catch (SdkException e) {
      throw new IOException("the download of " + objectName + " failed: " + e.getMessage(), e);
    }
    if (count < 0 && remainingBytes > 0) {
      throw new IOException(
          "the download of " + objectName + " ended " + remainingBytes + " bytes early");
    }
    remainingBytes -= Math.max(0, count);
    return count;
  }

  @Override
  public void close() throws IOException {
    body.close();
  }
}
