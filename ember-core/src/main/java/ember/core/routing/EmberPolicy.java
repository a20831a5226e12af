package ember.core.routing;

import com.google.protobuf.ByteString;
import ember.core.meeting.Offer;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Epidemic copying in which the sender ranks and the receiver rations. docs/routing.md gives the
 * design and its measurements.
 */
public final class EmberPolicy implements RoutingPolicy {
  public static final RoutingPolicy.Factory FACTORY = createFactory(new EmberSettings());

  /** Version 1 ends before the state of the {@link CoverSelector}. */
  private static final byte STATE_VERSION = 2;

  private final LinkHistory links = new LinkHistory();
  private final SlowLinkRules slowLinks;
  private final OfferRanking ranking;
  private final CoverSelector cover;
  private final IntakeAllowance allowance;
  private final Selector selector;
  private final @Nullable ServerChunks serverChunks;

  public static RoutingPolicy.Factory createFactory(EmberSettings settings) {
    return (buffer, random, savedState) -> new EmberPolicy(settings, buffer, random, savedState);
  }

  EmberPolicy(EmberSettings settings, BufferView buffer, Random random, ByteString savedState) {
    slowLinks = new SlowLinkRules(settings.slowLink, buffer, links);
    ranking = new OfferRanking(settings, buffer, links, slowLinks, random);
    cover = new CoverSelector(settings, buffer, slowLinks, random);
    allowance = new IntakeAllowance(settings, buffer, links, slowLinks, random);
    if (buffer.getRole() == PhoneRole.COURIER) {
      ServerChunks chunks = new ServerChunks();
      selector = new CourierSelector(settings.courier, buffer, links, slowLinks, chunks);
      serverChunks = settings.courier.skipsServerChunks ? chunks : null;
    } else {
      selector = new RelaySelector(settings, buffer, links, slowLinks, allowance);
      serverChunks = null;
    }
    readState(savedState.asReadOnlyByteBuffer());
  }

  LinkHistory getLinks() {
    return links;
  }

  SlowLinkRules getSlowLinkRules() {
    return slowLinks;
  }

  private void readState(ByteBuffer input) {
    try {
      byte version = input.hasRemaining() ? input.get() : 0;
      if (version == 1 || version == STATE_VERSION) {
        allowance.readState(input);
        links.readState(input);
      }
      if (version == STATE_VERSION) {
        cover.readState(input);
      }
    } catch (BufferUnderflowException truncated) {
      // The state holds only estimates, which the next meetings rebuild.
    }
  }

  @Override
  public ByteString encodeState() {
    ByteBuffer output =
        ByteBuffer.allocate(
            1
                + IntakeAllowance.ENCODED_BYTES
                + LinkHistory.MAX_ENCODED_BYTES
                + CoverSelector.ENCODED_BYTES);
    output.put(STATE_VERSION);
    allowance.writeState(output);
    links.writeState(output);
    cover.writeState(output);
    return ByteString.copyFrom(output.array(), 0, output.position());
  }

  @Override
  public Iterator<HeldReport> rankOffers() {
    return ranking.rankReports().iterator();
  }

  @Override
  public int computeHint(HeldReport report) {
    return ranking.getTier(report).getHint();
  }

  @Override
  public int computeInitialState(@Nullable Offer offer) {
    return offer == null ? 0 : cover.drawState(offer);
  }

  @Override
  public boolean acceptHandoverClaim(HeldReport report, HandoverClaim claim) {
    return ranking.acceptHandoverClaim(report, claim);
  }

  @Override
  public void recordCompletion(HeldReport report) {
    cover.recordCompletion(report);
  }

  @Override
  public FetchPlan createPlan(MeetingView meeting) {
    return new SelectionPlan(this, meeting, selector.getMinOfferCount());
  }

  @Override
  public @Nullable Candidate selectCandidate(List<Candidate> candidates, MeetingView meeting) {
    return selector.selectCandidate(candidates, meeting);
  }

  @Override
  public boolean needsMoreOffers(List<Candidate> candidates, MeetingView meeting) {
    return selector.needsMoreOffers(candidates, meeting);
  }

  @Override
  public boolean tryAdmitConflicted() {
    return selector.tryAdmitConflicted();
  }

  @Override
  public boolean shouldCancelTransfer(MeetingView meeting) {
    return selector.shouldCancelTransfer(meeting);
  }

  @Override
  public boolean shouldDiscardPartial(PhoneRole role, long idleMillis, boolean isUploaded) {
    return selector.shouldDiscardPartial(idleMillis, isUploaded);
  }

  @Override
  public boolean serializesTransfers() {
    return slowLinks.serializesTransfers();
  }

  @Override
  public void recordMeetingEnd(MeetingView meeting) {
    links.recordMeeting(meeting);
    allowance.recordMeeting(meeting);
  }

  @Override
  public void recordReceipt(HeldReport report) {
    if (report.isComplete()) {
      allowance.recordFreedBytes(report.getSummary().priceBytes());
    }
  }

  @Override
  public @Nullable ServerChunks getServerChunks() {
    return serverChunks;
  }
}
