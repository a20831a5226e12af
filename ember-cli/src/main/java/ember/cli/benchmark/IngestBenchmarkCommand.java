package ember.cli.benchmark;

import ember.cli.cluster.GarageOption;
import ember.server.benchmark.BenchmarkNetwork;
import ember.server.benchmark.StartBenchmark;
import ember.server.benchmark.UploadBenchmark;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "ingest",
    description = {
      "Measures a server process with a 1 GiB heap against rooflines from the same run.",
      "At full scale it needs 7 GB of scratch space, and 40 GB for the garage case."
    },
    footer = {
      "%nExamples:",
      "  ember benchmark ingest --scale 0.1",
      "  ember benchmark ingest --case garage --garage /opt/garage/bin/garage"
    })
final class IngestBenchmarkCommand implements Callable<Integer> {
  private enum Case {
    LOCAL,
    PREVIEWS,
    START,
    GARAGE
  }

  @Spec private CommandSpec spec;
  @Mixin private ServerBenchmarkOptions options;

  @Option(
      names = "--case",
      split = ",",
      defaultValue = "local,previews,start",
      description =
          "local (20 couriers, then 1,000 phones), previews (300,000), start (1 million stored"
              + " reports) or garage (20 couriers). Default: ${DEFAULT-VALUE}.")
  private List<Case> cases;

  @Mixin private GarageOption garageOption;

  @Option(names = "--port", description = "The first of Garage's 6 ports (default: 7410).")
  private int firstPort = 7410;

  @Override
  public Integer call() throws IOException {
    for (Case benchmarkCase : cases) {
      spec.commandLine()
          .getErr()
          .println("Preparing " + benchmarkCase.name().toLowerCase(Locale.ROOT));
      try (BenchmarkNetwork network = options.createNetwork()) {
        UploadBenchmark uploads = new UploadBenchmark(network, options.scale, options.roundCount);
        switch (benchmarkCase) {
          case LOCAL -> uploads.measureLocalStore();
          case PREVIEWS -> uploads.measurePreviews();
          case START -> StartBenchmark.measureStart(network, options.scale, options.roundCount);
          case GARAGE -> uploads.measureGarage(garageOption.program, firstPort);
        }
      }
    }
    return 0;
  }
}
