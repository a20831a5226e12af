package ember.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;

/** Runs the {@code ember} command in the test's process. */
public final class InProcessCommands {
  private InProcessCommands() {}

  /** Returns the standard output and error, and asserts the exit code. */
  public static String runCommand(int expectedExitCode, List<String> arguments) {
    StringWriter output = new StringWriter();
    int exitCode =
        EmberCommand.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(output, true))
            .execute(arguments.toArray(String[]::new));
    assertThat(exitCode).as("%s%n%s", arguments, output).isEqualTo(expectedExitCode);
    return output.toString();
  }
}
