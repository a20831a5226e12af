package ember.server.store;

import com.google.protobuf.ByteString;
import ember.core.crypto.Sha256;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A lease is an object that names one endpoint, and states that the other endpoints hold every
 * acknowledged write. {@link ReplicaMonitor} renews it, and any process may read it. Thread-safe.
 */
final class ReadLeases {
  static final String KEY_SUFFIX = ".lease";

  /** How long reads wait for a lease. A hung node delays each of the monitor's requests. */
  static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(20);

  /** Covers two RPC timeouts between renewals, and a few seconds of clock skew. */
  private static final long VALIDITY_MILLIS = 15_000;

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final ObjectStore store;
  private final Duration timeout;

  /** When the present series of unconfirmed reads began. */
  private @Nullable Long firstUnconfirmedNanos;

  /** {@code store} must allow stale reads. */
  ReadLeases(ObjectStore store, Duration timeout) {
    this.store = store;
    this.timeout = timeout;
  }

  private static String getKey(S3Endpoint absentEndpoint) {
    ByteString hash = Sha256.computeHash(ByteString.copyFromUtf8(absentEndpoint.toString()));
    return HexFormat.of().formatHex(hash.toByteArray()) + KEY_SUFFIX;
  }

  void renewLease(S3Endpoint absentEndpoint) throws IOException {
    StoredMessages.putMessage(
        store,
        getKey(absentEndpoint),
        StoreProto.Timestamp.newBuilder().setUnixMillis(System.currentTimeMillis()).build());
  }

  void deleteLease(S3Endpoint absentEndpoint) throws IOException {
    store.deleteObject(getKey(absentEndpoint));
  }

  private boolean hasLease(S3Endpoint absentEndpoint) throws IOException {
    StoreProto.Timestamp renewal =
        StoredMessages.findMessage(store, getKey(absentEndpoint), StoreProto.Timestamp.parser());
    return renewal != null
        && Math.abs(System.currentTimeMillis() - renewal.getUnixMillis()) < VALIDITY_MILLIS;
  }

  /**
   * Returns true if a read that failed with {@code errors} at some endpoints is complete without
   * them. Otherwise it returns false after a delay, and the caller repeats the read.
   *
   * @throws UnconfirmedReadException if no read has been confirmed within the timeout
   */
  boolean confirmOrBackOff(String location, Map<S3Endpoint, String> errors) throws IOException {
    boolean isConfirmed =
        errors.isEmpty() || (errors.size() == 1 && hasLease(errors.keySet().iterator().next()));
    if (recordAndCheckTimeout(isConfirmed)) {
      throw new UnconfirmedReadException(
          location
              + " "
              + String.join(", and ", errors.values())
              + ". No running server can confirm that the other nodes hold every write. Start that"
              + " node; if it is lost, run 'ember server migrate' without its --s3-endpoint");
    }
    if (!isConfirmed) {
      LockSupport.parkNanos(RETRY_DELAY_NANOS);
    }
    return isConfirmed;
  }

  private synchronized boolean recordAndCheckTimeout(boolean isConfirmed) {
    if (isConfirmed) {
      firstUnconfirmedNanos = null;
      return false;
    }
    if (firstUnconfirmedNanos == null) {
      firstUnconfirmedNanos = System.nanoTime();
    }
    return System.nanoTime() - firstUnconfirmedNanos >= timeout.toNanos();
  }
}
