package ember.testbed.run;

import ember.core.crypto.BouncyCastleSignatures;
import ember.core.receipt.ProfileReceiptVerifier;
import ember.simulator.checker.ViolationLog;
import ember.simulator.result.ResultDirectory;
import ember.simulator.result.RunOutcome;
import ember.simulator.result.RunSummary;
import ember.simulator.scenario.Scenario;
import ember.testbed.checker.HistoryChecker;
import ember.testbed.checker.InspectedReport;
import ember.testbed.checker.StoreInspector;
import ember.testbed.control.RunDirectory;
import ember.testbed.history.History;
import ember.testbed.outcome.OutcomeBuilder;
import ember.testbed.process.ProcessLauncher;
import ember.testbed.timeline.Event;
import ember.testbed.timeline.TimelineBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.io.file.PathUtils;

/** Runs a scenario with one process for each node, checks the promises and writes the result. */
public final class Testbed {
  private Testbed() {}

  /** A run's measurements, and the figures derived from them. */
  public record Result(RunOutcome outcome, RunSummary summary) {}

  /** Returns the result, which only the first shard has. No process is left when this returns. */
  public static Optional<Result> runScenario(
      Scenario scenario, TestbedOptions options, Path outputDirectory, RunListener listener)
      throws IOException {
    long startNanos = System.nanoTime();
    options.checkRanges();
    Scenario scaled = scenario.scaleBytes(options.byteScale);
    List<Event> timeline = TimelineBuilder.buildTimeline(scaled);
    if (options.externalServerDirectory != null) {
      ExternalServers.checkTimeline(scaled, timeline);
    }
    RunDirectory directory = new RunDirectory(outputDirectory);
    if (!options.resumes) {
      if (options.checksResources) {
        ResourceCheck.checkResources(
            scaled, options, ResourceCheck.measureLimits(directory.root()));
      }
      directory.createEmptyLayout();
    }
    ShardRun.Recording recording;
    try (ProcessLauncher processes = new ProcessLauncher()) {
      List<String> phoneOptions =
          new ArrayList<>(ClassDataArchive.prepareArchive(scaled, options, directory, listener));
      phoneOptions.addAll(options.phoneJvmOptions);
      NodeJvms jvms =
          new NodeJvms(processes, scaled, directory, options.nodeClassPath, node -> phoneOptions);
      recording = new ShardRun(scaled, timeline, options, directory, jvms, listener).recordRun();
    }
    Optional<Result> result = Optional.empty();
    Path serverDirectory = recording.serverDirectory();
    if (serverDirectory != null) {
      History history =
          History.readHistory(
              recording.historyFiles(),
              new ProfileReceiptVerifier(recording.profile(), BouncyCastleSignatures.INSTANCE));
      listener.startPhase("Checking", history.countReceiptedReports());
      List<InspectedReport> store =
          options
              .createStoreRetry(listener)
              .readStore(
                  () ->
                      StoreInspector.inspectStore(
                          serverDirectory, (completedCount, totalCount) -> listener.finishStep()));
      ViolationLog violations = HistoryChecker.checkPromises(scaled, timeline, history, store);
      Map<String, ?> extraKeys =
          Map.of(
              "byte_scale",
              options.byteScale,
              "shards",
              options.shard.hosts().size(),
              "wall_s",
              Duration.ofNanos(System.nanoTime() - startNanos).toMillis() / 1000.0);
      RunOutcome outcome =
          new OutcomeBuilder(scaled, timeline, history)
              .buildOutcome(options.policy, options.byteScale, violations, extraKeys);
      RunSummary summary = ResultDirectory.writeResult(scenario, outcome, directory.root());
      result = Optional.of(new Result(outcome, summary));
    }
    if (!options.keepsPhones && result.map(r -> r.outcome().violationCount() == 0).orElse(true)) {
      PathUtils.delete(directory.getWork());
    }
    return result;
  }
}
