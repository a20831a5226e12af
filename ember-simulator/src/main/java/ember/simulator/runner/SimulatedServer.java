package ember.simulator.runner;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import ember.core.ingest.Ingest;
import ember.core.ingest.IngestEnvironment;
import ember.core.meeting.Endpoint;
import ember.simulator.baseline.Policies;
import ember.simulator.checker.SavedChecker;
import ember.simulator.model.ModelIngestStore;
import ember.simulator.radio.LinkSettings;
import ember.simulator.radio.RadioLink;
import ember.simulator.scenario.Fault;
import ember.simulator.scenario.Role;
import ember.simulator.scenario.Scenario;
import ember.simulator.scenario.ScenarioPhone;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The real {@link Ingest} on modelled storage. It interleaves its visits in order of time. */
final class SimulatedServer extends SimulatedNode {
  private static final class OpenVisit {
    final SimulatedPhone phone;
    final boolean isHostile;
    final RadioLink link;
    boolean isWoken;

    @SuppressWarnings("NullAway.Init") // The link calls the dialer only once it runs.
    OpenVisit(SimulatedServer server, SimulatedPhone phone, LinkSettings settings) {
      this.phone = phone;
      this.isHostile = phone.isHostile();
      Supplier<Endpoint> responder = () -> server.openMeeting(phone, () -> isWoken = true);
      this.link = new RadioLink(settings, phone, server, phone.createDialer(true, responder));
    }
  }

  final ModelIngestStore store;
  final SavedChecker savedChecker;
  final Operator operator;
  private final List<OpenVisit> visits = new ArrayList<>();
  private final Map<ByteString, Long> courierBufferBytes = new HashMap<>();
  private @Nullable Ingest ingest;

  SimulatedServer(World world, List<Fault> faults) {
    super(world, Scenario.SERVER, faults);
    savedChecker = new SavedChecker(world.violations);
    operator = new Operator(world, clock);
    store = new ModelIngestStore(world.batches, savedChecker, clock);
    List<ScenarioPhone> phones = world.scenario.phones();
    for (int index = 0; index < phones.size(); index++) {
      if (phones.get(index).role() == Role.COURIER) {
        courierBufferBytes.put(getLinkKey(index, true), phones.get(index).bufferBytes());
      }
    }
  }

  /** Opens a visit, which runs as far as later calls to {@link #advanceVisits} take it. */
  void openVisit(SimulatedPhone phone, LinkSettings settings) {
    visits.add(new OpenVisit(this, phone, settings));
  }

  /** Runs every event of the open visits up to and including {@code timeMicros}. */
  void advanceVisits(long timeMicros) {
    while (!visits.isEmpty()) {
      OpenVisit next =
          Collections.min(visits, Comparator.comparingDouble(v -> v.link.getNextEventMicros()));
      double eventMicros = next.link.getNextEventMicros();
      if (eventMicros > (double) timeMicros) {
        break;
      }
      next.link.runNextEvent();
      if (clock.getMicros() < findCutMicros()) {
        requireNonNull(ingest).checkBatchTimer();
      }
      wakeVisits(eventMicros);
      visits.removeIf(SimulatedServer::finishIfEnded);
    }
    clock.advanceTo(timeMicros);
  }

  private void wakeVisits(double timeMicros) {
    for (int i = 0; i < visits.size(); i++) {
      OpenVisit visit = visits.get(i);
      if (visit.isWoken) {
        visit.isWoken = false;
        visit.link.wakeResponder(timeMicros);
        // That poll may have signed a batch for an earlier visit.
        i = -1;
      }
    }
  }

  private static boolean finishIfEnded(OpenVisit visit) {
    if (!visit.link.isAlive()) {
      visit.phone.counters.addLink(visit.link, visit.isHostile);
    }
    return !visit.link.isAlive();
  }

  private Endpoint openMeeting(SimulatedPhone phone, Runnable wakeUpAction) {
    ByteString linkKey = getLinkKey(phone.index, phone.getDisk().isEnrolled());
    operator.addDueRequests();
    return requireNonNull(ingest).openMeeting(linkKey, operator.getRequests(), wakeUpAction);
  }

  private static ByteString getLinkKey(int phoneIndex, boolean isEnrolled) {
    return ByteString.copyFromUtf8((isEnrolled ? "enrolled " : "wiped ") + phoneIndex);
  }

  @Override
  void startProcess() {
    ingest =
        new Ingest(
            world.options.serverDecorator.apply(store),
            linkKey -> courierBufferBytes.getOrDefault(linkKey, 0L),
            world.network,
            world.network,
            world.network.createBatchSigner(),
            random.nextLong(),
            IngestEnvironment.createSynchronous(
                clock::getMillis,
                clock::getMillis,
                !world.options.policyName.equals(Policies.NO_SPENT_TAGS_NAME)));
    store.loadIndex(ingest);
  }

  @Override
  void killProcess() {
    ingest = null;
  }
}
