package ember.testbed.process;

import ember.server.process.JavaCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Starts JVMs, and kills them when it closes or the runner exits. */
public final class ProcessLauncher implements AutoCloseable {
  private final Set<Process> processes = ConcurrentHashMap.newKeySet();
  private final Thread shutdownHook = new Thread(this::killProcesses, "testbed-shutdown");
  private volatile boolean isClosed;

  public ProcessLauncher() {
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Starts a JVM, appending its standard error to {@code logFile}. */
  public NodeProcess startProcess(String nodeName, List<String> javaArguments, Path logFile)
      throws IOException {
    List<String> command = JavaCommand.buildCommand(javaArguments);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    // glibc otherwise gives each thread an arena of its own, and keeps what the compiler frees.
    builder.environment().put("MALLOC_ARENA_MAX", "1");
    // Just below the compiler's 32 KiB blocks, so that freeing one returns it to the system.
    builder.environment().put("MALLOC_MMAP_THRESHOLD_", "30000");
    Process process = builder.start();
    processes.add(process);
    if (isClosed) {
      process.destroyForcibly();
      throw new IOException("the run was stopped");
    }
    var unused = process.onExit().thenAccept(processes::remove);
    return new NodeProcess(nodeName, process, logFile, () -> isClosed);
  }

  @Override
  public void close() {
    killProcesses();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException e) {
      // The JVM is already shutting down, and the hook has nothing left to do.
    }
  }

  private void killProcesses() {
    isClosed = true;
    List<Process> running = List.copyOf(processes);
    running.forEach(Process::destroyForcibly);
    running.forEach(process -> process.onExit().join());
  }
}
