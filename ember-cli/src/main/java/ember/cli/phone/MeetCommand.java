package ember.cli.phone;

import ember.link.Connection;
import ember.link.EndReason;
import ember.link.HostPort;
import ember.link.Tcp;
import ember.phone.MeetingResult;
import ember.phone.MeetingSide;
import ember.phone.Phone;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "meet",
    description = {
      "Exchanges receipts and reports with a running phone.",
      "Exits with 1 if the meeting was cut short; its progress is kept."
    },
    footer = {"%nExample:", "  ember phone meet --data phone 127.0.0.1:7401"})
final class MeetCommand extends TransferCommand {
  @Parameters(paramLabel = "HOST:PORT", description = "The address that the peer listens on.")
  private String peer;

  @Override
  int runOnPhone(Phone phone) throws IOException {
    MeetingResult result;
    try (TransferProgress progress = new TransferProgress(getErr())) {
      Connection connection = registerResource(Tcp.connectToPhone(HostPort.parse(peer)));
      result = phone.meet(progress.trackConnection(connection), MeetingSide.INITIATOR);
    }
    printResult(result);
    return result.outcome().reason() == EndReason.FINISHED ? 0 : 1;
  }
}
