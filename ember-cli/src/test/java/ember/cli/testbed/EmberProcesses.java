package ember.cli.testbed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Runs the packaged command as a user does, and ends what is still running when it closes. */
public final class EmberProcesses implements AutoCloseable {
  private static final String LISTENING_PREFIX = "Listening on ";

  private final List<Process> processes = new ArrayList<>();

  public ProcessBuilder buildCommand(Object... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-XX:+UseSerialGC", "-jar", System.getProperty("ember.jar")));
    Arrays.stream(arguments).map(Object::toString).forEach(command::add);
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
  }

  public Process startProcess(ProcessBuilder builder) throws IOException {
    Process process = builder.start();
    processes.add(process);
    return process;
  }

  /** Returns the standard output of a command that must succeed. */
  public String runCommand(Object... arguments) throws IOException {
    Process process = startProcess(buildCommand(arguments));
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.onExit().join().exitValue())
        .as("%s%n%s", List.of(arguments), output)
        .isZero();
    return output.strip();
  }

  /** Starts a command that listens, and returns its address. */
  String startListener(Object... arguments) throws IOException {
    return startProcess(buildCommand(arguments))
        .inputReader(UTF_8)
        .lines()
        .filter(line -> line.startsWith(LISTENING_PREFIX))
        .map(line -> line.substring(LISTENING_PREFIX.length()).split(" ", 2)[0])
        .findFirst()
        .orElseThrow();
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }
}
