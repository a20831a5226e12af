package ember.testbed.run;

import static ember.simulator.scenario.Scenario.SERVER;

import ember.simulator.scenario.Micros;
import ember.testbed.control.LocalNodes;
import ember.testbed.control.Originals;
import ember.testbed.control.RunContext;
import ember.testbed.history.EventRecord;
import ember.testbed.radio.LinkRole;
import ember.testbed.radio.LinkShaper;
import ember.testbed.radio.LinkShaper.Traffic;
import ember.testbed.radio.MessageStream;
import ember.testbed.radio.Participant;
import ember.testbed.radio.Window;
import ember.testbed.shard.MeetingRelay;
import ember.testbed.shard.ShardClient;
import ember.testbed.timeline.Event;
import ember.testbed.timeline.Event.CaptureEvent;
import ember.testbed.timeline.Event.FaultEvent;
import ember.testbed.timeline.Event.FinishEvent;
import ember.testbed.timeline.Event.MeetingEvent;
import java.io.IOException;
import java.util.Locale;

/** Carries out events. The initiator's shard shapes a meeting, and the responder's relays it. */
record EventDriver(
    RunContext context,
    TestbedOptions options,
    LocalNodes nodes,
    Originals originals,
    ShardClient shardClient,
    MeetingRelay relay,
    RunListener listener) {

  void runEvent(int eventIndex, Event event) throws IOException {
    if (event instanceof CaptureEvent capture) {
      nodes.getPhone(capture.node()).captureOriginal(eventIndex, capture, originals);
    } else if (event instanceof FaultEvent fault) {
      nodes.getNode(fault.node()).applyFault(eventIndex, fault);
    } else if (event instanceof FinishEvent finish) {
      nodes.getNode(finish.node()).finishScenario(eventIndex, finish);
    } else if (event instanceof MeetingEvent meeting) {
      if (meeting.responder() == SERVER && context.hasExternalServers()) {
        runExternalVisit(eventIndex, meeting);
      } else if (nodes.isLocal(meeting.initiator())) {
        shapeMeeting(eventIndex, meeting);
      } else {
        relayMeeting(eventIndex, meeting);
      }
    }
  }

  /**
   * The first shard carries none of the bytes. It only keeps the visits in scenario order, and
   * looks into the store after each. A visit that a crash interrupted is repeated out of order.
   */
  private void runExternalVisit(int eventIndex, MeetingEvent visit) throws IOException {
    if (!nodes.isLocal(SERVER)) {
      Participant firstShard = shardClient.requestMeeting(0, eventIndex);
      nodes.getPhone(visit.initiator()).visitExternalServers(eventIndex, visit);
      if (firstShard != null) {
        firstShard.closeWindow(Traffic.NONE);
      }
      return;
    }
    if (nodes.isLocal(visit.initiator())) {
      announceVisit(visit);
      nodes.getPhone(visit.initiator()).visitExternalServers(eventIndex, visit);
    } else {
      MessageStream courierShard = relay.waitForShaper(eventIndex);
      announceVisit(visit);
      recordStart(eventIndex, SERVER, visit);
      MeetingRelay.waitForWindowEnd(courierShard);
    }
    nodes.getServer().recordStoredBatches(eventIndex, visit);
  }

  /** Lets an operator time the faults of the server machines. */
  private void announceVisit(MeetingEvent visit) {
    if (!visit.isHealing()) {
      listener.showNotice(
          String.format(
              Locale.ROOT,
              "%s visits the servers at %.1f h",
              context.scenario().getNodeName(visit.initiator()),
              (double) visit.timeMicros() / Micros.HOUR));
    }
  }

  private void shapeMeeting(int eventIndex, MeetingEvent meeting) throws IOException {
    Participant responder;
    if (nodes.isLocal(meeting.responder())) {
      responder = nodes.getNode(meeting.responder()).openLink(eventIndex, meeting);
    } else {
      int shardIndex = options.shard.findShard(context.scenario(), meeting.responder());
      responder = shardClient.requestMeeting(shardIndex, eventIndex);
      recordStart(eventIndex, meeting.initiator(), meeting);
      if (responder == null) {
        return;
      }
    }
    Participant initiator = nodes.getNode(meeting.initiator()).openLink(eventIndex, meeting);
    Window window =
        new Window(
            Micros.toSeconds(meeting.timeMicros()),
            Micros.toSeconds(meeting.endMicros()),
            (double) meeting.bytesPerSecond(),
            Micros.toSeconds(context.scenario().roundTripMicros()));
    LinkRole role =
        meeting.responder() == SERVER
            ? LinkRole.LINK_ROLE_SERVER_INITIATOR
            : LinkRole.LINK_ROLE_PHONE_INITIATOR;
    double speed = meeting.isHealing() ? Double.POSITIVE_INFINITY : options.speed;
    Traffic traffic = new LinkShaper(window, speed, initiator, role, responder).runWindow();
    responder.closeWindow(Traffic.NONE);
    initiator.closeWindow(traffic);
  }

  private void relayMeeting(int eventIndex, MeetingEvent meeting) throws IOException {
    MessageStream shaper = relay.waitForShaper(eventIndex);
    recordStart(eventIndex, meeting.responder(), meeting);
    Participant responder = nodes.getNode(meeting.responder()).openLink(eventIndex, meeting);
    MeetingRelay.relaySteps(shaper, responder);
    responder.closeWindow(Traffic.NONE);
  }

  /**
   * A meeting between shards is never repeated after a crash. The responder records its start
   * first, so an initiator that has recorded nothing can always ask, and a responder that has
   * recorded nothing will always be asked.
   */
  private void recordStart(int eventIndex, int node, MeetingEvent meeting) throws IOException {
    context
        .history()
        .appendRecord(
            EventRecord.newBuilder()
                .setEventIndex(eventIndex)
                .setNodeIndex(node)
                .setTimeMicros(meeting.timeMicros())
                .build());
  }
}
