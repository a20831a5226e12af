package ember.testbed.control;

import static ember.simulator.scenario.Scenario.SERVER;

import ember.link.HostPort;
import ember.testbed.history.EventRecord;
import ember.testbed.history.ReceiptRecord;
import ember.testbed.node.ServerSettings;
import ember.testbed.node.StartCommand;
import ember.testbed.radio.Observation;
import ember.testbed.radio.ObservedBatch;
import ember.testbed.timeline.Event;
import ember.testbed.timeline.Event.MeetingEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Controls the server, and looks into its store whenever it issues a receipt. */
public final class ServerController extends NodeController {
  private final Set<ObservedBatch> recordedBatches = ConcurrentHashMap.newKeySet();
  private Path directory;
  private ReceiptAuditor auditor;

  ServerController(RunContext context) throws IOException {
    super(SERVER, context);
    directory =
        Objects.requireNonNullElse(
            context.externalServerDirectory(), context.directory().getServerDirectory());
    auditor = new ReceiptAuditor(context, directory);
  }

  /** Starts the server's first process, and returns the address at which phones enroll. */
  public String startEnrollment(HostPort address) throws IOException {
    ServerSettings.Builder settings =
        ServerSettings.newBuilder().setListenAddress(address.toString());
    return startProcess(buildStartCommand().setServer(settings), 0).getEnrollmentAddress();
  }

  /** Returns the directory that the latest process ran on. */
  public Path getDirectory() {
    return directory;
  }

  @Override
  StartCommand.Builder buildStartCommand() {
    return StartCommand.newBuilder()
        .setDirectory(directory.toString())
        .setServer(ServerSettings.getDefaultInstance());
  }

  @Override
  void observeStep(int eventIndex, long timeMicros, Observation observation) throws IOException {
    recordBatches(eventIndex, timeMicros, observation.getIssuedBatchesList());
  }

  /** Records the batches that external servers have stored by the end of {@code visit}. */
  public void recordStoredBatches(int eventIndex, MeetingEvent visit) throws IOException {
    recordBatches(eventIndex, visit.endMicros(), auditor.listNewBatches());
  }

  private void recordBatches(int eventIndex, long timeMicros, List<ObservedBatch> batches)
      throws IOException {
    for (ObservedBatch batch : batches) {
      if (recordedBatches.add(batch)) {
        ReceiptRecord receipt = auditor.auditBatch(batch, timeMicros);
        context
            .history()
            .appendRecord(createRecord(eventIndex, timeMicros).addReceipts(receipt).build());
      }
    }
  }

  /** Healing runs on a copy, so that the result keeps the store as the scenario left it. */
  @Override
  void prepareHealing(boolean isReplay) throws IOException {
    if (context.hasExternalServers()) {
      return;
    }
    Path original = context.directory().getServerDirectory();
    directory = context.directory().getHealingServerDirectory();
    if (!isReplay) {
      DirectoryTrees.copyTree(
          original, directory, file -> file.startsWith(original.resolve("store")));
    }
    auditor = new ReceiptAuditor(context, directory);
  }

  @Override
  public void replayRecord(Event event, EventRecord record) throws IOException {
    super.replayRecord(event, record);
    record.getReceiptsList().forEach(receipt -> recordedBatches.add(receipt.getBatch()));
  }
}
