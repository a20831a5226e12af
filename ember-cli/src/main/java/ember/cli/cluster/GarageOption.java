package ember.cli.cluster;

import picocli.CommandLine.Option;

/** The option of each command that starts Garage. */
public final class GarageOption {
  @Option(
      names = "--garage",
      paramLabel = "PROGRAM",
      defaultValue = "garage",
      description = "The Garage executable (default: ${DEFAULT-VALUE} on the PATH).")
  public String program;
}
