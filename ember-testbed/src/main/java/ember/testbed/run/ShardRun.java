package ember.testbed.run;

import ember.core.network.NetworkProfile;
import ember.phone.storage.PhoneDirectory;
import ember.simulator.scenario.Scenario;
import ember.testbed.control.LocalNodes;
import ember.testbed.control.NodeLauncher;
import ember.testbed.control.Originals;
import ember.testbed.control.RandomOriginals;
import ember.testbed.control.RunContext;
import ember.testbed.control.RunDirectory;
import ember.testbed.history.EventRecord;
import ember.testbed.history.HistoryFile;
import ember.testbed.node.PhoneSettings;
import ember.testbed.shard.Coordinator;
import ember.testbed.shard.Invitations;
import ember.testbed.shard.MeetingRelay;
import ember.testbed.shard.ShardClient;
import ember.testbed.shard.ShardListener;
import ember.testbed.shard.ShardPlan;
import ember.testbed.timeline.Event;
import ember.testbed.timeline.EventScheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Starts this shard's nodes, runs their events and records the history. */
final class ShardRun {
  private final Scenario scenario;
  private final List<Event> timeline;
  private final TestbedOptions options;
  private final ShardPlan plan;
  private final RunDirectory directory;
  private final NodeLauncher launcher;
  private final RunListener listener;
  private final long runDigest;
  private final ShardClient client;
  private final Coordinator coordinator;
  private final BitSet recordedEvents = new BitSet();

  /**
   * What a run leaves for the checkers.
   *
   * @param historyFiles those of all shards, on the first shard
   * @param serverDirectory the server's directory after healing; null except on the first shard
   */
  record Recording(
      NetworkProfile profile, List<Path> historyFiles, @Nullable Path serverDirectory) {}

  ShardRun(
      Scenario scenario,
      List<Event> timeline,
      TestbedOptions options,
      RunDirectory directory,
      NodeLauncher launcher,
      RunListener listener) {
    this.scenario = scenario;
    this.timeline = timeline;
    this.options = options;
    this.directory = directory;
    this.launcher = launcher;
    this.listener = listener;
    plan = options.shard;
    runDigest = RunDigest.computeDigest(scenario, timeline, options);
    client = new ShardClient(plan, runDigest, listener::showNotice);
    coordinator = new Coordinator(plan.hosts().size(), directory.getWork());
  }

  @SuppressWarnings("try") // The listener only has to be open.
  Recording recordRun() throws IOException {
    Provisioning provisioning =
        new Provisioning(scenario, options, directory, runDigest, client, coordinator, listener);
    Invitations invitations = provisioning.prepareNetwork();
    NetworkProfile profile = PhoneDirectory.parseProfile(invitations.getEncodedProfile());
    Path historyFile = directory.getHistoryFile();
    try (HistoryFile history = HistoryFile.open(historyFile, plan.isSplit())) {
      RunContext context =
          new RunContext(
              scenario,
              profile,
              invitations.getStartEpochMillis(),
              directory,
              launcher,
              history,
              options.createStoreRetry(listener),
              options.externalServerDirectory);
      PhoneSettings settings =
          PhoneSettings.newBuilder()
              .setPolicy(options.policy)
              .setHasPreviews(options.hasPreviews)
              .build();
      LocalNodes nodes = new LocalNodes(context, node -> plan.isLocal(scenario, node), settings);
      HistoryFile.readRecords(historyFile, record -> replayRecord(nodes, record));
      MeetingRelay relay = new MeetingRelay(recordedEvents);
      try (ShardListener unused =
          plan.isSplit()
              ? ShardListener.startListener(plan, runDigest, relay, coordinator)
              : null) {
        if (!options.resumes) {
          provisioning.enrollPhones(nodes, invitations);
        }
        Originals originals =
            Objects.requireNonNullElse(
                options.originals,
                new RandomOriginals(scenario, directory, options.keepsOriginals));
        runEvents(
            nodes, new EventDriver(context, options, nodes, originals, client, relay, listener));
        if (plan.isFirst()) {
          return new Recording(
              profile, coordinator.gatherHistories(historyFile), nodes.getServer().getDirectory());
        }
        client.sendHistory(historyFile);
        return new Recording(profile, List.of(historyFile), null);
      }
    }
  }

  private void replayRecord(LocalNodes nodes, EventRecord record) throws IOException {
    recordedEvents.set(record.getEventIndex());
    nodes.getNode(record.getNodeIndex()).replayRecord(timeline.get(record.getEventIndex()), record);
  }

  private void runEvents(LocalNodes nodes, EventDriver driver) throws IOException {
    listener.startPhase(
        "Running",
        timeline.stream()
            .filter(event -> event.listNodes().stream().anyMatch(nodes::isLocal))
            .count());
    EventScheduler.Action action =
        eventIndex -> {
          if (!recordedEvents.get(eventIndex)) {
            driver.runEvent(eventIndex, timeline.get(eventIndex));
          }
          listener.finishStep();
        };
    new EventScheduler(timeline, nodes::isLocal, options.jobCount, action).runEvents();
  }
}
