package ember.cli.simulate;

import ember.simulator.baseline.Policies;
import ember.simulator.result.ResultDirectory;
import ember.simulator.result.RunOutcome;
import ember.simulator.result.RunSummary;
import ember.simulator.runner.Simulation;
import ember.simulator.runner.SimulationOptions;
import ember.simulator.scenario.Scenario;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs a scenario in the simulator and writes a result directory. */
@Command(
    name = "simulate",
    description = {
      "Runs a scenario in virtual time with the production protocol code.",
      "Exits with 1 if a promise was violated."
    },
    footer = {
      "%nExample:",
      "  ember scenario generate district --out district",
      "  ember simulate district --out results/epidemic --policy epidemic"
    })
public final class SimulateCommand implements Callable<Integer> {

  @Spec private CommandSpec command;

  @Mixin private ScenarioRunOptions run;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Seeds the nodes' random choices. Default: the scenario's seed.")
  private @Nullable Long seed;

  @Option(
      names = "--requests-per-day",
      paramLabel = "N",
      description = "An operator requests the originals of N random previews a day. Default: 0.")
  private int dailyRequestCount;

  @Option(
      names = "--byte-scale",
      paramLabel = "F",
      description = "Multiplies report sizes, buffers, quotas and link rates, in the result too.")
  private double byteScale = 1;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Has no effect on the result. Default: one for each core.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Mixin private ResultPrinter resultPrinter;

  @Override
  public Integer call() throws IOException {
    SimulationOptions options = createOptions();
    Scenario scenario = run.readScenario();
    if (byteScale != 1) {
      scenario = scenario.scaleBytes(byteScale);
    }
    // An unusable directory fails now, and not after the run.
    ResultDirectory.createDirectory(run.outputDirectory);
    options.progressListener =
        new ProgressPrinter(command.commandLine().getErr(), scenario.durationMicros());
    RunOutcome outcome = Simulation.runScenario(scenario, options);
    RunSummary summary = ResultDirectory.writeResult(scenario, outcome, run.outputDirectory);
    return resultPrinter.printResult(summary, run.outputDirectory);
  }

  private SimulationOptions createOptions() {
    checkOption(threadCount >= 1 && threadCount <= 1024, "--threads must be from 1 to 1024");
    checkOption(byteScale > 0 && byteScale <= 1000, "--byte-scale must be above 0, up to 1000");
    checkOption(
        Policies.listNames().contains(run.policyName),
        "unknown policy '" + run.policyName + "'; expected one of " + Policies.listNames());
    checkOption(dailyRequestCount >= 0, "--requests-per-day must not be negative");
    SimulationOptions options = new SimulationOptions();
    options.policyName = run.policyName;
    options.seed = seed == null ? OptionalLong.empty() : OptionalLong.of(seed);
    options.hasPreviews = !run.hasNoPreviews;
    options.dailyRequestCount = dailyRequestCount;
    options.threadCount = threadCount;
    return options;
  }

  private void checkOption(boolean isValid, String message) {
    if (!isValid) {
      throw new ParameterException(command.commandLine(), message);
    }
  }
}
