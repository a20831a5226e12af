package ember.cli.testbed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ember.disk.Disk;
import ember.phone.storage.PhoneDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A reporter with a passphrase, a card and a wipe, through the commands that people type. */
final class PhoneCommandsIT {
  @AutoClose private final EmberProcesses ember = new EmberProcesses();
  @TempDir private Path directory;

  /** The timeout ends a command that waits for a phone that never serves it. */
  @Test
  @Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void capturesConcurrentlyUsesACardAndWipesAPhoneThatStartedOnAFullDisk() throws IOException {
    Path serverData = directory.resolve("server");
    ember.runCommand("network", "init", "--data", serverData);
    String server =
        ember.startListener("server", "start", "--data", serverData, "--listen", "127.0.0.1:0");
    String code = ember.runCommand("invitation", "create", "--data", serverData, "--quota=5MB");
    Files.writeString(directory.resolve("passphrase"), "\uFEFFtwo words\r\n");
    assertThat(runPhone(0, "enroll", "--server", server, "--invitation", code)).contains("relay");

    Files.createDirectories(directory.resolve("photos/day 1"));
    for (String name : List.of("a.jpg", "day 1/b.jpg", ".thumbnail")) {
      Files.writeString(directory.resolve("photos").resolve(name), name);
    }
    List<Process> captures = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      captures.add(startPhone("capture", "photos"));
    }
    String output = readOutput(captures.get(0), 0) + readOutput(captures.get(1), 0);
    assertThat(output.lines().filter(line -> line.startsWith("Captured"))).hasSize(2);
    assertThat(output.lines().filter(line -> line.startsWith("Already captured"))).hasSize(2);

    // The first write of the control file fails as on a full disk, and that removes the link.
    Files.createSymbolicLink(
        directory.resolve("phone").resolve(PhoneDirectory.CONTROL + Disk.TEMPORARY_SUFFIX),
        Path.of("/dev/full"));
    Process running = startPhone("start", "--listen", "127.0.0.1:0");
    assertThat(running.inputReader(UTF_8).readLine()).contains("No space left on device");
    assertThat(running.inputReader(UTF_8).readLine()).startsWith("Listening on");
    Files.createFile(directory.resolve("empty"));
    assertThat(runPhone(1, "capture", "empty", "absent")).contains("is empty", "no such file");
    Files.createDirectory(directory.resolve("card"));
    assertThat(runPhone(0, "export", "card")).contains("Reports moved: 2.");
    assertThat(
            ember.runCommand("server", "import", "--data", serverData, directory.resolve("card")))
        .contains("Reports moved: 2.");
    runPhone(0, "import", "card");
    assertThat(runPhone(0, "status"))
        .contains("saved (proven", "Refused 1: your file was empty")
        .doesNotContain("only on this phone");

    Files.writeString(directory.resolve("passphrase"), "a guess");
    assertThat(runPhone(1, "status")).contains("passphrase or storage key", "is wrong");
    assertThat(runPhone(1, "wipe")).contains("nothing was wiped");
    assertThat(runPhone(0, "wipe", "--yes")).contains("Wiped.");
    assertThat(running.onExit().join().exitValue()).isZero();
    assertThat(directory.resolve("phone")).isEmptyDirectory();
  }

  /** Uses relative paths, which a running phone must resolve as the command's process would. */
  private Process startPhone(String command, String... arguments) throws IOException {
    Stream<String> prefix =
        Stream.of("phone", command, "--data", "phone", "--passphrase-file", "passphrase");
    Process process =
        ember.startProcess(
            ember
                .buildCommand(Stream.concat(prefix, Stream.of(arguments)).toArray())
                .directory(directory.toFile())
                .redirectErrorStream(true));
    process.getOutputStream().close();
    return process;
  }

  private String runPhone(int expectedExitCode, String command, String... arguments)
      throws IOException {
    return readOutput(startPhone(command, arguments), expectedExitCode);
  }

  private static String readOutput(Process process, int expectedExitCode) throws IOException {
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.onExit().join().exitValue()).as(output).isEqualTo(expectedExitCode);
    return output;
  }
}
