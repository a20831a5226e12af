package ember.cli.phone;

import ember.link.HostPort;
import ember.link.LinkWarmUp;
import ember.link.TcpListener;
import ember.phone.MeetingListener;
import ember.phone.MeetingResult;
import ember.phone.Phone;
import ember.phone.discovery.Discovery;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "start",
    description = "Meets every phone that connects, until stopped. Other commands keep working.",
    footer = {
      "%nExamples:",
      "  ember phone start --data phone --listen 127.0.0.1:7401",
      "  ember phone start --data phone --discover"
    })
final class StartCommand extends OpenPhoneCommand {
  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description =
          "The address to listen on; port 0 picks a free one (default: 127.0.0.1:7401, or 0.0.0.0:0"
              + " with --discover).")
  private @Nullable String listen;

  @Option(
      names = "--discover",
      description =
          "Finds phones of this network on the local link by UDP broadcast, and meets them"
              + " unattended. Everyone on the link can see the broadcasts.")
  private boolean isDiscovering;

  @Option(
      names = "--discovery-port",
      paramLabel = "PORT",
      description =
          "The UDP port of --discover, the same on all phones (default: ${DEFAULT-VALUE}).")
  private int discoveryPort = Discovery.DEFAULT_PORT;

  @Option(
      names = "--verbose",
      description = "Prints a line for each meeting. A saved log of them is a meeting history.")
  private boolean isVerbose;

  @Override
  Lifetime getLifetime() {
    return Lifetime.UNTIL_STOPPED;
  }

  @Override
  int runOnPhone(Phone phone) throws IOException {
    if (getHostCommand() != null) {
      throw new IOException("the phone in " + directory.path + " is already running");
    }
    LinkWarmUp.initializeLibraries();
    String defaultAddress = isDiscovering ? "0.0.0.0:0" : "127.0.0.1:7401";
    HostPort address = HostPort.parse(listen != null ? listen : defaultAddress);
    try (TcpListener listener = registerResource(TcpListener.bindForPhone(address));
        Discovery discovery =
            isDiscovering
                ? Discovery.start(phone, listener.getAddress(), discoveryPort, this::printResult)
                : null) {
      getOut().println("Listening on " + listener.getAddress());
      MeetingListener.serveMeetings(phone, listener, this::printResult);
    }
    return 0;
  }

  private void printResult(MeetingResult result) {
    if (isVerbose) {
      getOut().println(MeetingText.formatResult(result));
    }
  }
}
