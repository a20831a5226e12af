package ember.simulator.runner;

import ember.core.report.ReportId;
import ember.simulator.checker.SignedReceipts;
import ember.simulator.checker.Violation;
import ember.simulator.model.ModelReportStore;
import ember.simulator.result.BufferComposition;
import ember.simulator.result.ReportOutcome;
import ember.simulator.result.ReportStatus;
import ember.simulator.result.RunOutcome;
import ember.simulator.scenario.Micros;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Reads a run's measurements from the disks and the counters, at the end of the scenario. */
final class OutcomeCollector {
  private final World world;
  private final Counters totals = new Counters();
  private final boolean[] isOffPhone;
  private final BufferComposition[] relayBuffers;
  private final BufferComposition courierCargo;
  private final List<ReportOutcome> reports;
  private final Map<String, Object> extraKeys;

  OutcomeCollector(City city, ParallelScheduler scheduler) {
    world = city.world;
    isOffPhone = new boolean[world.scenario.captures().size()];
    relayBuffers = new BufferComposition[city.phones.size()];
    scheduler.runForEachIndex(
        relayBuffers.length, index -> relayBuffers[index] = inspectDisk(city.phones.get(index)));
    city.phones.forEach(phone -> totals.addCounters(phone.counters));
    totals.addCounters(city.server.counters);
    courierCargo = city.cargo.getComposition();
    reports = IntStream.range(0, isOffPhone.length).mapToObj(this::describeCapture).toList();
    extraKeys = new HashMap<>(city.cargo.getExtraKeys());
    extraKeys.putAll(city.cargo.previews.getExtraKeys());
    extraKeys.putAll(city.cargo.losses.getExtraKeys(sumSavedBytes()));
    extraKeys.putAll(city.server.operator.getExtraKeys());
    extraKeys.put("reporter_exposure", city.exposure.computeOwnShares());
    extraKeys.put("hostile_radio_bytes", totals.hostileRadioBytes);
    extraKeys.put("token_bytes", world.network.getProfile().getTokenBytes());
    extraKeys.put("receipt_batches", (long) world.getSignedReceipts().countBatches());
    extraKeys.put("repeated_batches", totals.repeatedBatchCount);
    addReceiptKeys(city);
  }

  private void addReceiptKeys(City city) {
    BitSet honestPhones = new BitSet();
    long maxReceiptBytes = 0;
    for (SimulatedPhone phone : city.phones) {
      if (phone.isHonest()) {
        honestPhones.set(phone.index);
        maxReceiptBytes = Math.max(maxReceiptBytes, phone.getDisk().receipts().getSizeBytes());
      }
    }
    extraKeys.put("max_receipt_bytes", maxReceiptBytes);
    extraKeys.putAll(world.receiptSpread.computeExtraKeys(honestPhones));
  }

  private long sumSavedBytes() {
    return IntStream.range(0, reports.size())
        .filter(index -> reports.get(index).status() == ReportStatus.SAVED)
        .mapToLong(index -> world.scenario.captures().get(index).sizeBytes())
        .sum();
  }

  /** Adds the violations, which include those of the healing phase. */
  RunOutcome createOutcome() {
    return new RunOutcome(
        "simulator",
        world.options.policyName,
        world.seed,
        reports,
        totals.radioBytes,
        totals.controlBytes,
        totals.getRefusalsByReason(),
        courierCargo,
        Arrays.stream(relayBuffers).reduce(BufferComposition.EMPTY, BufferComposition::addBytes),
        world.violations.getCount(),
        world.violations.getEarliest().stream().map(Violation::toString).toList(),
        extraKeys);
  }

  /** Marks the captures that a phone relays, and returns its relayed bytes. */
  private BufferComposition inspectDisk(SimulatedPhone phone) {
    BufferComposition relayed = BufferComposition.EMPTY;
    if (!phone.isHonest()) {
      return relayed;
    }
    for (ModelReportStore.DiskReport report : phone.getDisk().reports().listReports()) {
      if (report.isOwn()) {
        continue;
      }
      relayed = relayed.addBytes(CargoAccount.classifyReport(world, report));
      Integer captureIndex = world.captures.findCaptureIndex(report.manifest().getSummary().id());
      if (captureIndex != null
          && report.isComplete()
          && world.scenario.captures().get(captureIndex).phoneIndex() != phone.index) {
        isOffPhone[captureIndex] = true;
      }
    }
    return relayed;
  }

  private ReportOutcome describeCapture(int captureIndex) {
    ReportId id = world.captures.findReportId(captureIndex);
    if (id == null) {
      return ReportOutcome.REFUSED;
    }
    long savedMicros = findSavedMicros(id);
    ReportId previewId = world.captures.findPreviewId(captureIndex);
    return new ReportOutcome(
        savedMicros == ReportOutcome.NEVER ? ReportStatus.PENDING : ReportStatus.SAVED,
        savedMicros,
        previewId == null ? ReportOutcome.NEVER : findSavedMicros(previewId),
        isOffPhone[captureIndex],
        "");
  }

  /** The modelled server stamps its batches with the scenario's time. */
  private long findSavedMicros(ReportId id) {
    List<SignedReceipts.Entry> entries = world.getSignedReceipts().findEntries(id);
    return entries.isEmpty()
        ? ReportOutcome.NEVER
        : entries.get(0).batch().getServerTimeMillis() * Micros.MILLISECOND;
  }
}
