package ember.core.routing;

import com.google.protobuf.ByteString;
import ember.core.chunk.ChunkLayout;
import ember.core.meeting.Offer;
import ember.core.network.ReportKind;
import ember.core.range.RangeSet;
import ember.core.report.ReportId;
import ember.core.report.ReportSummary;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** An {@link EmberPolicy} over a buffer and a clock that a test sets directly. */
final class PolicyFixture implements BufferView {
  static final long MB = 1_000_000;
  static final long WIFI_BYTES_PER_SECOND = 4 * MB;
  static final long BLUETOOTH_BYTES_PER_SECOND = 150_000;

  /** A meeting that has transferred for {@code getTransferMillis}. */
  record FixedMeeting(
      long getStartMillis,
      long getReceivedBytes,
      long getTransferMillis,
      long getTransferBytes,
      int getStartedTransferCount,
      int getOpenTransferCount)
      implements MeetingView {}

  record FixedReport(
      ReportSummary getSummary,
      RangeSet getChunks,
      boolean isComplete,
      boolean isOwn,
      boolean isConflicted,
      int getHandoverCount,
      long getProgressMillis,
      int getRoutingState)
      implements HeldReport {}

  private final PhoneRole role;
  private final Random random = new Random(1);
  private final List<HeldReport> reports = new ArrayList<>();
  private int reportCount;
  final Set<ReportId> requestedIds = new HashSet<>();
  long capacityBytes = 300 * MB;
  long roomBytes = 290 * MB;
  long elapsedMillis;
  RoutingPolicy policy;

  PolicyFixture(PhoneRole role) {
    this.role = role;
    this.policy = EmberPolicy.FACTORY.createPolicy(this, random, ByteString.EMPTY);
  }

  void restartPolicy(ByteString state) {
    policy = EmberPolicy.FACTORY.createPolicy(this, random, state);
  }

  void advanceHours(long hours) {
    elapsedMillis += TimeUnit.HOURS.toMillis(hours);
  }

  MeetingView createMeeting() {
    return new FixedMeeting(elapsedMillis, 0, 0, 0, 0, 0);
  }

  /** Returns a meeting whose first transfer has run for two seconds. */
  MeetingView createMeasuredMeeting(long bytesPerSecond) {
    return new FixedMeeting(elapsedMillis, 2 * bytesPerSecond, 2_000, 2 * bytesPerSecond, 1, 1);
  }

  void recordLinkHistory(long bytesPerSecond) {
    for (int i = 0; i < 8; i++) {
      policy.recordMeetingEnd(createMeasuredMeeting(bytesPerSecond));
      advanceHours(2);
    }
  }

  Candidate createCandidate(long sizeBytes, Tier tier) {
    RangeSet chunks = ChunkLayout.getAllChunks(sizeBytes);
    Offer offer = new Offer(createId(), sizeBytes, ReportKind.NORMAL, tier.getHint(), chunks);
    return new Candidate(reportCount, offer, null, chunks, sizeBytes);
  }

  /** Offers equal reports in one connection, and returns the bytes that the policy selects. */
  long offerReports(int count, long sizeBytes, Tier tier) {
    List<Candidate> candidates = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      candidates.add(createCandidate(sizeBytes, tier));
    }
    long selectedBytes = 0;
    Candidate selected;
    while ((selected = policy.selectCandidate(candidates, createMeeting())) != null) {
      candidates.remove(selected);
      selectedBytes += sizeBytes;
    }
    return selectedBytes;
  }

  HeldReport addOwnReport(long sizeBytes, int handoverCount) {
    return addReport(sizeBytes, true, false, handoverCount, 0);
  }

  HeldReport addRelayedReport(long sizeBytes) {
    return addReport(sizeBytes, false, false, 0, 0);
  }

  HeldReport addReport(
      long sizeBytes, boolean isOwn, boolean isConflicted, int handoverCount, int routingState) {
    return addReport(
        ReportKind.NORMAL, sizeBytes, isOwn, isConflicted, handoverCount, routingState);
  }

  HeldReport addReport(
      ReportKind kind,
      long sizeBytes,
      boolean isOwn,
      boolean isConflicted,
      int handoverCount,
      int routingState) {
    ReportSummary summary =
        new ReportSummary(createId(), sizeBytes, sizeBytes, kind, LongList.of());
    RangeSet chunks = ChunkLayout.getAllChunks(sizeBytes);
    HeldReport report =
        new FixedReport(
            summary, chunks, true, isOwn, isConflicted, handoverCount, elapsedMillis, routingState);
    reports.add(report);
    return report;
  }

  private ReportId createId() {
    return new ReportId(++reportCount, 0, 0, 0);
  }

  @Override
  public PhoneRole getRole() {
    return role;
  }

  @Override
  public long getCapacityBytes() {
    return capacityBytes;
  }

  @Override
  public long getIntakeRoomBytes() {
    return roomBytes;
  }

  @Override
  public Collection<HeldReport> getReports() {
    return reports;
  }

  @Override
  public boolean isRequested(ReportId reportId) {
    return requestedIds.contains(reportId);
  }

  @Override
  public long getElapsedMillis() {
    return elapsedMillis;
  }
}
