package ember.server.store;

import com.google.protobuf.ByteString;
import ember.core.crypto.Sha256;
import ember.server.task.DaemonThreads;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Renews the lease for one failed endpoint while it can prove that the others hold every
 * acknowledged write.
 *
 * <p>A node loses writes only across a restart. So the monitor takes an inventory of all keys when
 * every endpoint answers, and again after each outage. When one then fails, a write from before the
 * inventory is checked against a listing of the others. A later write is on two nodes, and so on
 * one of the others, provided that neither has had an outage since.
 */
final class ReplicaMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaMonitor.class);
  private static final long PROBE_PERIOD_MILLIS = 250;
  private static final long UPDATE_PERIOD_MILLIS = 1_000;

  /** A listing that lacked keys is repeated only after this time, since it may be long. */
  private static final long RECHECK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The hashes of all keys, and each endpoint's outage count from before they were listed. */
  private record Inventory(LongSet keyHashes, Map<S3Endpoint, Long> outageCounts) {}

  private final S3Replicas replicas;
  private final ReadLeases leases;
  private @Nullable Inventory inventory;

  /** The endpoint that was left out of the inventory, if it has served no read since. */
  private @Nullable S3Endpoint excludedEndpoint;

  private @Nullable S3Endpoint leasedEndpoint;
  private long nextCheckNanos = System.nanoTime();

  ReplicaMonitor(S3Replicas replicas, ReadLeases leases) {
    this.replicas = replicas;
    this.leases = leases;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The tasks report their own failures.
  Closeable start() {
    ScheduledExecutorService timers =
        Executors.newScheduledThreadPool(2, DaemonThreads.createFactory("ember-monitor"));
    timers.scheduleWithFixedDelay(
        () -> replicas.getEndpoints().forEach(endpoint -> endpoint.getLiveness().startProbe()),
        0,
        PROBE_PERIOD_MILLIS,
        TimeUnit.MILLISECONDS);
    timers.scheduleWithFixedDelay(this::runUpdate, 0, UPDATE_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    return timers::shutdown;
  }

  private void runUpdate() {
    try {
      updateLease();
    } catch (IOException e) {
      LOGGER.debug("cannot update the read lease: {}", e.getMessage());
    }
  }

  /** Calls must not overlap. */
  void updateLease() throws IOException {
    Set<S3Endpoint> failed =
        replicas
            .sendToAll(
                "",
                client ->
                    client.listObjectsV2(list -> list.bucket(replicas.getBucket()).maxKeys(1)))
            .errors()
            .keySet();
    if (!failed.contains(excludedEndpoint)) {
      excludedEndpoint = null;
    }
    if (!isInventoryCurrent(failed)) {
      setLease(null);
      if (canTakeInventory(failed)) {
        takeInventory(failed);
      }
    }
    setLease(isInventoryCurrent(failed) ? excludedEndpoint : null);
  }

  private boolean isInventoryCurrent(Set<S3Endpoint> failed) {
    return failed.equals(excludedEndpoint == null ? Set.of() : Set.of(excludedEndpoint))
        && countNodesWithOutage(failed) == 0;
  }

  /** While one node stays excluded, each write is on both others, so one of those may restart. */
  private boolean canTakeInventory(Set<S3Endpoint> failed) {
    return failed.isEmpty()
        || (failed.size() == 1
            && System.nanoTime() - nextCheckNanos >= 0
            && countNodesWithOutage(failed) <= (excludedEndpoint == null ? 0 : 1));
  }

  /** Counts the endpoints outside {@code failed} that may have restarted since the inventory. */
  private long countNodesWithOutage(Set<S3Endpoint> failed) {
    if (inventory == null) {
      return Long.MAX_VALUE;
    }
    return inventory.outageCounts().entrySet().stream()
        .filter(entry -> !failed.contains(entry.getKey()))
        .filter(entry -> entry.getKey().getLiveness().getOutageCount() != entry.getValue())
        .count();
  }

  private void takeInventory(Set<S3Endpoint> failed) throws IOException {
    Map<S3Endpoint, Long> outageCounts = new HashMap<>();
    for (S3Endpoint endpoint : replicas.getEndpoints()) {
      outageCounts.put(endpoint, endpoint.getLiveness().getOutageCount());
    }
    S3Replicas.Responses<LongSet> listings = replicas.sendToAll("", this::listKeyHashes);
    if (!listings.errors().keySet().equals(failed) || !canTakeInventory(failed)) {
      return;
    }
    LongSet keyHashes = new LongOpenHashSet();
    listings.results().forEach(keyHashes::addAll);
    if (failed.isEmpty() || keyHashes.containsAll(Objects.requireNonNull(inventory).keyHashes())) {
      inventory = new Inventory(keyHashes, outageCounts);
      excludedEndpoint = failed.stream().findAny().orElse(null);
      nextCheckNanos = System.nanoTime();
    } else {
      LOGGER.error("some objects are only on the node of {}, which has failed", failed);
      nextCheckNanos = System.nanoTime() + RECHECK_DELAY_NANOS;
    }
  }

  /** Omits partials, which are deleted, and whose loss a later upload repairs. */
  private LongSet listKeyHashes(S3Client client) {
    LongSet hashes = new LongOpenHashSet();
    for (S3Object object :
        client.listObjectsV2Paginator(list -> list.bucket(replicas.getBucket())).contents()) {
      if (!S3Reader.isInternalKey(object.key()) && !StoreDirectories.isPartialKey(object.key())) {
        ByteString hash = Sha256.computeHash(ByteString.copyFromUtf8(object.key()));
        hashes.add(hash.asReadOnlyByteBuffer().getLong());
      }
    }
    return hashes;
  }

  private void setLease(@Nullable S3Endpoint endpoint) throws IOException {
    if (leasedEndpoint != null && leasedEndpoint != endpoint) {
      leases.deleteLease(leasedEndpoint);
    }
    if (endpoint != null && leasedEndpoint != endpoint) {
      LOGGER.warn("{} has failed; the other nodes hold every write", endpoint);
    }
    leasedEndpoint = endpoint;
    if (endpoint != null) {
      leases.renewLease(endpoint);
    }
  }
}
