package ember.simulator.runner;

import static ember.simulator.runner.ScenarioScript.MB;
import static ember.simulator.runner.ScenarioScript.SERVER;
import static ember.simulator.runner.ScenarioScript.WIFI_RATE;
import static org.assertj.core.api.Assertions.assertThat;

import ember.simulator.result.ReportStatus;
import ember.simulator.result.RunOutcome;
import ember.simulator.scenario.Role;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Hostile phones that each have the airtime to push more than 1 GB of junk. {@code
 * -Dember.floodPhones=2000 -Dember.floodHeap=12g} runs the full flood.
 */
final class FloodTest {
  private static final int HOSTILE_COUNT = Integer.getInteger("ember.floodPhones", 20);
  private static final int VICTIMS_PER_HOSTILE_PHONE = 4;
  private static final int REPORTER_COUNT = 10;
  private static final long FLOOD_BYTES = 1_000 * MB * HOSTILE_COUNT;

  /** Some victims capture a report before the flood and one after it, and then meet a courier. */
  private static RunOutcome runFlood(String policyName) {
    ScenarioScript script = new ScenarioScript();
    for (int hostile = 0; hostile < HOSTILE_COUNT; hostile++) {
      int attacker = script.addHostilePhone("all");
      for (int window = 0; window < VICTIMS_PER_HOSTILE_PHONE; window++) {
        int victim = script.addPhone(Role.HONEST);
        script.addMeeting(100 + window * 400, 300, attacker, victim, WIFI_RATE);
        if (window == 0 && hostile < REPORTER_COUNT) {
          addReports(script, victim);
        }
      }
    }
    SimulationOptions options = ScenarioScript.createOptions(policyName);
    options.threadCount = Runtime.getRuntime().availableProcessors();
    RunOutcome outcome = Simulation.runScenario(script.buildScenario(), options);
    assertThat(outcome.violationExamples()).isEmpty();
    assertThat(ScenarioScript.listStatuses(outcome)).containsOnly(ReportStatus.SAVED);
    return outcome;
  }

  private static void addReports(ScenarioScript script, int reporter) {
    int courier = script.addPhone(Role.COURIER, 1_000 * MB, 0, Set.of());
    script.addCapture(0, reporter, 5 * MB);
    script.addCapture(2_000, reporter, 20 * MB);
    script.addMeeting(3_000, 300, reporter, courier, WIFI_RATE);
    script.addMeeting(4_000, 300, courier, SERVER, WIFI_RATE);
  }

  @Test
  void floodFillsEpidemicBuffersButLosesAndBlocksNoReport() {
    assertThat(runFlood("epidemic").relayBuffers().junkBytes()).isGreaterThan(FLOOD_BYTES);
  }

  @Test
  void emberPolicyRefusesMostOfTheFlood() {
    assertThat(runFlood("ember").relayBuffers().junkBytes()).isLessThan(FLOOD_BYTES / 4);
  }
}
