package ember.cli.phone;

import ember.phone.MeetingResult;
import picocli.CommandLine.Option;

/** A command that connects to a phone or a server and runs meetings with it. */
abstract class TransferCommand extends OpenPhoneCommand {
  @Option(names = "--json", description = "Prints one JSON object for each connection.")
  private boolean isJson;

  @Override
  final Lifetime getLifetime() {
    return Lifetime.TRANSFER;
  }

  final void printResult(MeetingResult result) {
    getOut().println(isJson ? MeetingText.formatJson(result) : MeetingText.formatResult(result));
  }
}
