package ember.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ember.cli.testbed.EmberProcesses;
import ember.link.HostPort;
import ember.server.StoreMigration;
import ember.server.cluster.GarageCluster;
import ember.server.cluster.ServerProcess;
import ember.server.store.ObjectStore;
import ember.server.store.S3Settings;
import ember.server.store.S3Store;
import ember.server.task.Progress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Needs the path of a Garage 2 executable in the system property {@code ember.garage}. */
@EnabledIfSystemProperty(named = "ember.garage", matches = ".+")
@Timeout(900)
class StaleNodeIT {
  @AutoClose private final EmberProcesses ember = new EmberProcesses();
  @TempDir private Path directory;
  private final int serverPort = FreePorts.findRange(1 + GarageCluster.PORT_COUNT);
  private final HostPort address = new HostPort(HostPort.LOOPBACK_HOST, serverPort);

  private Object[] buildEnrollment(String phoneName, String code) {
    Path phone = directory.resolve(phoneName);
    return new Object[] {
      "phone", "enroll", "--data", phone, "--server", address, "--invitation", code
    };
  }

  /** Returns the error output of a command that must fail. */
  private String runFailingCommand(Object... arguments) throws IOException {
    Process process = ember.startProcess(ember.buildCommand(arguments).redirectErrorStream(true));
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.onExit().join().exitValue()).as(output).isNotZero();
    return output;
  }

  @Test
  void givesNoWrongAnswerWhenNodeReturnsWithOldDatabase() throws IOException {
    Path data = directory.resolve("server");
    Path phone = directory.resolve("phone");
    Path metadata = directory.resolve("garage/node2/meta");
    Path snapshot = directory.resolve("snapshot");
    Path bag = directory.resolve("bag");
    ember.runCommand("network", "init", "--data", data, "--address", address);
    String code = ember.runCommand("invitation", "create", "--data", data, "--quota=30MB");
    String revokedCode = ember.runCommand("invitation", "create", "--data", data, "--quota=30MB");
    try (GarageCluster garage =
        new GarageCluster(
            System.getProperty("ember.garage"), directory.resolve("garage"), serverPort + 1)) {
      S3Settings settings = garage.startCluster();
      StoreMigration.moveToBucket(data, settings, Progress.NONE);
      garage.getNode(2).close();
      PathUtils.copyDirectory(metadata, snapshot);
      garage.startNode(2);
      try (ServerProcess server =
          ServerProcess.start(
              ember.buildCommand().command(), data, address, directory.resolve("server.log"))) {
        // The audit outlasts the server's first inventory. Only nodes 0 and 2 get the writes.
        ember.runCommand("archive", "audit", "--data", data);
        garage.getNode(1).close();
        ember.runCommand(buildEnrollment("phone", code));
        Path original = Files.writeString(directory.resolve("original.txt"), "content");
        ember.runCommand("phone", "capture", "--data", phone, original);
        ember.runCommand("phone", "upload", "--data", phone);
        ember.runCommand("invitation", "revoke", "--data", data, revokedCode);

        garage.getNode(2).close();
        garage.getNode(0).close();
        PathUtils.deleteDirectory(metadata);
        Files.move(snapshot, metadata);
        garage.startNode(1);
        garage.startNode(2);
        ObjectStore staleStore = new S3Store(settings).allowStaleReads();
        assertThat(garage.getNode(1).retryDuringStart(() -> staleStore.listNames("revocations")))
            .as("Garage's own answer")
            .isEmpty();
        runFailingCommand(buildEnrollment("rival", code));
        runFailingCommand(buildEnrollment("revoked", revokedCode));
        assertThat(runFailingCommand("archive", "export", "--data", data, "--out", bag))
            .contains("No running server can confirm");
        assertThat(server.child().getLogFile()).content().contains("No running server can confirm");

        garage.startNode(0);
        ember.runCommand("archive", "export", "--data", data, "--out", bag);
        assertThat(bag.resolve("data/originals")).isDirectoryRecursivelyContaining("glob:**.txt");
        assertThat(runFailingCommand(buildEnrollment("rival", code))).contains("used");
        assertThat(runFailingCommand(buildEnrollment("revoked", revokedCode)))
            .containsPattern("invitation.* revoked");
      }
    }
  }
}
