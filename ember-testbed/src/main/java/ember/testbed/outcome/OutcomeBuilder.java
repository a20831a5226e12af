package ember.testbed.outcome;

import static ember.simulator.scenario.Scenario.SERVER;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import ember.core.report.ReportId;
import ember.simulator.checker.Violation;
import ember.simulator.checker.ViolationLog;
import ember.simulator.result.BufferComposition;
import ember.simulator.result.ReportOutcome;
import ember.simulator.result.ReportStatus;
import ember.simulator.result.RunOutcome;
import ember.simulator.scenario.Scenario;
import ember.testbed.history.CaptureRecord;
import ember.testbed.history.DiskListing;
import ember.testbed.history.EventRecord;
import ember.testbed.history.History;
import ember.testbed.history.ReportFile;
import ember.testbed.timeline.Event;
import ember.testbed.timeline.Event.FinishEvent;
import ember.testbed.timeline.Event.MeetingEvent;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Measures a run from its history. The healing phase counts for nothing here. */
public final class OutcomeBuilder {
  private final Scenario scenario;
  private final List<Event> timeline;
  private final History history;
  private final long endMicros;
  private final TrafficTotals traffic;
  private final VisitWindows visits;
  private final Map<String, UsageTotals> usagesByKind = new TreeMap<>();
  private final Map<Integer, DiskListing> listingsByPhone = new HashMap<>();
  private final Map<String, Long> refusalsByReason = new TreeMap<>();
  private final Map<String, Long> connectionCountsByEnd = new TreeMap<>();
  private final Set<ReportId> relayedIds = new HashSet<>();
  private BufferComposition courierCargo = BufferComposition.EMPTY;
  private BufferComposition relayBuffers = BufferComposition.EMPTY;

  public OutcomeBuilder(Scenario scenario, List<Event> timeline, History history)
      throws IOException {
    this.scenario = scenario;
    this.timeline = timeline;
    this.history = history;
    endMicros =
        timeline.stream()
            .filter(FinishEvent.class::isInstance)
            .findAny()
            .orElseThrow()
            .timeMicros();
    traffic = new TrafficTotals(history);
    visits = new VisitWindows(timeline);
    history.replayRecords(this::addRecord);
  }

  /**
   * Returns the outcome in the sizes of the scenario.
   *
   * @param byteScale the factor by which the run's sizes differed from the scenario's
   */
  public RunOutcome buildOutcome(
      String policy, double byteScale, ViolationLog violations, Map<String, ?> extraKeys) {
    Map<String, Object> keys = new HashMap<>(extraKeys);
    Map<String, UsageTotals.Summary> processes = new TreeMap<>();
    usagesByKind.forEach((kind, usage) -> processes.put(kind, usage.summarizeUsage()));
    keys.put("processes", processes);
    if (!connectionCountsByEnd.isEmpty()) {
      keys.put("server_connections", connectionCountsByEnd);
    }
    keys.put("hostile_radio_bytes", Math.round(traffic.getHostileBytes() / byteScale));
    return new RunOutcome(
        "testbed",
        policy,
        scenario.seed(),
        IntStream.range(0, scenario.captures().size()).mapToObj(this::describeCapture).toList(),
        Math.round(traffic.getRadioBytes() / byteScale),
        Math.round(traffic.getControlBytes() / byteScale),
        refusalsByReason,
        removeScale(courierCargo, byteScale),
        removeScale(relayBuffers, byteScale),
        violations.getCount(),
        violations.getEarliest().stream().map(Violation::toString).toList(),
        keys);
  }

  private void addRecord(EventRecord record) {
    Event event = timeline.get(record.getEventIndex());
    if (event.timeMicros() > endMicros) {
      return;
    }
    int node = record.getNodeIndex();
    DiskListing listing = listingsByPhone.computeIfAbsent(node, unused -> new DiskListing());
    if (event instanceof MeetingEvent meeting && record.hasLink()) {
      traffic.addLink(node, record.getLink(), meeting.isBetweenHonestNodes());
      record.getLink().getObservation().getRefusalCountsMap().forEach(this::addRefusals);
      record
          .getLink()
          .getConnectionCountsMap()
          .forEach((reason, count) -> connectionCountsByEnd.merge(reason, count, Long::sum));
      if (meeting.responder() == SERVER) {
        for (ReportFile file : listing.getFiles().values()) {
          courierCargo = courierCargo.addBytes(classifyFile(file, meeting.timeMicros()));
        }
      }
    }
    if (!record.getCapture().getReply().getRefusalReason().isEmpty()) {
      addRefusals(record.getCapture().getReply().getRefusalReason(), 1);
    }
    if (record.getIsDiskReplaced()) {
      traffic.forgetBatches(node);
    }
    if (record.hasUsage()) {
      String phoneKind = record.getUsage().getIsHostile() ? "hostile_phones" : "honest_phones";
      usagesByKind
          .computeIfAbsent(node == SERVER ? "server" : phoneKind, unused -> new UsageTotals())
          .addProcess(record.getUsage());
    }
    listing.applyRecord(record);
    if (event instanceof FinishEvent) {
      listing.getFiles().forEach((id, file) -> addFinalFile(node, id, file));
    }
  }

  private void addRefusals(String reason, long count) {
    refusalsByReason.merge(reason, count, Long::sum);
  }

  private void addFinalFile(int phoneIndex, ReportId id, ReportFile file) {
    Integer reporter = history.findReporter(id);
    if (reporter == null || reporter != phoneIndex) {
      relayBuffers = relayBuffers.addBytes(classifyFile(file, endMicros));
      if (file.getIsComplete()) {
        relayedIds.add(id);
      }
    }
  }

  private BufferComposition classifyFile(ReportFile file, long timeMicros) {
    ReportId id = ReportId.fromBytes(file.getReportId());
    long byteCount = Math.min(file.getCiphertextBytes(), file.getAllocatedBytes());
    if (history.findReporter(id) == null) {
      return new BufferComposition(0, 0, byteCount);
    }
    return getReceiptMicros(id) < timeMicros
        ? new BufferComposition(0, byteCount, 0)
        : new BufferComposition(byteCount, 0, 0);
  }

  private ReportOutcome describeCapture(int captureIndex) {
    CaptureRecord capture = requireNonNull(history.getCapturesByIndex().get(captureIndex));
    String sha256 = HexFormat.of().formatHex(capture.getSha256().toByteArray());
    ByteString reportId = capture.getReply().getReportId();
    if (reportId.isEmpty()) {
      return new ReportOutcome(
          ReportStatus.REFUSED, ReportOutcome.NEVER, ReportOutcome.NEVER, false, sha256);
    }
    long savedMicros = findSavedMicros(reportId);
    return new ReportOutcome(
        savedMicros == ReportOutcome.NEVER ? ReportStatus.PENDING : ReportStatus.SAVED,
        savedMicros,
        findSavedMicros(capture.getReply().getPreviewId()),
        relayedIds.contains(ReportId.fromBytes(reportId)),
        sha256);
  }

  private long findSavedMicros(ByteString reportId) {
    long receiptMicros =
        reportId.isEmpty() ? Long.MAX_VALUE : getReceiptMicros(ReportId.fromBytes(reportId));
    return receiptMicros <= endMicros ? receiptMicros : ReportOutcome.NEVER;
  }

  private long getReceiptMicros(ReportId id) {
    return visits.correctReceiptMicros(history.getReceiptMicros(id));
  }

  private static BufferComposition removeScale(BufferComposition scaled, double byteScale) {
    return new BufferComposition(
        Math.round(scaled.evidenceBytes() / byteScale),
        Math.round(scaled.duplicateBytes() / byteScale),
        Math.round(scaled.junkBytes() / byteScale));
  }
}
