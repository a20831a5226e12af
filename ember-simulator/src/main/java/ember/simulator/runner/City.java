package ember.simulator.runner;

import ember.simulator.radio.LinkSettings;
import ember.simulator.radio.RadioLink;
import ember.simulator.scenario.Fault;
import ember.simulator.scenario.MeetingTable;
import ember.simulator.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The nodes of one run, and what happens when two of them meet. */
final class City {
  final World world;
  final List<SimulatedPhone> phones = new ArrayList<>();
  final SimulatedServer server;
  final CargoAccount cargo;
  final ExposureAccount exposure;

  City(World world) {
    this.world = world;
    Map<Integer, List<Fault>> faults =
        world.scenario.faults().stream().collect(Collectors.groupingBy(Fault::targetIndex));
    for (int index = 0; index < world.scenario.phones().size(); index++) {
      phones.add(new SimulatedPhone(world, index, faults.getOrDefault(index, List.of())));
    }
    server = new SimulatedServer(world, faults.getOrDefault(Scenario.SERVER, List.of()));
    cargo = new CargoAccount(world);
    exposure = new ExposureAccount(world.captures, world.scenario.captures().size());
    phones.forEach(SimulatedNode::ensureRunning);
    server.ensureRunning();
  }

  /** {@code nodeIndex} is a phone index or {@link Scenario#SERVER}. */
  SimulatedNode getNode(int nodeIndex) {
    return nodeIndex == Scenario.SERVER ? server : phones.get(nodeIndex);
  }

  /** Runs a row of {@code meetings.csv} between two phones. A hostile phone initiates. */
  void runMeeting(int meetingIndex) {
    MeetingTable meetings = world.scenario.meetings();
    SimulatedPhone phoneA = phones.get(meetings.getPhoneA(meetingIndex));
    SimulatedPhone phoneB = phones.get(meetings.getPhoneB(meetingIndex));
    SimulatedPhone initiator = phoneB.isHostile() ? phoneB : phoneA;
    SimulatedPhone responder = phoneB.isHostile() ? phoneA : phoneB;
    if (!initiator.isRunning() || !responder.isRunning() || responder.isHostile()) {
      return;
    }
    RadioLink link =
        new RadioLink(
            createSettings(meetingIndex, initiator, responder),
            initiator,
            responder,
            initiator.createDialer(false, () -> responder.startMeeting(false)));
    link.runLink();
    initiator.counters.addLink(link, initiator.isHostile());
    if (initiator.isHostile()) {
      exposure.addOffers(responder, link.getFirstOffersToInitiator(), responder.clock.getMicros());
    }
  }

  /** Opens a row of {@code meetings.csv} with the server. */
  void openVisit(int meetingIndex) {
    SimulatedPhone phone = phones.get(world.scenario.meetings().getPhoneA(meetingIndex));
    if (phone.isRunning() && server.isRunning()) {
      cargo.addVisit(phone, meetingIndex);
      server.openVisit(phone, createSettings(meetingIndex, phone, server));
    }
  }

  private LinkSettings createSettings(int meetingIndex, SimulatedNode first, SimulatedNode second) {
    MeetingTable meetings = world.scenario.meetings();
    long cutMicros = Math.min(first.findCutMicros(), second.findCutMicros());
    return new LinkSettings(
        meetings.getStartMicros(meetingIndex),
        Math.min(meetings.getEndMicros(meetingIndex), cutMicros),
        meetings.getBytesPerSecond(meetingIndex),
        world.scenario.roundTripMicros(),
        meetings.isServerVisit(meetingIndex));
  }
}
