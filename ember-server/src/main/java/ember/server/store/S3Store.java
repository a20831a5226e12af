package ember.server.store;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;

/**
 * Keeps objects in an S3 bucket, which must offer read-after-write consistency.
 *
 * <p>A Garage node with an empty or old database still counts in read quorums, so one endpoint can
 * deny an acknowledged write. Each endpoint's answer includes its own node's data. A listing is
 * therefore the union over all endpoints, and an object is absent only if all of them lack it.
 * {@link ReadLeases} covers an endpoint that fails.
 */
public final class S3Store implements ObjectStore {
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

  /** Null if reads may be stale. */
  private final @Nullable ReadLeases leases;

  public S3Store(S3Settings settings) {
    replicas = new S3Replicas(settings);
    leases = new ReadLeases(allowStaleReads(), ReadLeases.DEFAULT_TIMEOUT);
  }

  S3Store(S3Replicas replicas, @Nullable ReadLeases leases) {
    this.replicas = replicas;
    this.leases = leases;
  }

  @Override
  public ObjectStore allowStaleReads() {
    return new S3Store(replicas, null);
  }

  /** Garage does not set TCP_NODELAY, so many reads wait 40 ms for a delayed acknowledgement. */
  @Override
  public int getMinConcurrentReads() {
    return 48;
  }

  @Override
  public Closeable startMonitor() {
    return leases == null || replicas.getEndpoints().size() == 1
        ? () -> {}
        : new ReplicaMonitor(replicas, leases).start();
  }

  @Override
  public void putObject(String key, byte[] content) throws IOException {
    putBody(key, RequestBody.fromBytes(content));
  }

  @Override
  public void putFile(String key, Path spoolFile) throws IOException {
    putUpload(key, new FileUpload(spoolFile, FileUpload.DEFAULT_STALL_TIMEOUT));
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
  @Override
  public void syncWrites() throws IOException {
    putObject(BARRIER_PREFIX + ".tmp", new byte[1]);
  }

  /**
   * Opens all requests at once, and withholds each body until the previous write has succeeded.
   * Garage reads a key's metadata while it awaits the body, which takes an RPC timeout if a node
   * hangs. So that time is spent once, rather than once for each entry.
   */
  @Override
  public void putInOrderAndSync(List<Entry> entries) throws IOException {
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

  @Override
  public InputStream openObject(String key) throws IOException {
    Optional<ResponseInputStream<GetObjectResponse>> body =
        replicas.sendToAny(key, replicas.createGet(key));
    if (body.isEmpty() && !isOneEndpointEnough()) {
      body = openAtEveryEndpoint(key);
    }
    if (body.isEmpty()) {
      throw new NoSuchFileException(replicas.formatKey(key));
    }
    return new S3Download(replicas, key, body.get());
  }

  private Optional<ResponseInputStream<GetObjectResponse>> openAtEveryEndpoint(String key)
      throws IOException {
    while (true) {
      S3Replicas.Responses<Optional<ResponseInputStream<GetObjectResponse>>> responses =
          replicas.sendToAll(key, replicas.createGet(key));
      List<ResponseInputStream<GetObjectResponse>> bodies =
          responses.results().stream().flatMap(Optional::stream).toList();
      bodies.stream().skip(1).forEach(ResponseInputStream::abort);
      if (!bodies.isEmpty() || isConfirmed(key, responses)) {
        return bodies.stream().findFirst();
      }
    }
  }

  @Override
  public List<String> listNames(String directory, String namePrefix) throws IOException {
    String prefix = directory.isEmpty() ? "" : directory + "/";
    Function<S3Client, List<String>> request = client -> listPages(client, prefix, namePrefix);
    S3Replicas.Responses<List<String>> responses =
        isOneEndpointEnough()
            ? new S3Replicas.Responses<>(List.of(replicas.sendToAny(prefix, request)), Map.of())
            : replicas.sendToAll(prefix, request);
    while (!isConfirmed(prefix, responses)) {
      responses = replicas.sendToAll(prefix, request);
    }
    Set<String> names = new TreeSet<>();
    responses.results().forEach(names::addAll);
    names.removeIf(S3Store::isInternalKey);
    return new ArrayList<>(names);
  }

  /** Returns whether the object belongs to this class, so that no listing or backup has it. */
  static boolean isInternalKey(String key) {
    return key.startsWith(BARRIER_PREFIX) || key.endsWith(ReadLeases.KEY_SUFFIX);
  }

  /** With one of three nodes down, each survivor's read quorum includes the other. */
  private boolean isOneEndpointEnough() {
    return replicas.getEndpoints().size() == 1 || (leases == null && !replicas.areAllResponsive());
  }

  private boolean isConfirmed(String key, S3Replicas.Responses<?> responses) throws IOException {
    return leases == null || leases.confirmOrBackOff(replicas.formatKey(key), responses.errors());
  }

  private List<String> listPages(S3Client client, String prefix, String namePrefix) {
    List<String> names = new ArrayList<>();
    for (ListObjectsV2Response page :
        client.listObjectsV2Paginator(
            list -> list.bucket(replicas.getBucket()).prefix(prefix + namePrefix).delimiter("/"))) {
      page.contents().forEach(object -> names.add(object.key().substring(prefix.length())));
      page.commonPrefixes().stream()
          .map(directory -> directory.prefix().substring(prefix.length()).replace("/", ""))
          .forEach(names::add);
    }
    return names;
  }

  @Override
  public void deleteObject(String key) throws IOException {
    replicas.sendToAny(
        key, client -> client.deleteObject(delete -> delete.bucket(replicas.getBucket()).key(key)));
  }

  @Override
  public String toString() {
    return replicas.toString();
  }
}
