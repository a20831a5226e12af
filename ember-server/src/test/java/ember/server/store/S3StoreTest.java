package ember.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import ember.server.task.DaemonThreads;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The failure handling of the S3 client, against a stub. {@code ClusterIT} uses Garage. */
@Timeout(120)
class S3StoreTest {
  private static final byte[] CONTENT = "content".getBytes(UTF_8);

  private final HttpServer stub =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  S3StoreTest() throws IOException {
    stub.createContext("/bucket/whole.bin", exchange -> sendContent(exchange, CONTENT.length));
    stub.createContext("/bucket/cut.bin", exchange -> sendContent(exchange, CONTENT.length + 1));
    stub.setExecutor(Executors.newCachedThreadPool(DaemonThreads.createFactory("stub")));
    stub.start();
  }

  private static void sendContent(HttpExchange exchange, int declaredBytes) throws IOException {
    exchange.sendResponseHeaders(200, declaredBytes);
    exchange.getResponseBody().write(CONTENT);
    exchange.getResponseBody().flush();
    exchange.getResponseBody().close();
  }

  @AfterEach
  void stopStub() {
    stub.stop(0);
  }

  private static S3Settings createSettings(int... ports) {
    List<URI> endpoints =
        Arrays.stream(ports).mapToObj(port -> URI.create("http://127.0.0.1:" + port)).toList();
    return new S3Settings("bucket", endpoints, "region", "id", "the-secret");
  }

  @Test
  void leavesHungEndpointForNextOne() throws IOException {
    try (ServerSocket hung = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      S3Store store = new S3Store(createSettings(hung.getLocalPort(), stub.getAddress().getPort()));

      assertThat(store.readObject("whole.bin")).isEqualTo(CONTENT);
    }
  }

  /** Returns the keys whose bodies the stub gets in full, in the order in which it ends them. */
  private List<String> acceptWritesExcept(String rejectedKey) {
    List<String> storedKeys = new CopyOnWriteArrayList<>();
    stub.createContext(
        "/bucket",
        exchange -> {
          try (exchange) {
            String key = exchange.getRequestURI().getPath().replace("/bucket/", "");
            exchange.getRequestBody().readAllBytes();
            if (exchange.getRequestMethod().equals("PUT") && !key.equals(rejectedKey)) {
              storedKeys.add(key);
            }
            exchange.sendResponseHeaders(key.equals(rejectedKey) ? 503 : 200, -1);
          }
        });
    return storedKeys;
  }

  private void putThreeInOrder() throws IOException {
    new S3Store(createSettings(stub.getAddress().getPort()))
        .putInOrderAndSync(
            Stream.of("a.bin", "b.bin", "c.bin")
                .map(key -> new ObjectStore.Entry(key, ByteString.copyFrom(CONTENT)))
                .toList());
  }

  @Test
  void completesOverlappingWritesInOrder() throws IOException {
    List<String> storedKeys = acceptWritesExcept("");

    putThreeInOrder();

    assertThat(storedKeys).hasSize(4).startsWith("a.bin", "b.bin", "c.bin");
    assertThat(storedKeys.get(3)).matches(S3Reader::isInternalKey);
  }

  @Test
  void completesNoWriteAfterOneThatFails() {
    List<String> storedKeys = acceptWritesExcept("b.bin");

    assertThatThrownBy(this::putThreeInOrder).hasMessageContaining("b.bin failed");

    assertThat(storedKeys).containsExactly("a.bin");
  }

  @Test
  void retriesUploadThatResponsiveEndpointStopsReading(@TempDir Path directory) throws IOException {
    // More than the socket buffers hold.
    Path file = Files.write(directory.resolve("large"), new byte[32 << 20]);
    List<String> storedKeys = acceptWritesExcept("");
    AtomicBoolean hasStalled = new AtomicBoolean();
    stub.createContext(
        "/bucket/large.bin",
        exchange -> {
          if (hasStalled.getAndSet(true)) {
            exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
            storedKeys.add("large.bin");
            exchange.sendResponseHeaders(200, -1);
          }
        });
    S3Writer writer = new S3Writer(new S3Replicas(createSettings(stub.getAddress().getPort())));

    writer.putUpload("large.bin", new FileUpload(file, Duration.ofSeconds(2)));

    assertThat(storedKeys).containsExactly("large.bin");
  }

  @Test
  void resumesDownloadThatEndsEarly() throws IOException {
    stub.createContext(
        "/bucket/resumed.bin",
        exchange -> {
          boolean isResumed = "bytes=7-".equals(exchange.getRequestHeaders().getFirst("Range"));
          sendContent(exchange, isResumed ? CONTENT.length : 2 * CONTENT.length);
        });
    S3Store store = new S3Store(createSettings(stub.getAddress().getPort()));

    assertThat(store.readObject("resumed.bin")).asString(UTF_8).isEqualTo("contentcontent");
  }

  @Test
  void failsOnDownloadThatEndsEarly() {
    S3Store store = new S3Store(createSettings(stub.getAddress().getPort()));

    assertThatThrownBy(() -> store.readObject("cut.bin")).isInstanceOf(IOException.class);
  }

  @Test
  void doesNotTakeFailedRequestForAbsentObject() {
    S3Store store = new S3Store(createSettings(stub.getAddress().getPort()));

    // The stub's 404 has no S3 error code, like that of a misconfigured proxy.
    assertThatThrownBy(() -> store.findObject("other.bin")).hasMessageContaining("failed at http");
  }

  @Test
  void keepsSecretKeyOutOfErrors() throws IOException {
    S3Settings settings = createSettings(1);
    String json = new String(settings.encodeJson(), UTF_8);
    Path file = Path.of("s3.json");
    assertThat(S3Settings.parseJson(file, json.getBytes(UTF_8))).isEqualTo(settings);

    assertThatThrownBy(
            () -> S3Settings.parseJson(file, json.replace("http", "ftp").getBytes(UTF_8)))
        .hasMessageContaining("is not a URL")
        .hasMessageNotContaining("the-secret");
  }
}
