package ember.testbed.run;

import ember.core.network.NetworkProfile;
import ember.server.ServerDirectory;
import ember.simulator.runner.TokenSizing;
import ember.simulator.scenario.Scenario;
import ember.testbed.timeline.Event;
import ember.testbed.timeline.Event.FaultEvent;
import ember.testbed.timeline.Event.MeetingEvent;
import java.io.IOException;
import java.util.List;

/** The preconditions of a run against servers that the testbed did not start. */
final class ExternalServers {
  private ExternalServers() {}

  static void checkTimeline(Scenario scenario, List<Event> timeline) {
    for (Event event : timeline) {
      if (event instanceof FaultEvent fault && fault.node() == Scenario.SERVER) {
        throw new IllegalArgumentException(
            "the testbed cannot signal external servers; remove the rows of faults.csv whose"
                + " target is 'server'");
      }
      if (event instanceof MeetingEvent visit
          && visit.responder() == Scenario.SERVER
          && !visit.isBetweenHonestNodes()) {
        throw new IllegalArgumentException(
            "only honest phones can visit external servers, but "
                + scenario.getNodeName(visit.initiator())
                + " is hostile or seized at a visit");
      }
    }
  }

  /** A run stores junk, so it must never use a network that holds evidence. */
  static void checkNetwork(Scenario scenario, ServerDirectory server) throws IOException {
    NetworkProfile profile = server.getProfile();
    long tokenBytes = TokenSizing.computeTokenBytes(scenario);
    String problem;
    if (!server.openLedger().listReportIds().isEmpty()) {
      problem = "already holds reports";
    } else if (profile.getServerAddresses().isEmpty()) {
      problem = "names no server address";
    } else if (profile.getTokenBytes() != tokenBytes) {
      problem = "has tokens of " + profile.getTokenBytes() + " bytes";
    } else {
      return;
    }
    throw new IOException(
        "the network in %s %s; create one for this run with 'ember network init --token-size %d --address HOST:PORT'"
            .formatted(server.getPath(), problem, tokenBytes));
  }
}
