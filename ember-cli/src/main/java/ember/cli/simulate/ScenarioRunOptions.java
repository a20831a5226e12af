package ember.cli.simulate;

import ember.simulator.baseline.Policies;
import ember.simulator.scenario.Scenario;
import ember.simulator.scenario.ScenarioReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that mean the same in the simulator and the testbed. */
public final class ScenarioRunOptions {
  @Parameters(paramLabel = "SCENARIO_DIR", description = "The scenario directory to read.")
  private Path scenarioDirectory;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "The result directory. An earlier run in it is replaced.")
  public Path outputDirectory;

  @Option(
      names = "--policy",
      paramLabel = "NAME",
      completionCandidates = PolicyNames.class,
      description =
          "The routing policy: ${COMPLETION-CANDIDATES}. Only the simulator runs epidemic-evict."
              + " Default: ${DEFAULT-VALUE}.")
  public String policyName = Policies.DEFAULT_NAME;

  @Option(names = "--no-previews", description = "Capture reports without previews.")
  public boolean hasNoPreviews;

  static final class PolicyNames implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return Policies.listNames().iterator();
    }
  }

  public Scenario readScenario() throws IOException {
    return ScenarioReader.readScenario(scenarioDirectory);
  }
}
