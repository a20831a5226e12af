package ember.cli.cluster;

import ember.cli.ConsoleProgress;
import ember.cli.EmberJvm;
import ember.cli.ShutdownSignal;
import ember.cli.server.ServerDataOption;
import ember.core.network.NetworkKeys;
import ember.core.network.ProfileBuilder;
import ember.disk.LocalDisk;
import ember.link.HostPort;
import ember.server.ServerDirectory;
import ember.server.StoreMigration;
import ember.server.cluster.GarageCluster;
import ember.server.cluster.ServerProcess;
import ember.server.process.ChildProcess;
import ember.server.store.S3Settings;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "start",
    description = {
      "Runs three Garage nodes and two servers on loopback until it is stopped.",
      "It creates a network if the directory has none, and moves a local store into Garage. One"
          + " machine shows failover, but does not survive the loss of its disk."
    },
    footer = {"%nExample:", "  ember cluster start --data server"})
final class ClusterStartCommand implements Callable<Integer> {
  private static final int SERVER_COUNT = 2;

  @Spec private CommandSpec spec;
  @Mixin private ServerDataOption data;

  @Option(
      names = "--port",
      defaultValue = "7400",
      description = "The first of 8 ports: 2 servers, then Garage (default: ${DEFAULT-VALUE}).")
  private int firstPort;

  @Mixin private GarageOption garageOption;

  @Override
  public Integer call() throws IOException {
    Path path = data.getPath();
    PrintWriter out = spec.commandLine().getOut();
    if (!ServerDirectory.holdsNetwork(path)) {
      List<String> addresses = List.of(getAddress(0).toString(), getAddress(1).toString());
      NetworkKeys keys =
          NetworkKeys.generate(
              new ProfileBuilder().setServerAddresses(addresses), new SecureRandom());
      ServerDirectory.initializeNetwork(new LocalDisk(), path, keys);
      out.println("Created a network in " + path);
    }
    try (ShutdownSignal shutdown = new ShutdownSignal();
        Closeable lock = new LocalDisk().tryLockFile(path.resolve("cluster.lock"));
        GarageCluster garage =
            new GarageCluster(
                garageOption.program, path.resolve("garage"), firstPort + SERVER_COUNT)) {
      if (lock == null) {
        throw new IOException("a cluster is already running in " + path);
      }
      S3Settings settings = garage.startCluster();
      for (int index = 0; index < GarageCluster.REPLICA_COUNT; index++) {
        printProcess("Garage", settings.endpoints().get(index), garage.getNode(index));
      }
      try (ConsoleProgress progress = new ConsoleProgress("Copying objects")) {
        StoreMigration.moveToBucket(path, settings, progress);
      }
      try (ServerProcess first = startServer(0);
          ServerProcess second = startServer(1)) {
        out.println("Listening on " + first.address() + " and " + second.address());
        shutdown.awaitSignal();
      }
    }
    return 0;
  }

  private HostPort getAddress(int serverIndex) {
    return new HostPort(HostPort.LOOPBACK_HOST, firstPort + serverIndex);
  }

  private ServerProcess startServer(int index) throws IOException {
    Path logFile = data.getPath().resolve("server" + index + ".log");
    ServerProcess server =
        ServerProcess.start(EmberJvm.buildCommand(), data.getPath(), getAddress(index), logFile);
    printProcess("Server", server.address(), server.child());
    return server;
  }

  private void printProcess(String kind, Object address, ChildProcess child) {
    spec.commandLine()
        .getOut()
        .printf(
            "%s %s, pid %d, log %s%n", kind, address, child.getHandle().pid(), child.getLogFile());
  }
}
