package ember.server.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;

/**
 * Reads an S3 bucket, and confirms that a listing or an absent object misses no write. Thread-safe.
 *
 * <p>A Garage node with an empty or old database still counts in read quorums, so one endpoint can
 * deny an acknowledged write. Each endpoint's answer includes its own node's data. A listing is
 * therefore the union over all endpoints, and an object is absent only if all of them lack it.
 * {@link ReadLeases} covers an endpoint that fails.
 */
final class S3Reader {
  private final S3Replicas replicas;

  /** Null if reads may be stale. */
  private final @Nullable ReadLeases leases;

  S3Reader(S3Replicas replicas, @Nullable ReadLeases leases) {
    this.replicas = replicas;
    this.leases = leases;
  }

  Closeable startMonitor() {
    return leases == null || replicas.getEndpoints().size() == 1
        ? () -> {}
        : new ReplicaMonitor(replicas, leases).start();
  }

  InputStream openObject(String key) throws IOException {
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

  List<String> listNames(String directory, String namePrefix) throws IOException {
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
    names.removeIf(S3Reader::isInternalKey);
    return new ArrayList<>(names);
  }

  /** Returns whether the object is a barrier or a lease, which no listing or backup has. */
  static boolean isInternalKey(String key) {
    return S3Writer.isBarrierKey(key) || key.endsWith(ReadLeases.KEY_SUFFIX);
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
}
