package ember.cli.testbed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** Runs the packaged command as a user does, and ends what is still running when it closes. */
public final class EmberProcesses implements AutoCloseable {
  private static final String LISTENING_PREFIX = "Listening on ";
  private static final String JAVA =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();
  private static final String JAR = System.getProperty("ember.jar");
  private static final Path CLASS_ARCHIVE = createClassArchive();

  /** Their RSA key generation and signing are four times slower without the C2 compiler. */
  private static final Set<String> RSA_COMMANDS = Set.of("network", "server");

  private final List<Process> processes = new ArrayList<>();

  /** Returns a class-data-sharing archive, which the launcher also uses to shorten each start. */
  private static Path createClassArchive() {
    Path archive = Path.of(JAR).resolveSibling("test-classes.jsa");
    try {
      Files.deleteIfExists(archive);
      new ProcessBuilder(JAVA, "-XX:ArchiveClassesAtExit=" + archive, "-jar", JAR, "--help")
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .redirectErrorStream(true)
          .start()
          .onExit()
          .join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return archive;
  }

  public ProcessBuilder buildCommand(Object... arguments) {
    List<String> command = new ArrayList<>();
    command.addAll(List.of(JAVA, "-XX:+UseSerialGC", "-XX:SharedArchiveFile=" + CLASS_ARCHIVE));
    if (arguments.length > 0 && !RSA_COMMANDS.contains(arguments[0].toString())) {
      command.add("-XX:TieredStopAtLevel=1");
    }
    command.addAll(List.of("-jar", JAR));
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
