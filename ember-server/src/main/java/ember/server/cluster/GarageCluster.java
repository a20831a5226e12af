package ember.server.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import ember.core.crypto.RandomBytes;
import ember.disk.Disk;
import ember.disk.LocalDisk;
import ember.server.process.ChildProcess;
import ember.server.store.S3Settings;
import ember.server.store.S3Store;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Three Garage nodes on loopback with one bucket. Starting it again reuses their data. */
public final class GarageCluster implements Closeable {
  public static final int REPLICA_COUNT = 3;

  /** Each node takes one port for S3 and one for its peers. */
  public static final int PORT_COUNT = 2 * REPLICA_COUNT;

  private static final String BUCKET = "ember";

  /** Garage uses the capacity only as a weight between nodes. */
  private static final String NODE_CAPACITY = "1T";

  private final String program;
  private final Path directory;
  private final int firstPort;
  private final Disk disk = new LocalDisk();
  private final Map<Integer, ChildProcess> nodes = new TreeMap<>();
  private final List<String> peers = new ArrayList<>();

  /** {@code program} is the path of the {@code garage} executable, or a name on the PATH. */
  public GarageCluster(String program, Path directory, int firstPort) {
    this.program = program;
    this.directory = directory.toAbsolutePath();
    this.firstPort = firstPort;
  }

  /** Starts the nodes, completes whatever setup is missing, and returns the bucket's settings. */
  public S3Settings startCluster() throws IOException {
    disk.createDirectories(directory);
    readOrCreateSecret("rpc.secret", 32);
    List<URI> endpoints = new ArrayList<>();
    for (int index = 0; index < REPLICA_COUNT; index++) {
      startNode(index);
      peers.add(runGarage(index, "node", "id", "--quiet").strip());
      endpoints.add(URI.create("http://127.0.0.1:" + (firstPort + index)));
    }
    for (int index = 0; index < REPLICA_COUNT; index++) {
      writeConfiguration(index);
      runGarage(index, "node", "connect", peers.get((index + 1) % REPLICA_COUNT));
    }
    if (runGarage(0, "layout", "show").contains("layout version: 0")) {
      for (int index = 0; index < REPLICA_COUNT; index++) {
        String nodeId = peers.get(index).replaceFirst("@.*", "");
        runGarage(0, "layout", "assign", "-z", "zone" + index, "-c", NODE_CAPACITY, nodeId);
      }
      runGarage(0, "layout", "apply", "--version", "1");
    }
    String keyId = "GK" + readOrCreateSecret("key.id", 12);
    String secret = readOrCreateSecret("key.secret", 32);
    S3Settings settings = new S3Settings(BUCKET, endpoints, "garage", keyId, secret);
    getNode(0).retryDuringStart(() -> createBucket(settings));
    return settings;
  }

  private List<String> createBucket(S3Settings settings) throws IOException {
    if (!runGarage(0, "key", "list").contains(settings.accessKeyId())) {
      runGarage(0, "key", "import", "--yes", settings.accessKeyId(), settings.secretAccessKey());
    }
    if (!runGarage(0, "bucket", "list").contains(BUCKET)) {
      runGarage(0, "bucket", "create", BUCKET);
    }
    runGarage(0, "bucket", "allow", "--read", "--write", BUCKET, "--key", settings.accessKeyId());
    return new S3Store(settings).listNames("");
  }

  private void writeConfiguration(int index) throws IOException {
    Path nodeDirectory = getNodeDirectory(index);
    disk.createDirectories(nodeDirectory);
    try (InputStream template = GarageCluster.class.getResourceAsStream("garage.toml")) {
      String configuration =
          String.format(
              Locale.ROOT,
              new String(template.readAllBytes(), UTF_8),
              nodeDirectory,
              firstPort + REPLICA_COUNT + index,
              firstPort + index,
              peers.stream().map(peer -> '"' + peer + '"').collect(Collectors.joining(", ")));
      disk.writeAtomically(nodeDirectory.resolve("garage.toml"), configuration.getBytes(UTF_8));
    }
  }

  /** Starts one node, or starts it again after it has ended. */
  public void startNode(int index) throws IOException {
    writeConfiguration(index);
    Path nodeDirectory = getNodeDirectory(index);
    ChildProcess node;
    try {
      node = new ChildProcess(createCommand(index, "server"), nodeDirectory.resolve("garage.log"));
    } catch (IOException e) {
      throw new IOException(
          "cannot run '" + program + "'; install Garage 2 or give its path with --garage", e);
    }
    nodes.put(index, node);
    node.retryDuringStart(() -> runGarage(index, "status"));
  }

  public ChildProcess getNode(int index) {
    return requireNonNull(nodes.get(index));
  }

  private Path getNodeDirectory(int index) {
    return directory.resolve("node" + index);
  }

  private String readOrCreateSecret(String fileName, int sizeBytes) throws IOException {
    Path file = directory.resolve(fileName);
    if (!disk.exists(file)) {
      byte[] secret = RandomBytes.generate(new SecureRandom(), sizeBytes).toByteArray();
      disk.writeAtomically(file, HexFormat.of().formatHex(secret).getBytes(UTF_8));
    }
    return Files.readString(file);
  }

  private ProcessBuilder createCommand(int index, String... arguments) {
    List<String> command = new ArrayList<>();
    command.addAll(
        List.of(program, "-c", getNodeDirectory(index).resolve("garage.toml").toString()));
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command);
    // By default Garage logs every request.
    builder.environment().put("RUST_LOG", "warn");
    return builder;
  }

  private String runGarage(int index, String... arguments) throws IOException {
    Process process = createCommand(index, arguments).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("'garage " + arguments[0] + "' failed: " + output.strip());
    }
    return output;
  }

  @Override
  public void close() {
    nodes.values().parallelStream().forEach(ChildProcess::close);
  }
}
