package ember.server.store;

import ember.server.task.DaemonThreads;
import ember.server.task.ParallelIo;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;

/** Sends idempotent requests to one or to all of a bucket's endpoints. Thread-safe. */
final class S3Replicas {
  private static final Logger LOGGER = LoggerFactory.getLogger(S3Replicas.class);

  /** For this long after a failed request, an endpoint is tried only after the others. */
  private static final long DEMOTION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * A Garage node reads from its nearest peer first, and for over a minute even if that peer hangs.
   * The other survivor may have a different nearest peer, and so answer without the RPC timeout.
   */
  private static final long SLOW_READ_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

  /** The result of each endpoint that answered, and the error of each other one. */
  record Responses<T>(Collection<T> results, Map<S3Endpoint, String> errors) {}

  private final S3Settings settings;
  private final List<S3Endpoint> endpoints;
  private final Map<S3Endpoint, Long> failureNanos = new ConcurrentHashMap<>();
  private final Set<S3Endpoint> slowEndpoints = ConcurrentHashMap.newKeySet();
  private final ParallelIo parallelIo =
      new ParallelIo(Executors.newCachedThreadPool(DaemonThreads.createFactory("ember-replica")));

  S3Replicas(S3Settings settings) {
    this.settings = settings;
    endpoints =
        settings.endpoints().stream().distinct().map(uri -> new S3Endpoint(settings, uri)).toList();
  }

  String getBucket() {
    return settings.bucket();
  }

  /** Its threads are unbounded, so one request may wait for another. */
  ParallelIo getParallelIo() {
    return parallelIo;
  }

  List<S3Endpoint> getEndpoints() {
    return endpoints;
  }

  <T> T sendToAny(String key, Function<S3Client, T> request) throws IOException {
    return sendToAny(key, request, () -> false);
  }

  /** Tries the healthy endpoints in their configured order, the others, and the first again. */
  <T> T sendToAny(String key, Function<S3Client, T> request, BooleanSupplier isStalled)
      throws IOException {
    List<S3Endpoint> order = new ArrayList<>(endpoints);
    order.removeIf(endpoint -> isDemoted(endpoint) || !endpoint.getLiveness().isResponsive());
    if (!areAllResponsive()) {
      order.sort(Comparator.comparing(Set.copyOf(slowEndpoints)::contains));
    }
    endpoints.stream().filter(endpoint -> !order.contains(endpoint)).forEach(order::add);
    for (int attempt = 0; ; attempt++) {
      S3Endpoint endpoint = order.get(attempt % order.size());
      try {
        return endpoint.sendRequest(request, isStalled);
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        if (attempt == order.size()) {
          throw new IOException(formatKey(key) + " " + e.getMessage(), e);
        }
        if (!isDemoted(endpoint)) {
          failureNanos.put(endpoint, System.nanoTime());
          if (attempt == 0 && endpoint.getLiveness().startProbe().getNow(true)) {
            LOGGER.warn("an S3 request {}", e.getMessage());
          }
        }
      }
    }
  }

  private boolean isDemoted(S3Endpoint endpoint) {
    Long nanos = failureNanos.get(endpoint);
    return nanos != null && System.nanoTime() - nanos < DEMOTION_NANOS;
  }

  /** Asks every responsive endpoint at once. If none answers, it falls back to any of them. */
  <T> Responses<T> sendToAll(String key, Function<S3Client, T> request) throws IOException {
    Collection<T> results = new ConcurrentLinkedQueue<>();
    Map<S3Endpoint, String> errors = Collections.synchronizedMap(new HashMap<>());
    if (endpoints.size() > 1) {
      parallelIo.forEachItem(
          endpoints,
          endpoint -> {
            try {
              if (endpoint.getLiveness().isResponsive()) {
                results.add(sendTimedRequest(endpoint, request));
              } else {
                errors.put(endpoint, "failed at " + endpoint + ": it does not respond");
              }
            } catch (IOException e) {
              errors.put(endpoint, String.valueOf(e.getMessage()));
            }
          });
    }
    if (results.isEmpty()) {
      results.add(sendToAny(key, request));
    }
    return new Responses<>(results, errors);
  }

  private <T> T sendTimedRequest(S3Endpoint endpoint, Function<S3Client, T> request)
      throws IOException {
    long startNanos = System.nanoTime();
    T result = endpoint.sendRequest(request, () -> false);
    if (System.nanoTime() - startNanos > SLOW_READ_NANOS) {
      slowEndpoints.add(endpoint);
    } else {
      slowEndpoints.remove(endpoint);
    }
    return result;
  }

  boolean areAllResponsive() {
    return endpoints.stream().allMatch(endpoint -> endpoint.getLiveness().isResponsive());
  }

  /** Returns a request that opens an object, or yields nothing if the endpoint lacks it. */
  Function<S3Client, Optional<ResponseInputStream<GetObjectResponse>>> createGet(String key) {
    return client -> {
      try {
        return Optional.of(client.getObject(get -> get.bucket(getBucket()).key(key)));
      } catch (NoSuchKeyException e) {
        return Optional.empty();
      }
    };
  }

  String formatKey(String key) {
    return settings + "/" + key;
  }

  @Override
  public String toString() {
    return settings.toString();
  }
}
