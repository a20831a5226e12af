package ember.cli.invitation;

import static org.assertj.core.api.Assertions.assertThat;

import ember.cli.InProcessCommands;
import ember.core.network.NetworkKeys;
import ember.core.network.ProfileBuilder;
import ember.disk.LocalDisk;
import ember.server.ServerDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class InvitationCommandTest {
  private final NetworkKeys keys = NetworkKeys.generate(new ProfileBuilder(), new SecureRandom());
  private Path directory;

  @BeforeEach
  void createNetwork(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    ServerDirectory.initializeNetwork(new LocalDisk(), directory.resolve("server"), keys);
  }

  /** Returns the standard output and error of {@code ember invitation}. */
  private String runCommand(int expectedExitCode, String subcommand, String... options) {
    List<String> arguments =
        new ArrayList<>(List.of("invitation", subcommand, "--data=" + directory.resolve("server")));
    arguments.addAll(List.of(options));
    return InProcessCommands.runCommand(expectedExitCode, arguments);
  }

  private String writeRoster(String content) throws IOException {
    return "--from=" + Files.writeString(directory.resolve("roster.csv"), content);
  }

  @Test
  void readsRosterAsSpreadsheetSavesIt() throws IOException {
    String table =
        """
        \ufeffVolunteers;;
        ;;
        Quota;Name;ROLE
        1,5 GB;\u0645\u0631\u064a\u0645;Courier
        ;;
        ;=1+1;reporter
        50.000.000;"a;b";reporter
        """;
    String roster = writeRoster(table.replace("\n", "\r\n"));

    List<String> lines = runCommand(0, "create", roster, "--quota=10MB").lines().skip(1).toList();

    assertThat(lines)
        .map(line -> line.replaceAll("^\\p{XDigit}{16},|,[-a-z2-7]{62}$", ""))
        .containsExactly(
            "\u0645\u0631\u064a\u0645,courier,1500000000",
            "'=1+1,reporter,10000000",
            "a;b,reporter,50000000");
  }

  @Test
  void formulaAfterASemicolonIsEscaped() throws IOException {
    String roster = writeRoster("name,role,quota\na;=1+1,reporter,10MB\n");

    assertThat(runCommand(0, "create", roster)).contains(",a;'=1+1,");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "b,driver,1MB|driver",
        "b,courier,250|unit",
        "b,courier,1.500 GB|two readings",
        "b,courier,lots|lots",
        "b,courier,-5000000|negative",
        ",courier,1MB|name",
        "Total,,5000000|totals row",
        "Updated in May|note"
      })
  void namesLineOfBadRowAndCreatesNothing(String row, String cause) throws IOException {
    String roster = writeRoster("name,role,quota\na,reporter,1MB\n" + row + "\n");

    assertThat(runCommand(1, "create", roster)).contains("line 3", cause);

    assertThat(runCommand(0, "list", "--json").strip()).isEqualTo("[]");
  }

  @Test
  void namesDirectoryGivenAsRoster() {
    assertThat(runCommand(1, "create", "--from=" + directory))
        .contains(directory + " is a directory");
  }

  @Test
  void neverOverwritesFileOfCodes() throws IOException {
    Path codes = directory.resolve("codes.csv");
    runCommand(0, "create", "--out=" + codes);
    String firstCode = Files.readString(codes);

    assertThat(runCommand(1, "create", "--out=" + codes)).contains("exists");

    assertThat(codes).hasContent(firstCode);
  }

  @Test
  void revokesByNameOrCodeOnlyWhenUnambiguous() {
    runCommand(0, "create", "--name=twin");
    String code = runCommand(0, "create", "--name=twin").strip();
    runCommand(0, "create", "--name=single");

    assertThat(runCommand(1, "revoke", "single", "twin")).contains("several invitations");
    assertThat(runCommand(1, "revoke", "single", "nobody")).contains("no invitation");
    assertThat(runCommand(0, "list", "--state=revoked")).hasLineCount(1);
    runCommand(0, "revoke", "single", code);

    assertThat(runCommand(0, "list", "--state=revoked")).hasLineCount(3).contains("single", "twin");
    assertThat(runCommand(0, "list", "--state=open")).hasLineCount(2).contains("twin");
  }
}
