package ember.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** An S3 endpoint that reads and lists only what a test has put into its own map. */
final class StubNode implements Closeable {
  final Map<String, byte[]> objects = new ConcurrentSkipListMap<>();
  volatile boolean isDown;

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  StubNode() throws IOException {
    server.createContext("/bucket", this::handleRequest);
    server.start();
  }

  URI getUri() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (isDown) {
        return;
      }
      String key = exchange.getRequestURI().getPath().replaceFirst("/bucket/?", "");
      byte[] content = objects.get(key);
      if (key.isEmpty()) {
        StringBuilder listing = new StringBuilder("<ListBucketResult>");
        objects.keySet().forEach(k -> listing.append("<Contents><Key>" + k + "</Key></Contents>"));
        sendResponse(exchange, 200, (listing + "</ListBucketResult>").getBytes(UTF_8));
      } else if (content != null) {
        sendResponse(exchange, 200, content);
      } else {
        sendResponse(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>".getBytes(UTF_8));
      }
    }
  }

  private static void sendResponse(HttpExchange exchange, int status, byte[] body)
      throws IOException {
    exchange.getResponseHeaders().add("Connection", "close");
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
