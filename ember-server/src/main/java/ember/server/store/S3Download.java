package ember.server.store;

import ember.disk.BulkInputStream;
import java.io.IOException;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/**
 * The body of one object. Garage ends a response early if a block times out or the node stops, and
 * the JDK reports that as a normal end. This stream then requests the remaining range.
 */
final class S3Download extends BulkInputStream {
  private static final int MAX_ATTEMPTS_WITHOUT_PROGRESS = 6;

  private final S3Replicas replicas;
  private final String key;
  private final String entityTag;
  private final long sizeBytes;
  private ResponseInputStream<GetObjectResponse> body;
  private long position;

  S3Download(S3Replicas replicas, String key, ResponseInputStream<GetObjectResponse> body) {
    this.replicas = replicas;
    this.key = key;
    this.body = body;
    entityTag = body.response().eTag();
    sizeBytes = body.response().contentLength();
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        int count = body.read(target, offset, length);
        if (count < 0 && position < sizeBytes) {
          throw new IOException("the response has ended");
        }
        position += Math.max(0, count);
        return count;
      } catch (IOException | SdkException e) {
        if (attempt == MAX_ATTEMPTS_WITHOUT_PROGRESS) {
          throw new IOException(
              "the download of "
                  + replicas.formatKey(key)
                  + " ended "
                  + (sizeBytes - position)
                  + " bytes early: "
                  + e.getMessage(),
              e);
        }
        requestRemainder();
      }
    }
  }

  private void requestRemainder() throws IOException {
    body.abort();
    String range = "bytes=" + position + "-";
    body =
        replicas.sendToAny(
            key,
            client ->
                client.getObject(
                    get ->
                        get.bucket(replicas.getBucket()).key(key).range(range).ifMatch(entityTag)));
    if (body.response().contentLength() != sizeBytes - position) {
      throw new IOException(replicas.formatKey(key) + " was not sent in the range " + range);
    }
  }

  @Override
  public void close() throws IOException {
    body.close();
  }
}
