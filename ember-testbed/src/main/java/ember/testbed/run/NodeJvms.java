package ember.testbed.run;

import static java.util.Objects.requireNonNull;

import ember.simulator.scenario.Scenario;
import ember.testbed.control.NodeLauncher;
import ember.testbed.control.RunDirectory;
import ember.testbed.node.NodeMain;
import ember.testbed.process.NodeProcess;
import ember.testbed.process.ProcessLauncher;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Chooses the JVM options of each node. journal/testbed.md has what each of them gains. */
final class NodeJvms implements NodeLauncher {
  static final List<String> SMALL_HEAP_OPTIONS = List.of("-Xms4m", "-Xmx48m", "-Xmn2m");

  private static final String DIRECTIVES_NAME = "compiler-directives.json";

  private static final List<String> COMMON_OPTIONS =
      List.of(
          "-XX:+UseSerialGC",
          "-XX:-UsePerfData",
          "-XX:+DisableAttachMechanism",
          "-XX:+ExitOnOutOfMemoryError",
          // Standard output carries the replies.
          "-XX:+DisplayVMOutputToStderr",
          "-Xlog:disable",
          "-Xlog:all=warning:stderr");

  private static final List<String> PHONE_OPTIONS =
      List.of(
          "-Xss256k",
          "-XX:CICompilerCount=2",
          // A full collection compacts everything, and leaves a fifth of the heap free instead of
          // two.
          "-XX:MarkSweepDeadRatio=0",
          "-XX:MinHeapFreeRatio=20",
          "-XX:+UnlockDiagnosticVMOptions",
          // A relocated class-data archive is a private copy.
          "-XX:ArchiveRelocationMode=0",
          // The directives leave the optimizing compiler nothing that a profile would help with.
          "-XX:-C1ProfileCalls",
          "-XX:-C1ProfileVirtualCalls",
          "-XX:-C1ProfileInlinedCalls",
          "-XX:-C1ProfileBranches",
          "-XX:-C1ProfileCheckcasts",
          "-XX:TypeProfileLevel=0",
          // These run once for each chunk, too rarely for the default threshold.
          "-XX:CompileCommand=quiet",
          "-XX:CompileCommand=CompileThresholdScaling,com.sun.crypto.provider.CounterMode::crypt,0.02",
          "-XX:CompileCommand=CompileThresholdScaling,com.sun.crypto.provider.GHASH::update,0.02");

  private final ProcessLauncher processes;
  private final Scenario scenario;
  private final RunDirectory directory;
  private final String classPath;
  private final IntFunction<List<String>> phoneOptions;

  /** {@code phoneOptions} returns further options for a phone index. */
  NodeJvms(
      ProcessLauncher processes,
      Scenario scenario,
      RunDirectory directory,
      String classPath,
      IntFunction<List<String>> phoneOptions)
      throws IOException {
    this.processes = processes;
    this.scenario = scenario;
    this.directory = directory;
    this.classPath = classPath;
    this.phoneOptions = phoneOptions;
    try (InputStream input = requireNonNull(NodeJvms.class.getResourceAsStream(DIRECTIVES_NAME))) {
      Files.copy(input, getDirectivesFile(), StandardCopyOption.REPLACE_EXISTING);
    }
  }

  @Override
  public NodeProcess launchNode(int node) throws IOException {
    List<String> arguments = new ArrayList<>(COMMON_OPTIONS);
    if (node == Scenario.SERVER) {
      arguments.addAll(List.of("-Xms64m", "-Xmx2g"));
    } else {
      arguments.addAll(SMALL_HEAP_OPTIONS);
      arguments.addAll(PHONE_OPTIONS);
      arguments.add("-XX:CompilerDirectivesFile=" + getDirectivesFile());
      arguments.addAll(phoneOptions.apply(node));
    }
    arguments.addAll(List.of("-cp", classPath, NodeMain.class.getName()));
    String logName = node == Scenario.SERVER ? "server.log" : "phone-" + node + ".log";
    return processes.startProcess(
        scenario.getNodeName(node), arguments, directory.getLogs().resolve(logName));
  }

  private Path getDirectivesFile() {
    return directory.getWork().resolve(DIRECTIVES_NAME);
  }
}
