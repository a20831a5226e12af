package ember.cli.phone;

import ember.link.Connection;
import ember.link.HostPort;
import ember.link.LinkTimeouts;
import ember.link.Tcp;
import ember.phone.MeetingResult;
import ember.phone.Phone;
import ember.phone.PhoneStatus;
import ember.phone.ServerFailover;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "upload",
    description = {
      "Gives the server every held report and takes its receipts.",
      "If the link is lost it resumes at the next address, for as long as it makes progress."
    },
    footer = {"%nExample:", "  ember phone upload --data phone --server 127.0.0.1:7400"})
final class UploadCommand extends TransferCommand {
  @Option(
      names = "--server",
      paramLabel = "HOST:PORT",
      description = "A server's address; repeat it for several (default: the network profile's).")
  private List<String> servers = new ArrayList<>();

  @Override
  int runOnPhone(Phone phone) throws IOException {
    List<HostPort> addresses = new ArrayList<>();
    for (String server : servers.isEmpty() ? phone.getProfile().getServerAddresses() : servers) {
      addresses.add(HostPort.parse(server));
    }
    if (addresses.isEmpty()) {
      throw new IOException("the network profile names no server; give --server HOST:PORT");
    }
    if (!ServerFailover.runUpload(
        addresses, (address, timeouts) -> uploadTo(phone, address, timeouts))) {
      throw new IOException("the upload is unfinished; nothing is lost, so run it again");
    }
    printRemainder(phone.getStatus());
    return 0;
  }

  private @Nullable MeetingResult uploadTo(Phone phone, HostPort address, LinkTimeouts timeouts)
      throws InterruptedIOException {
    MeetingResult result;
    try (TransferProgress progress = new TransferProgress(getErr())) {
      Connection connection =
          registerResource(Tcp.connectToServer(address, (int) timeouts.idleMillis()));
      result = phone.upload(progress.trackConnection(connection), timeouts);
    } catch (IOException e) {
      checkNotCancelled();
      getErr().println("ember: " + e.getMessage());
      return null;
    }
    printResult(result);
    return result;
  }

  private void printRemainder(PhoneStatus status) {
    long heldCount =
        status.relayedReportCount()
            + status.ownReports().stream()
                .filter(report -> report.progress() != PhoneStatus.Progress.SAVED)
                .count();
    if (heldCount > 0) {
      getErr()
          .println(heldCount + " reports have no receipt yet. They are kept; upload again later.");
    }
  }
}
