package ember.server.store;

import com.google.protobuf.ByteString;
import ember.server.store.ObjectStore.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;

/** Writes objects to an S3 bucket in order, and within what Garage can queue. Thread-safe. */
final class S3Writer {
  private static final String BARRIER_PREFIX = "barrier";

  /** Garage fails a write whose block queues for longer than its RPC timeout. */
  private static final int PERMIT_COUNT = 36;

  private static final long BYTES_PER_PERMIT = 256 << 10;

  /** Garage writes three blocks of 1 MiB at once for each request. */
  private static final long MAX_IN_FLIGHT_BYTES_PER_FILE = 3 << 20;

  /** Garage commits metadata serially, and a batch's writes queue behind every open request. */
  private static final int SMALL_FILE_PERMIT_COUNT = 3;

  private final Semaphore filePermits = new Semaphore(PERMIT_COUNT, true);
  private final S3Replicas replicas;

  /**
   * A write that is opened early can get an older timestamp than another node's write to the same
   * key. Garage would then commit nothing, so such a barrier shares its key with no other process.
   */
  private final String ownBarrierKey = BARRIER_PREFIX + "s/" + UUID.randomUUID() + ".tmp";

  S3Writer(S3Replicas replicas) {
    this.replicas = replicas;
  }

  static boolean isBarrierKey(String key) {
    return key.startsWith(BARRIER_PREFIX);
  }

  void putObject(String key, byte[] content) throws IOException {
    putBody(key, RequestBody.fromBytes(content));
  }

  void putUpload(String key, FileUpload upload) throws IOException {
    int permitCount = computePermitCount(upload.getSizeBytes());
    filePermits.acquireUninterruptibly(permitCount);
    try {
      replicas.sendToAny(
          key,
          client ->
              client.putObject(
                  put -> put.bucket(replicas.getBucket()).key(key), upload.createBody()),
          upload::isStalled);
    } finally {
      filePermits.release(permitCount);
    }
  }

  /** With a hung node, each write first idles for Garage's RPC timeout, so more must overlap. */
  private int computePermitCount(long sizeBytes) {
    int blockPermitCount =
        (int) (Math.min(sizeBytes, MAX_IN_FLIGHT_BYTES_PER_FILE) / BYTES_PER_PERMIT);
    return Math.max(blockPermitCount, replicas.areAllResponsive() ? SMALL_FILE_PERMIT_COUNT : 1);
  }

  private void putBody(String key, RequestBody body) throws IOException {
    replicas.sendToAny(
        key, client -> client.putObject(put -> put.bucket(replicas.getBucket()).key(key), body));
  }

  /**
   * Garage on LMDB syncs a metadata commit only as part of the next one, even with {@code
   * metadata_fsync}, so one more write follows the last that matters (journal/server-store.md).
   */
  void syncWrites() throws IOException {
    putObject(BARRIER_PREFIX + ".tmp", new byte[1]);
  }

  /**
   * Opens all requests at once, and withholds each body until the previous write has succeeded.
   * Garage reads a key's metadata while it awaits the body, which takes an RPC timeout if a node
   * hangs. So that time is spent once, rather than once for each entry.
   */
  void putInOrderAndSync(List<Entry> entries) throws IOException {
    List<Entry> allEntries = new ArrayList<>(entries);
    allEntries.add(new Entry(ownBarrierKey, ByteString.copyFrom(new byte[1])));
    List<CompletableFuture<Boolean>> outcomes =
        Stream.generate(CompletableFuture<Boolean>::new).limit(allEntries.size() + 1L).toList();
    outcomes.get(0).complete(true);
    replicas
        .getParallelIo()
        .forEachItem(
            IntStream.range(0, allEntries.size()).boxed().toList(),
            index -> {
              try {
                putAfter(outcomes.get(index), allEntries.get(index));
                outcomes.get(index + 1).complete(true);
              } finally {
                outcomes.get(index + 1).complete(false);
              }
            });
  }

  /** If {@code previousOutcome} is false, it stores nothing and throws. */
  private void putAfter(CompletableFuture<Boolean> previousOutcome, Entry entry)
      throws IOException {
    ContentStreamProvider content =
        () -> new GatedInputStream(entry.content().newInput(), previousOutcome);
    putBody(
        entry.key(),
        RequestBody.fromContentProvider(
            content, entry.content().size(), "application/octet-stream"));
  }

  void deleteObject(String key) throws IOException {
    replicas.sendToAny(
        key, client -> client.deleteObject(delete -> delete.bucket(replicas.getBucket()).key(key)));
  }
}
