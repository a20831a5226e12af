package ember.cli.testbed;

import ember.cli.server.S3Options;
import ember.cli.simulate.ResultPrinter;
import ember.cli.simulate.ScenarioRunOptions;
import ember.testbed.run.Testbed;
import ember.testbed.run.TestbedOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "run",
    description = {
      "Runs a scenario with one process for each phone and one for the server, then checks the"
          + " four promises from outside.",
      "Exits with 1 if a promise was violated."
    },
    abbreviateSynopsis = true,
    footer = {
      "%nExamples:",
      "  ember scenario generate district --out town --phones 40 --couriers 2 --days 2",
      "  ember testbed run town --out result --byte-scale 0.05",
      "  ember testbed run town --out result --shard 2/2 --hosts alpha:7500,beta:7500"
    })
final class RunCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Mixin private ScenarioRunOptions run;

  @Option(
      names = "--byte-scale",
      paramLabel = "F",
      description =
          "Multiplies report sizes, buffers, quotas and link rates. The result keeps the"
              + " scenario's sizes.")
  private double byteScale = 1;

  @Option(
      names = "--speed",
      paramLabel = "F",
      description =
          "Runs links at most F times faster than real time, with the same bytes in each window."
              + " Default: as fast as the processes can.")
  private double speed = Double.POSITIVE_INFINITY;

  @Option(names = "--keep-originals", description = "Keep each original as originals/INDEX.")
  private boolean keepsOriginals;

  @Option(names = "--keep-phones", description = "Keep the phones' directories under work/.")
  private boolean keepsPhones;

  @Option(
      names = "--jobs",
      paramLabel = "N",
      description = "How many meetings run at once. Default: two for each core.")
  private int jobCount = new TestbedOptions().jobCount;

  @Option(
      names = "--no-resource-check",
      description = "Start even if the worst case exceeds the free memory or disk.")
  private boolean skipsResourceCheck;

  @Option(
      names = "--resume",
      description = "Continue the run in DIR after a crash or a power loss, with the same options.")
  private boolean resumes;

  @Option(
      names = "--phone-jvm-option",
      paramLabel = "OPTION",
      description = "A further JVM option for every phone, as in --phone-jvm-option=-Xmx96m.")
  private List<String> phoneJvmOptions = new ArrayList<>();

  @Option(
      names = "--servers",
      paramLabel = "SERVER_DIR",
      description =
          "Start no server. Couriers upload to the running servers of the new network in this data directory, which only part 1 reads.")
  private @Nullable Path externalServerDirectory;

  @ArgGroup(exclusive = false, heading = "To store in an empty bucket instead of server/:%n")
  private @Nullable S3Options s3Options;

  @Mixin private ShardOptions shardOptions;
  @Mixin private ResultPrinter resultPrinter;

  @Override
  public Integer call() throws IOException {
    TestbedOptions options = new TestbedOptions();
    options.policy = run.policyName;
    options.byteScale = byteScale;
    options.speed = speed;
    options.hasPreviews = !run.hasNoPreviews;
    options.keepsOriginals = keepsOriginals;
    options.keepsPhones = keepsPhones;
    options.jobCount = jobCount;
    options.checksResources = !skipsResourceCheck;
    options.resumes = resumes;
    options.phoneJvmOptions = phoneJvmOptions;
    options.store = s3Options == null ? null : s3Options.readSettings();
    options.externalServerDirectory = externalServerDirectory;
    options.shard = shardOptions.createPlan();
    Optional<Testbed.Result> result =
        Testbed.runScenario(
            run.readScenario(),
            options,
            run.outputDirectory,
            new PhaseProgress(command.commandLine().getErr()));
    if (result.isEmpty()) {
      command.commandLine().getErr().println("This shard is done. Shard 1 writes the result.");
      return ExitCode.OK;
    }
    return resultPrinter.printResult(result.get().summary(), run.outputDirectory);
  }
}
