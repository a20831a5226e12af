package ember.testbed.run;

import static ember.simulator.result.ReportStatus.SAVED;
import static ember.testbed.run.TestRuns.listStatuses;
import static ember.testbed.run.TestRuns.runTestbed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.InstanceOfAssertFactories.MAP;

import ember.core.network.NetworkKeys;
import ember.core.network.ProfileBuilder;
import ember.disk.LocalDisk;
import ember.link.HostPort;
import ember.server.Server;
import ember.server.ServerDirectory;
import ember.server.ServerListener;
import ember.server.ServerOptions;
import ember.simulator.result.RunOutcome;
import ember.simulator.runner.TokenSizing;
import ember.simulator.scenario.Scenario;
import ember.testbed.ScenarioScript;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.IORunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("try") // A listener only has to be open.
final class ExternalServersTest {
  @TempDir private Path directory;

  /** The first visit holds 200 kB of the report's 500 kB. */
  private static ScenarioScript createScript() {
    return new ScenarioScript()
        .addPhone("a", "honest")
        .addPhone("c", "courier")
        .addCapture(0, "a", 500_000)
        .addMeeting(100, 30, "a", "c")
        .addMeeting(200, 2, "c", "server")
        .addMeeting(300, 600, "c", "server");
  }

  @ManyProcesses
  @Test
  void cutsAVisitAndResumesItWhileOneServerIsDown() throws IOException {
    Scenario scenario = createScript().buildScenario(directory);

    RunOutcome outcome = runWithOneServerLost(scenario, () -> {});

    assertThat(outcome.violationExamples()).isEmpty();
    assertThat(listStatuses(outcome)).containsExactly(SAVED);
    assertThat(outcome.reports().get(0).savedMicros()).isBetween(302_000_000L, 306_000_000L);
    assertThat(outcome.extraKeys().get("server_connections"))
        .asInstanceOf(MAP)
        .containsEntry("window-ended", 1L)
        .containsEntry("finished", 1L);
    assertThatIOException()
        .isThrownBy(() -> runTestbed(scenario, createOptions(), directory))
        .withMessageContaining("already holds reports");
  }

  /** Courier {@code early} has meetings first, so it arrives second in real time. */
  @ManyProcesses
  @Test
  void datesNoReceiptBeforeTheVisitThatBroughtItsReport() throws IOException {
    ScenarioScript script =
        new ScenarioScript()
            .addPhone("a", "honest")
            .addPhone("early", "courier")
            .addPhone("late", "courier")
            .addCapture(0, "late", 1_000);
    for (int index = 0; index < 40; index++) {
      script.addCapture(index * 40, "a", 100_000).addMeeting(index * 40 + 1, 30, "a", "early");
    }
    script.addMeeting(2_000, 600, "early", "server").addMeeting(2_500, 600, "late", "server");

    RunOutcome outcome = runWithOneServerLost(script.buildScenario(directory), () -> {});

    assertThat(outcome.violationExamples()).isEmpty();
    assertThat(outcome.reports().get(0).savedMicros()).isBetween(2_500_000_000L, 2_510_000_000L);
  }

  @ManyProcesses
  @Test
  void catchesAStoreThatLosesAReceiptedReport() throws IOException {
    RunOutcome outcome =
        runWithOneServerLost(
            createScript().buildScenario(directory),
            () -> PathUtils.deleteDirectory(getData().resolve("store/reports")));

    assertThat(outcome.violationExamples()).singleElement().asString().startsWith("promise 1");
  }

  @Test
  void refusesAFaultOfTheServer() throws IOException {
    Scenario scenario = createScript().addFault(250, "server", "kill").buildScenario(directory);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> runTestbed(scenario, createOptions(), directory))
        .withMessageContaining("cannot signal external servers");
  }

  @Test
  void refusesAVisitOfASeizedCourier() throws IOException {
    Scenario scenario = createScript().addFault(250, "c", "seize", "all").buildScenario(directory);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> runTestbed(scenario, createOptions(), directory))
        .withMessageContaining("c is hostile or seized");
  }

  /** Stops the second of two listeners after enrollment. */
  private RunOutcome runWithOneServerLost(Scenario scenario, IORunnable beforeChecking)
      throws IOException {
    List<HostPort> addresses = findFreeAddresses();
    ProfileBuilder profile =
        TokenSizing.createProfileBuilder(scenario)
            .setServerAddresses(addresses.stream().map(HostPort::toString).toList());
    ServerDirectory.initializeNetwork(
        new LocalDisk(), getData(), NetworkKeys.generate(profile, new SecureRandom()));
    try (ServerDirectory data = ServerDirectory.open(getData());
        Server server = Server.start(data, ServerOptions.createDefault());
        ServerListener surviving = ServerListener.start(server, addresses.get(0));
        ServerListener lost = ServerListener.start(server, addresses.get(1))) {
      Map<String, IORunnable> actionsByPhase =
          Map.of("Running", lost::close, "Checking", beforeChecking);
      RunListener listener =
          new RunListener() {
            @Override
            public void startPhase(String name, long stepCount) {
              actionsByPhase.getOrDefault(name, () -> {}).asRunnable().run();
            }
          };
      return Testbed.runScenario(scenario, createOptions(), directory.resolve("result"), listener)
          .orElseThrow()
          .outcome();
    }
  }

  private static List<HostPort> findFreeAddresses() throws IOException {
    try (ServerSocket first = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        ServerSocket second = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return List.of(
          new HostPort(HostPort.LOOPBACK_HOST, first.getLocalPort()),
          new HostPort(HostPort.LOOPBACK_HOST, second.getLocalPort()));
    }
  }

  private TestbedOptions createOptions() {
    TestbedOptions options = TestRuns.createOptions();
    options.externalServerDirectory = getData();
    return options;
  }

  private Path getData() {
    return directory.resolve("network");
  }
}
