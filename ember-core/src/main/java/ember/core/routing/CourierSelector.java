package ember.core.routing;

import ember.core.range.RangeSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Fills a courier at the link's full rate, in the order that finishes the most reports. A hostile
 * peer gets its time in radio range and no more, which is also what an honest one gets.
 */
final class CourierSelector implements Selector {
  private static final long PARTIAL_IDLE_MILLIS = TimeUnit.HOURS.toMillis(1);

  /** A buffer that holds fewer usual meetings than this is likely to fill before the upload. */
  private static final double AMPLE_MEETING_COUNT = 8;

  private final CourierSettings settings;
  private final BufferView buffer;
  private final LinkHistory links;
  private final SlowLinkRules slowLinks;
  private final ServerChunks serverChunks;
  private final ConflictAdmission conflicts;

  CourierSelector(
      CourierSettings settings,
      BufferView buffer,
      LinkHistory links,
      SlowLinkRules slowLinks,
      ServerChunks serverChunks) {
    this.settings = settings;
    this.buffer = buffer;
    this.links = links;
    this.slowLinks = slowLinks;
    this.serverChunks = serverChunks;
    this.conflicts = new ConflictAdmission(buffer);
  }

  /** Returns whether link time, and not buffer space, limits what a trip carries. */
  private boolean isLinkLimited() {
    return buffer.getCapacityBytes() > AMPLE_MEETING_COUNT * links.getUsualCapacityBytes();
  }

  private boolean hasSpareSpace() {
    return isLinkLimited() || buffer.getIntakeRoomBytes() >= buffer.getCapacityBytes() / 2;
  }

  /**
   * With spare space, a slow link is used to start what a usual link would carry, which the server
   * assembles. Small reports would finish on it, but the attacker chooses the size of junk.
   */
  private boolean isLinkRejected(MeetingView meeting) {
    return links.isUnusuallySlow(meeting) && !(settings.usesSlowLinks && hasSpareSpace());
  }

  @Override
  public @Nullable Candidate selectCandidate(List<Candidate> candidates, MeetingView meeting) {
    conflicts.observeBuffer();
    if (isLinkRejected(meeting)) {
      return null;
    }
    long roomBytes = buffer.getIntakeRoomBytes();
    double capacityBytes = links.getUsualCapacityBytes();
    double fitBytes = slowLinks.computeFitBytes(settings.fitFactor * capacityBytes);
    double safeBytes = settings.safeCapacityFraction * capacityBytes - meeting.getReceivedBytes();
    // Hostile phones can start junk at the server, so the preference must gain more than that.
    boolean prefersServerPartials = isLinkLimited();
    Candidate started = null;
    Candidate fitting = null;
    Candidate smallest = null;
    int fittingCount = 0;
    for (Candidate offered : candidates) {
      Candidate candidate = excludeServerChunks(offered);
      if (candidate == null || candidate.requiredBytes() > roomBytes) {
        continue;
      }
      smallest = selectSmaller(smallest, candidate);
      if (candidate.requiredBytes() > fitBytes) {
        continue;
      }
      boolean isStarted =
          candidate.partial() != null
              || (prefersServerPartials && candidate.requiredBytes() < offered.requiredBytes());
      if (isStarted && slowLinks.isWorthFinishing(candidate)) {
        started = selectSmaller(started, candidate);
      } else if (fittingCount++ < settings.lookahead
          && (fitting == null || isBetterOpening(candidate, fitting, safeBytes))) {
        fitting = candidate;
      }
    }
    if (started != null) {
      return started;
    }
    return fitting != null ? fitting : smallest;
  }

  /** Large reports go while a cut is unlikely, so that a cut wastes part of a small one. */
  private static boolean isBetterOpening(Candidate candidate, Candidate best, double safeBytes) {
    return candidate.requiredBytes() > best.requiredBytes()
        && candidate.requiredBytes() <= safeBytes
        && (candidate.getTier() == Tier.ORDINARY) == (best.getTier() == Tier.ORDINARY);
  }

  private static Candidate selectSmaller(@Nullable Candidate best, Candidate candidate) {
    return best == null || candidate.requiredBytes() < best.requiredBytes() ? candidate : best;
  }

  /**
   * Partials have a capped share of the buffer. Where space is the limit, a few chunks that a
   * hostile phone sent to the server must not turn a whole report into one.
   */
  private @Nullable Candidate excludeServerChunks(Candidate candidate) {
    RangeSet chunks = serverChunks.findChunks(candidate.offer().reportId());
    Candidate rest = chunks == null ? candidate : candidate.excludeChunks(chunks);
    boolean isSavingSmall =
        rest != null && 5 * rest.requiredBytes() > 4 * candidate.requiredBytes();
    return isSavingSmall && !isLinkLimited() ? candidate : rest;
  }

  @Override
  public boolean needsMoreOffers(List<Candidate> candidates, MeetingView meeting) {
    return buffer.getIntakeRoomBytes() > 0
        && (candidates.size() < settings.lookahead || meeting.getOpenTransferCount() == 0);
  }

  /** Started reports are old, so their holders rank them beyond the first page. */
  @Override
  public int getMinOfferCount() {
    return isLinkLimited() ? settings.minOfferCount : 0;
  }

  @Override
  public boolean tryAdmitConflicted() {
    return !settings.refusesConflicted || conflicts.tryAdmitReport();
  }

  @Override
  public boolean shouldCancelTransfer(MeetingView meeting) {
    return settings.cancelsOnSlowLink && isLinkRejected(meeting);
  }

  /**
   * A partial is worth uploading unless it displaces complete reports. Its sender keeps its copy.
   */
  @Override
  public boolean shouldDiscardPartial(long idleMillis, boolean isUploaded) {
    if (isUploaded && settings.skipsServerChunks) {
      return true;
    }
    boolean isSpaceShort = settings.discardsPartials && links.isKnown() && !hasSpareSpace();
    return idleMillis > PARTIAL_IDLE_MILLIS && (isUploaded || isSpaceShort);
  }
}
