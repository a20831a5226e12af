package ember.simulator.runner;

import static ember.simulator.result.ReportStatus.SAVED;
import static ember.simulator.runner.ScenarioScript.MB;
import static ember.simulator.runner.ScenarioScript.WIFI_RATE;
import static ember.simulator.runner.ScenarioScript.listStatuses;
import static ember.simulator.scenario.Scenario.SERVER;
import static org.assertj.core.api.Assertions.assertThat;

import ember.simulator.scenario.Role;
import org.junit.jupiter.api.Test;

/** What an ember courier takes and keeps, through the whole protocol. */
final class CourierCargoTest {
  private static final double HOUR = 3_600;
  private static final long BLUETOOTH_RATE = 150_000;

  private final ScenarioScript script = new ScenarioScript();
  private final int courier = script.addPhone(Role.COURIER);

  @Test
  void nearlyFullCourierKeepsPartialThatCompletesReportAtServer() {
    int reporter = script.addPhone(Role.HONEST);
    int otherReporter = script.addPhone(Role.HONEST);
    for (int hour = 1; hour <= 5; hour++) {
      script.addCapture((hour - 0.5) * HOUR, otherReporter, 5 * MB);
      script.addMeeting(hour * HOUR, 30, otherReporter, courier, WIFI_RATE);
    }
    script.addCapture(6 * HOUR, reporter, 7 * MB);
    script.addMeeting(7 * HOUR, 30, reporter, courier, BLUETOOTH_RATE);
    script.addMeeting(8 * HOUR, courier, SERVER);
    script.addMeeting(9 * HOUR, 30, reporter, courier, BLUETOOTH_RATE);
    for (int i = 0; i < 10; i++) {
      script.addCapture(10 * HOUR, otherReporter, 18 * MB);
    }
    script.addMeeting(11 * HOUR, 100, otherReporter, courier, WIFI_RATE);
    script.addMeeting(13 * HOUR, courier, SERVER);

    assertThat(listStatuses(script.runChecked("ember"))).hasSize(16).containsOnly(SAVED);
  }

  @Test
  void spentTagsAndTheirRefusalEachReduceDoubleSpentCargo() {
    int hostile = script.addHostilePhone("paid-junk+double-spend");
    script.addHostilePhone("paid-junk+double-spend");
    int relay = script.addPhone(Role.HONEST);
    for (int trip = 0; trip < 8; trip++) {
      script.addMeeting((3 * trip + 1) * HOUR, 200, hostile, courier, WIFI_RATE);
      script.addMeeting((3 * trip + 2) * HOUR, relay, courier);
      script.addMeeting((3 * trip + 3) * HOUR, courier, SERVER);
    }

    long junkBytes = countJunkBytes("ember");

    assertThat(junkBytes).isPositive().isLessThan(countJunkBytes("ember-no-tag-refusal"));
    assertThat(junkBytes).isLessThan(countJunkBytes("ember-no-spent-tags"));
  }

  private long countJunkBytes(String policyName) {
    return script.runChecked(policyName).courierCargo().junkBytes();
  }
}
