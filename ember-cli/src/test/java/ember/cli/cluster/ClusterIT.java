package ember.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ember.cli.testbed.EmberProcesses;
import ember.core.crypto.RandomBytes;
import ember.link.HostPort;
import ember.server.cluster.ServerProcess;
import ember.server.task.ParallelIo;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Needs the path of a Garage 2 executable in the system property {@code ember.garage}. */
@EnabledIfSystemProperty(named = "ember.garage", matches = ".+")
@Timeout(900)
class ClusterIT {
  private static final String GARAGE = System.getProperty("ember.garage");
  private static final Pattern PROCESS_LINE = Pattern.compile(", pid (\\d+),");
  private static final int PORT_COUNT = 8;

  @AutoClose private final EmberProcesses ember = new EmberProcesses();
  @TempDir private Path directory;
  private final int firstPort = FreePorts.findRange(PORT_COUNT);
  private final List<String> originals = new ArrayList<>();

  /** Three Garage nodes, then two servers. */
  private final List<ProcessHandle> children = new ArrayList<>();

  private Process cluster;

  private Path getData() {
    return directory.resolve("server");
  }

  private String getAddress(int serverIndex) {
    return "127.0.0.1:" + (firstPort + serverIndex);
  }

  private void startCluster() throws IOException {
    cluster =
        ember.startProcess(
            ember.buildCommand(
                "cluster", "start", "--data", getData(), "--port", firstPort, "--garage", GARAGE));
    children.clear();
    cluster
        .inputReader(UTF_8)
        .lines()
        .takeWhile(line -> !line.startsWith("Listening on"))
        .flatMap(line -> PROCESS_LINE.matcher(line).results())
        .forEach(match -> children.add(ProcessHandle.of(Long.parseLong(match.group(1))).get()));
    assertThat(children).hasSize(5);
  }

  @AfterEach
  void stopCluster() {
    cluster.destroy();
    cluster.onExit().join();
    assertThat(children).noneMatch(ProcessHandle::isAlive);
  }

  private void killChild(int index) {
    children.get(index).destroyForcibly();
    children.get(index).onExit().join();
  }

  private int runForExitCode(Object... arguments) throws IOException {
    ProcessBuilder builder =
        ember.buildCommand(arguments).redirectOutput(ProcessBuilder.Redirect.DISCARD);
    return ember.startProcess(builder).onExit().join().exitValue();
  }

  private int captureAndUpload(Path phone) throws IOException {
    byte[] content = RandomBytes.generate(new Random(originals.size()), 1_500_000).toByteArray();
    originals.add(HexFormat.of().formatHex(content));
    Path file =
        Files.writeString(
            directory.resolve(originals.size() + ".txt"), originals.get(originals.size() - 1));
    ember.runCommand("phone", "capture", "--data", phone, file);
    return runForExitCode("phone", "upload", "--data", phone);
  }

  private static List<Path> listFiles(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }

  @Test
  void movesLocalStoreFailsOverAndIssuesNoReceiptWithoutQuorum() throws IOException {
    ember.runCommand(
        "network",
        "init",
        "--data",
        getData(),
        "--address",
        getAddress(0),
        "--address",
        getAddress(1));
    String code = ember.runCommand("invitation", "create", "--data", getData(), "--quota=30MB");
    Path phone = directory.resolve("phone");
    Path localLog = directory.resolve("local.log");
    try (ServerProcess local =
        ServerProcess.start(
            ember.buildCommand().command(), getData(), HostPort.parse(getAddress(0)), localLog)) {
      ember.runCommand(
          "phone", "enroll", "--data", phone, "--server", local.address(), "--invitation", code);
      assertThat(captureAndUpload(phone)).isZero();
    }

    startCluster();
    Path rival = directory.resolve("rival");
    assertThat(
            runForExitCode(
                "phone",
                "enroll",
                "--data",
                rival,
                "--server",
                getAddress(1),
                "--invitation",
                code))
        .isOne();
    killChild(0);
    killChild(3);
    assertThat(captureAndUpload(phone)).isZero();
    assertThat(listFiles(phone.resolve("reports"))).isEmpty();

    killChild(1);
    assertThat(captureAndUpload(phone)).isOne();
    assertThat(listFiles(phone.resolve("reports"))).isNotEmpty();

    stopCluster();
    startCluster();
    ember.runCommand("phone", "upload", "--data", phone);
    assertThat(listFiles(phone.resolve("reports"))).isEmpty();
    ember.runCommand("archive", "audit", "--data", getData());

    Path backup = directory.resolve("backup");
    Path restored = directory.resolve("restored");
    Path bag = directory.resolve("bag");
    ember.runCommand("server", "backup", "--data", getData(), "--out", backup);
    ember.runCommand("server", "restore", "--from", backup, "--data", restored);
    ember.runCommand("archive", "export", "--data", restored, "--out", bag);
    List<String> exported =
        ParallelIo.SEQUENTIAL.mapItems(listFiles(bag.resolve("data/originals")), Files::readString);
    assertThat(exported).map(originals::indexOf).containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void losesNothingWhenNodeAndServerDieUnderLoad() throws IOException {
    startCluster();
    Process load =
        ember.startProcess(
            ember.buildCommand(
                "benchmark", "faults", "--data", getData(), "--seconds=15", "--max-size=100kB"));
    BufferedReader output = load.inputReader(UTF_8);
    assertThat(output.readLine()).contains("receipts");

    killChild(0);
    killChild(4);

    assertThat(output.lines().toList())
        .last()
        .asString()
        .contains(" 0 reports lost, 0 batches lost, 0 undelivered");
    assertThat(load.onExit().join().exitValue()).isZero();
  }
}
