package ember.simulator.runner;

import static java.util.Objects.requireNonNull;

import ember.core.meeting.Endpoint;
import ember.core.receipt.VerifiedBatch;
import ember.core.report.ReportId;
import ember.core.token.Token;
import ember.simulator.attack.HostileEnvironment;
import ember.simulator.attack.HostilePhone;
import ember.simulator.attack.HostileWindow;
import ember.simulator.checker.DeletionChecker;
import ember.simulator.checker.QuotaChecker;
import ember.simulator.checker.ViolationLog;
import ember.simulator.model.DiskObserver;
import ember.simulator.model.ModelReceiptStore;
import ember.simulator.model.ModelReportStore;
import ember.simulator.model.ModelRequestStore;
import ember.simulator.model.ModelSignatures;
import ember.simulator.model.ModelWallet;
import ember.simulator.radio.Dialer;
import ember.simulator.scenario.Attack;
import ember.simulator.scenario.Fault;
import ember.simulator.scenario.Role;
import ember.simulator.scenario.ScenarioPhone;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One phone: a disk, and on it an honest or a hostile process, or none. */
final class SimulatedPhone extends SimulatedNode {
  final int index;
  final ScenarioPhone settings;
  private final DeletionChecker deletionChecker;
  private final boolean isRestartable;
  private final List<Integer> deferredCaptureIndexes = new ArrayList<>(0);
  private PhoneDisk disk;
  private @Nullable PhoneDisk snapshot;

  /** Null unless the phone is hostile or has been seized. */
  private @Nullable Set<Attack> attacks;

  private @Nullable HonestProcess honestProcess;
  private @Nullable HostilePhone hostileProcess;

  SimulatedPhone(World world, int index, List<Fault> faults) {
    super(world, index, faults);
    this.index = index;
    settings = world.scenario.phones().get(index);
    attacks = settings.role() == Role.HOSTILE ? settings.attacks() : null;
    deletionChecker =
        new DeletionChecker(settings.name(), world.getSignedReceipts(), world.violations);
    isRestartable = !faults.isEmpty();
    // The tokens of a phone that is hostile from the start are in the junk pool.
    disk = createDisk(isHostile() ? createEmptyWallet() : world.issueWallet(index), true);
  }

  boolean isHostile() {
    return attacks != null;
  }

  /** Returns whether the promises cover this phone's disk. */
  boolean isHonest() {
    return !isHostile() && !isDestroyed();
  }

  PhoneDisk getDisk() {
    return disk;
  }

  boolean holdsOwnReport(ReportId id) {
    return honestProcess != null && honestProcess.holdsOwnReport(id);
  }

  /** A capture waits until the process runs. It is refused if that never happens. */
  void captureReport(int captureIndex) {
    clock.advanceTo(world.scenario.captures().get(captureIndex).timeMicros());
    if (!isRunning()) {
      deferredCaptureIndexes.add(captureIndex);
    } else if (honestProcess != null && !honestProcess.captureReport(captureIndex)) {
      counters.quotaRefusalCount++;
    }
  }

  /** Starts a window in which this running phone initiates. An honest one connects once. */
  Dialer createDialer(boolean isServerVisit, Supplier<Endpoint> responder) {
    HostileWindow window =
        hostileProcess == null ? null : hostileProcess.startWindow(isServerVisit);
    return new Dialer() {
      private boolean isConnected;

      @Override
      public List<Endpoint> openConnections() {
        if (window != null) {
          return window.openConnections();
        }
        List<Endpoint> endpoints = isConnected ? List.of() : List.of(startMeeting(isServerVisit));
        isConnected = true;
        return endpoints;
      }

      @Override
      public Endpoint acceptConnection() {
        return responder.get();
      }
    };
  }

  Endpoint startMeeting(boolean isServerVisit) {
    return requireNonNull(honestProcess).startMeeting(isServerVisit);
  }

  @Override
  void startProcess() {
    if (attacks == null) {
      honestProcess =
          new HonestProcess(world, settings, disk, this::recordSeenBatch, clock, random);
      return;
    }
    HostileEnvironment environment =
        new HostileEnvironment(
            world.network.getProfile(),
            ModelSignatures.INSTANCE,
            world.network,
            world.network,
            world.junkPool,
            disk.reports(),
            disk.receipts(),
            world.options.policyName,
            world.hasSlowLinks);
    List<Token> ownTokens = disk.wallet().copyWallet().removeAllTokens();
    hostileProcess = new HostilePhone(attacks, ownTokens, environment, random);
  }

  private void recordSeenBatch(VerifiedBatch batch) {
    deletionChecker.recordSeenBatch(batch.getId(), batch.getStatement());
    world.receiptSpread.recordArrival(batch.getId(), index, clock.getMicros());
  }

  @Override
  void killProcess() {
    honestProcess = null;
    hostileProcess = null;
    disk.reports().dropUnsyncedWrites();
  }

  @Override
  void resumeWork() {
    deferredCaptureIndexes.forEach(this::captureReport);
    deferredCaptureIndexes.clear();
  }

  @Override
  void changeDisk(Fault fault) {
    switch (fault.action()) {
      case WIPE, DESTROY -> disk = createDisk(createEmptyWallet(), false);
      case SNAPSHOT -> snapshot = disk.copyDisk(createObserver(false));
      case ROLLBACK ->
          disk = snapshot == null ? disk : snapshot.copyDisk(createObserver(isHonest()));
      case SEIZE -> {
        attacks = fault.attacks();
        disk = disk.copyDisk(createObserver(false));
      }
      default -> {}
    }
  }

  private ModelWallet createEmptyWallet() {
    return new ModelWallet(world.network, index, 0);
  }

  private PhoneDisk createDisk(ModelWallet wallet, boolean isEnrolled) {
    return new PhoneDisk(
        new ModelReportStore(createObserver(isHonest()), isRestartable),
        new ModelReceiptStore(world.batches),
        new ModelRequestStore(),
        wallet,
        isEnrolled);
  }

  /** The findings about a backup or a hostile phone's disk go to a log that nobody reads. */
  private DiskObserver createObserver(boolean isChecked) {
    ViolationLog log = isChecked ? world.violations : new ViolationLog();
    return new DiskObserver(
        world.network,
        world.captures,
        isChecked
            ? deletionChecker
            : new DeletionChecker(settings.name(), world.getSignedReceipts(), log),
        new QuotaChecker(settings.name(), settings.bufferBytes(), log),
        clock);
  }
}
