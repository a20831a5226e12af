package ember.cli;

import ember.cli.archive.ArchiveCommand;
import ember.cli.benchmark.BenchmarkCommand;
import ember.cli.cluster.ClusterCommand;
import ember.cli.invitation.InvitationCommand;
import ember.cli.phone.PhoneCommand;
import ember.cli.scenario.CompareCommand;
import ember.cli.scenario.PlanCommand;
import ember.cli.scenario.ScenarioCommand;
import ember.cli.server.NetworkCommand;
import ember.cli.server.ServerCommand;
import ember.cli.simulate.SimulateCommand;
import ember.cli.testbed.DemoCommand;
import ember.cli.testbed.TestbedCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point of the {@code ember} command. */
@Command(
    name = "ember",
    description = "Carries encrypted evidence out of a city whose networks are cut.",
    footer = {"%nExamples:", "  ember demo", "  ember phone capture --help"},
    version = "ember 0.2.0",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT)
public final class EmberCommand {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          CommandLine.HelpCommand.class,
          DemoCommand.class,
          NetworkCommand.class,
          ServerCommand.class,
          InvitationCommand.class,
          ArchiveCommand.class,
          PhoneCommand.class,
          ScenarioCommand.class,
          CompareCommand.class,
          PlanCommand.class,
          SimulateCommand.class,
          TestbedCommand.class,
          ClusterCommand.class,
          BenchmarkCommand.class,
          CompletionCommand.class);

  /** These describe the other subcommands, so they need all of them. */
  private static final List<Class<?>> DESCRIBING_SUBCOMMANDS =
      List.of(CommandLine.HelpCommand.class, CompletionCommand.class);

  private EmberCommand() {}

  /** Builds the command line with the error handling that every subcommand shares. */
  public static CommandLine createCommandLine() {
    return createCommandLine(SUBCOMMANDS);
  }

  private static CommandLine createCommandLine(List<Class<?>> subcommands) {
    CommandLine commandLine = new CommandLine(new EmberCommand());
    subcommands.forEach(commandLine::addSubcommand);
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler(EmberCommand::printError);
  }

  public static void main(String[] arguments) {
    System.exit(createCommandLine(selectSubcommands(arguments)).execute(arguments));
  }

  /** Reading every subcommand's options takes most of the start, so only the named one is read. */
  private static List<Class<?>> selectSubcommands(String[] arguments) {
    String name = arguments.length == 0 ? "" : arguments[0];
    return SUBCOMMANDS.stream()
        .filter(
            type ->
                !DESCRIBING_SUBCOMMANDS.contains(type)
                    && type.getAnnotation(Command.class).name().equals(name))
        .findFirst()
        .map(List::<Class<?>>of)
        .orElse(SUBCOMMANDS);
  }

  /** Prints one line for a failure. The stack trace needs {@code EMBER_DEBUG} to be set. */
  private static int printError(Exception error, CommandLine command, ParseResult parseResult) {
    command.getErr().println("ember: " + describeError(error));
    if (System.getenv("EMBER_DEBUG") != null) {
      error.printStackTrace(command.getErr());
    }
    return CommandLine.ExitCode.SOFTWARE;
  }

  private static String describeError(Exception error) {
    if (error instanceof UncheckedIOException && error.getCause() instanceof IOException cause) {
      return describeError(cause);
    }
    if (error instanceof NoSuchFileException) {
      return "no such file or directory: " + error.getMessage();
    }
    if (error instanceof AccessDeniedException) {
      return "permission denied: " + error.getMessage();
    }
    if (error instanceof NotDirectoryException) {
      return "not a directory: " + error.getMessage();
    }
    return Objects.requireNonNullElse(error.getMessage(), error.toString());
  }
}
