package ember.simulator.runner;

import static ember.simulator.result.ReportStatus.SAVED;
import static ember.simulator.runner.ScenarioScript.MB;
import static ember.simulator.runner.ScenarioScript.SERVER;
import static ember.simulator.runner.ScenarioScript.createOptions;
import static ember.simulator.runner.ScenarioScript.listStatuses;
import static org.assertj.core.api.Assertions.assertThat;

import ember.simulator.generator.GeneratorOptions;
import ember.simulator.generator.Preset;
import ember.simulator.generator.ScenarioGenerator;
import ember.simulator.result.RunOutcome;
import ember.simulator.result.RunSummarizer;
import ember.simulator.result.RunSummary;
import ember.simulator.scenario.Role;
import ember.simulator.scenario.Scenario;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The ember policy through the whole protocol. */
final class EmberRoutingTest {
  private static final double HOUR = 3_600;
  private static final long BLUETOOTH_RATE = 150_000;

  private final ScenarioScript script = new ScenarioScript();
  private final int reporter = script.addPhone(Role.HONEST);
  private final int relay = script.addPhone(Role.HONEST);
  private final int courier = script.addPhone(Role.COURIER);

  @ParameterizedTest
  @CsvSource({"4000000", "150000"})
  void newPhonesPassTwentyMegabytesAlongAChainAtOnce(long bytesPerSecond) {
    int secondRelay = script.addPhone(Role.HONEST);
    script.addCapture(0, reporter, 20 * MB);
    script.addMeeting(10, 180, reporter, relay, bytesPerSecond);
    script.addMeeting(200, 180, relay, secondRelay, bytesPerSecond);
    script.addMeeting(400, 180, secondRelay, courier, bytesPerSecond);
    script.addMeeting(600, courier, SERVER);

    assertThat(listStatuses(script.runChecked("ember"))).containsExactly(SAVED);
  }

  @Test
  void hundredMegabyteReportCrossesARelay() {
    script.addCapture(0, reporter, 100 * MB);
    for (int hour = 1; hour <= 60; hour++) {
      script.addMeeting(hour * HOUR, reporter, relay);
    }
    script.addMeeting(61 * HOUR, relay, courier);
    script.addMeeting(62 * HOUR, courier, SERVER);

    assertThat(listStatuses(script.runChecked("ember"))).containsExactly(SAVED);
  }

  @Test
  void oneHostileWindowTakesOneAllowance() {
    int hostile = script.addHostilePhone("all");
    script.addMeeting(0, 300, hostile, relay, ScenarioScript.WIFI_RATE);

    assertThat(script.runChecked("ember").relayBuffers().junkBytes()).isBetween(MB, 50 * MB);
    assertThat(script.runChecked("epidemic").relayBuffers().junkBytes()).isGreaterThan(200 * MB);
  }

  /** Each of two couriers has time for only 60% of the report. */
  @ParameterizedTest
  @CsvSource({"ember, SAVED", "ember-no-server-chunks, PENDING"})
  void secondCourierFetchesOnlyWhatTheServerLacks(String policyName, String expectedStatus) {
    int secondCourier = script.addPhone(Role.COURIER);
    int otherReporter = script.addPhone(Role.HONEST);
    for (int hour = 1; hour <= 5; hour++) {
      script.addCapture((hour - 0.5) * HOUR, otherReporter, MB);
      script.addMeeting(hour * HOUR, 30, otherReporter, secondCourier, BLUETOOTH_RATE);
    }
    script.addCapture(6 * HOUR, reporter, 7 * MB);
    script.addMeeting(7 * HOUR, 30, reporter, courier, BLUETOOTH_RATE);
    script.addMeeting(8 * HOUR, courier, SERVER);
    // Newer partials push this one beyond the first page of the server's list.
    for (int i = 1; i <= 40; i++) {
      int source = script.addPhone(Role.HONEST);
      script.addCapture(0, source, 2 * MB);
      script.addMeeting(8 * HOUR + 80 * i, 2, source, courier, BLUETOOTH_RATE);
      script.addMeeting(8 * HOUR + 80 * i + 10, courier, SERVER);
    }
    script.addMeeting(9 * HOUR, secondCourier, SERVER);
    script.addMeeting(10 * HOUR, 30, reporter, secondCourier, BLUETOOTH_RATE);
    script.addMeeting(11 * HOUR, secondCourier, SERVER);

    assertThat(listStatuses(script.runChecked(policyName))).last().hasToString(expectedStatus);
  }

  /** The window moves 3.6 MB, so with half of the link each, neither report arrives. */
  @ParameterizedTest
  @CsvSource({"ember, SAVED", "ember-no-serialization, PENDING"})
  void shorterOfTwoOppositeTransfersGetsTheSlowLink(String policyName, String expectedStatus) {
    for (int hour = 1; hour <= 5; hour++) {
      script.addCapture((hour - 0.5) * HOUR, reporter, MB);
      script.addCapture((hour - 0.5) * HOUR, relay, MB);
      script.addMeeting(hour * HOUR, 30, reporter, relay, BLUETOOTH_RATE);
    }
    script.addCapture(6 * HOUR, relay, 3 * MB);
    script.addCapture(6 * HOUR + 1, reporter, 2_500_000);
    script.addMeeting(7 * HOUR, 24, reporter, relay, BLUETOOTH_RATE);
    script.addMeeting(8 * HOUR, relay, courier);
    script.addMeeting(9 * HOUR, courier, SERVER);

    assertThat(listStatuses(script.runChecked(policyName))).last().hasToString(expectedStatus);
  }

  /** Only an attacker that has retired junk sends prefixes, which the courier then finishes. */
  @ParameterizedTest
  @CsvSource({"20, SAVED", "30, PENDING"})
  void prefixOfRelayedJunkDivertsACourierOnSlowLinks(int windowCount, String expectedStatus) {
    int hostile = script.addHostilePhone("paid-junk+double-spend");
    // Sets the token size, and with it the size of junk, to that of the presets.
    script.addCapture(0, script.addPhone(Role.HONEST), 70 * MB);
    for (int hour = 1; hour <= 5; hour++) {
      script.addCapture((hour - 0.5) * HOUR, reporter, MB);
      script.addMeeting(hour * HOUR, 30, reporter, courier, BLUETOOTH_RATE);
    }
    for (int window = 0; window < windowCount; window++) {
      script.addMeeting(6 * HOUR + 600 * window, 40, hostile, relay, BLUETOOTH_RATE);
    }
    script.addCapture(12 * HOUR, relay, 2 * MB);
    script.addMeeting(13 * HOUR, 0.2 * windowCount + 0.5, hostile, courier, BLUETOOTH_RATE);
    script.addMeeting(14 * HOUR, 20, relay, courier, BLUETOOTH_RATE);
    script.addMeeting(15 * HOUR, courier, SERVER);

    assertThat(listStatuses(script.runChecked("ember"))).last().hasToString(expectedStatus);
  }

  @Test
  void savesMoreThanEpidemicUnderAttackAndAccountsForTheRest() {
    GeneratorOptions city = Preset.DISTRICT.createOptions();
    city.phoneCount = 160;
    city.courierCount = 3;
    city.days = 10;
    Scenario scenario = ScenarioGenerator.generateScenario(city);

    RunOutcome outcome = Simulation.runScenario(scenario, createOptions("ember"));
    RunSummary ember = RunSummarizer.summarizeRun(scenario, outcome);
    RunSummary epidemic =
        RunSummarizer.summarizeRun(
            scenario, Simulation.runScenario(scenario, createOptions("epidemic")));

    assertThat(ember.violations()).isZero();
    assertThat(ember.score()).isGreaterThan(1.15 * epidemic.score());
    long lostBytes =
        Stream.of("junk", "duplicate", "unfinished", "unused")
            .mapToLong(cause -> getCounter(outcome, "loss_" + cause + "_bytes"))
            .sum();
    assertThat(getCounter(outcome, "courier_trip_bytes")).isEqualTo(lostBytes + ember.savedBytes());
    assertThat(getCounter(outcome, "loss_junk_bytes"))
        .isPositive()
        .isLessThanOrEqualTo(ember.courierJunkBytes());
  }

  private static long getCounter(RunOutcome outcome, String key) {
    return (Long) Objects.requireNonNull(outcome.extraKeys().get(key));
  }
}
