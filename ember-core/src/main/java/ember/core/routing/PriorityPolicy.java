package ember.core.routing;

import com.google.protobuf.ByteString;
import ember.core.meeting.Offer;
import ember.core.network.ReportKind;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * The {@code ember} policy: previews, requested reports and urgent reports, each within capped
 * shares of buffer and link, ahead of what {@link EmberPolicy} does with normal reports.
 * docs/previews.md gives the design and its measurements.
 */
public final class PriorityPolicy implements RoutingPolicy {
  public static final RoutingPolicy.Factory FACTORY =
      createFactory(new EmberSettings(), new PrioritySettings());

  private final BufferView buffer;
  private final EmberPolicy normal;
  private final PreviewQueues previews;
  private final PriorityRanking ranking;
  private final PriorityBudget budget;

  public static RoutingPolicy.Factory createFactory(
      EmberSettings normalSettings, PrioritySettings settings) {
    return (buffer, random, savedState) ->
        new PriorityPolicy(normalSettings, settings, buffer, random, savedState);
  }

  private PriorityPolicy(
      EmberSettings normalSettings,
      PrioritySettings settings,
      BufferView buffer,
      Random random,
      ByteString savedState) {
    this.buffer = buffer;
    previews = new PreviewQueues(buffer.getReports());
    ranking = new PriorityRanking(settings, buffer, previews, random);
    normal = new EmberPolicy(normalSettings, new NormalView(), random, savedState);
    budget =
        new PriorityBudget(
            settings, buffer, previews, normal.getLinks()::getUsualCapacityBytes, random);
  }

  @Override
  public Iterator<HeldReport> rankOffers() {
    return ranking.rankOffers(normal.rankOffers());
  }

  @Override
  public FetchPlan createPlan(MeetingView meeting) {
    budget.updateCounts();
    return new PriorityPlan(
        buffer,
        budget,
        normal.createPlan(meeting),
        () -> normal.getLinks().isUnusuallySlow(meeting),
        buffer.getRole() == PhoneRole.COURIER && !normal.getSlowLinkRules().finishesBeforeUrgent());
  }

  @Override
  public @Nullable Candidate selectCandidate(List<Candidate> candidates, MeetingView meeting) {
    return normal.selectCandidate(candidates, meeting);
  }

  @Override
  public boolean needsMoreOffers(List<Candidate> candidates, MeetingView meeting) {
    return normal.needsMoreOffers(candidates, meeting);
  }

  @Override
  public int computeHint(HeldReport report) {
    int normalHint = isPreview(report) ? 0 : normal.computeHint(report);
    if (PriorityRanking.isUncopiedUrgent(report)) {
      normalHint = Tier.SCARCE.getHint();
    }
    return PriorityLevel.encodeHint(ranking.computeLevel(report), normalHint);
  }

  @Override
  public int computeCaptureState(ReportKind kind) {
    return kind == ReportKind.PREVIEW
        ? ranking.createCaptureState()
        : normal.computeCaptureState(kind);
  }

  /** {@link PriorityPlan} has set the hint's level to the one at which it took the report. */
  @Override
  public int computeInitialState(@Nullable Offer offer) {
    int level = offer == null ? 0 : PriorityLevel.getHintLevel(offer.hint());
    return offer != null && (level > 0 || offer.kind() == ReportKind.PREVIEW)
        ? ranking.drawCopyState(offer, level)
        : normal.computeInitialState(offer);
  }

  /** Priority copies age by meetings, which a black hole's claims cannot hasten. */
  @Override
  public boolean acceptHandoverClaim(HeldReport report, HandoverClaim claim) {
    return !isPreview(report) && normal.acceptHandoverClaim(report, claim);
  }

  @Override
  public void recordCompletion(HeldReport report) {
    if (isPreview(report)) {
      previews.addPreview(report);
      if (!report.isOwn()) {
        budget.recordPreviewArrival();
      }
    } else if (!PriorityLevel.hasState(report)) {
      normal.recordCompletion(report);
    }
  }

  @Override
  public void recordReceipt(HeldReport report) {
    if (isPreview(report) && report.isAccepted()) {
      previews.recordDeletion(report);
    } else if (!PriorityLevel.hasState(report)) {
      normal.recordReceipt(report);
    }
  }

  @Override
  public boolean tryAdmitConflicted() {
    return normal.tryAdmitConflicted();
  }

  @Override
  public boolean shouldCancelTransfer(MeetingView meeting) {
    return normal.shouldCancelTransfer(meeting);
  }

  @Override
  public boolean serializesTransfers() {
    return normal.serializesTransfers();
  }

  @Override
  public void recordMeetingEnd(MeetingView meeting) {
    ranking.recordMeeting(meeting);
    normal.recordMeetingEnd(meeting);
  }

  @Override
  public boolean shouldDiscardPartial(PhoneRole role, long idleMillis, boolean isUploaded) {
    return normal.shouldDiscardPartial(role, idleMillis, isUploaded);
  }

  @Override
  public @Nullable ServerChunks getServerChunks() {
    return normal.getServerChunks();
  }

  @Override
  public ByteString encodeState() {
    return normal.encodeState();
  }

  private static boolean isPreview(HeldReport report) {
    return report.getSummary().kind() == ReportKind.PREVIEW;
  }

  /** The buffer without its previews, and on a courier without the reserves. */
  private final class NormalView implements BufferView {
    @Override
    public PhoneRole getRole() {
      return buffer.getRole();
    }

    @Override
    public long getCapacityBytes() {
      return buffer.getCapacityBytes();
    }

    /** A relay paces itself by its whole free space; the plan keeps it out of the reserves. */
    @Override
    public long getIntakeRoomBytes() {
      return getRole() == PhoneRole.COURIER
          ? budget.getNormalRoomBytes()
          : buffer.getIntakeRoomBytes();
    }

    @Override
    public Collection<HeldReport> getReports() {
      return buffer.getFullReports();
    }

    @Override
    public long getElapsedMillis() {
      return buffer.getElapsedMillis();
    }
  }
}
