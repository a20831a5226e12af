package ember.core.routing;

import java.nio.ByteBuffer;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/**
 * Limits the bytes that a relay takes in a stretch of elapsed time, whatever the number of
 * connections. The limit depends only on what a peer cannot inflate: free space, the rate at which
 * receipts free it, and the usual link capacity.
 */
final class IntakeAllowance {
  static final int ENCODED_BYTES = 3 * DecayingSum.ENCODED_BYTES + MeetingCounter.ENCODED_BYTES;

  private static final double DAY_MILLIS = TimeUnit.DAYS.toMillis(1);
  private static final double MEMORY_DAYS = 2;

  /** The scarce allowance falls to zero over this last share of the buffer. */
  private static final double SCARCE_TAPER_SHARE = 0.04;

  /** Keeps a nearly empty buffer from looking as if receipts drained it at once. */
  private static final double MIN_OCCUPIED_SHARE = 0.05;

  /** A link is fast if its allowance for one meeting reaches this share of the buffer. */
  private static final double FAST_LINK_SHARE = 0.06;

  private final EmberSettings settings;
  private final BufferView buffer;
  private final LinkHistory links;
  private final SlowLinkRules slowLinks;
  private final Random random;
  private final DecayingSum spentBytes;
  private final DecayingSum freedBytes = new DecayingSum(MEMORY_DAYS * DAY_MILLIS);
  private final DecayingSum promotedBytes = new DecayingSum(MEMORY_DAYS * DAY_MILLIS);
  private final MeetingCounter meetings = new MeetingCounter(0);

  IntakeAllowance(
      EmberSettings settings,
      BufferView buffer,
      LinkHistory links,
      SlowLinkRules slowLinks,
      Random random) {
    this.settings = settings;
    this.buffer = buffer;
    this.links = links;
    this.slowLinks = slowLinks;
    this.random = random;
    this.spentBytes = new DecayingSum(settings.refillMinutes * TimeUnit.MINUTES.toMillis(1));
  }

  /** Returns whether this phone is newly enrolled and has not yet been offered a report. */
  boolean isUnused() {
    return isInTrial() && spentBytes.isEmpty();
  }

  private boolean isInTrial() {
    return meetings.getCount() <= settings.trialMeetingCount;
  }

  void recordMeeting(MeetingView meeting) {
    meetings.recordConnection(meeting);
  }

  double getRemainingBytes(Tier tier) {
    return computeLimitBytes(tier) - spentBytes.getValue(buffer.getElapsedMillis());
  }

  private double computeLimitBytes(Tier tier) {
    double capacityBytes = (double) buffer.getCapacityBytes();
    double freeShare = buffer.getIntakeRoomBytes() / capacityBytes;
    double linkShare = settings.linkAllowanceFactor * links.getUsualCapacityBytes() / capacityBytes;
    // On slow links, the ordinary reports that fit are so often junk that copying them loses.
    double linkRatio = Math.min(1, linkShare / FAST_LINK_SHARE);
    double share = linkRatio * linkRatio * computeOpenShare(freeShare, linkRatio * linkRatio);
    if (tier != Tier.ORDINARY || isInTrial()) {
      share +=
          slowLinks.isActive()
              ? slowLinks.computePromotedShare(freeShare)
              : Math.min(linkShare, computePromotedShare(freeShare));
    }
    if (tier == Tier.SCARCE) {
      share = Math.max(share, Math.min(linkShare, computeScarceShare(freeShare)));
    }
    return share * capacityBytes;
  }

  /** Fills a buffer over days, or replaces what receipts delete. */
  private double computePromotedShare(double freeShare) {
    double maxShare = Math.min(settings.maxTurnoverShare, freeShare - settings.scarceReserveShare);
    return Math.max(
        settings.promotedShare * StrictMath.pow(freeShare, settings.taperExponent),
        Math.min(maxShare, settings.promotedTurnoverDays * getTurnoverShare()));
  }

  private double computeScarceShare(double freeShare) {
    return settings.scarceShare * Math.min(1, freeShare / SCARCE_TAPER_SHARE)
        + settings.scarceTurnoverDays * getTurnoverShare();
  }

  private double getTurnoverShare() {
    return Math.max(0, getDailyShare(freedBytes) - settings.minDailyTurnoverShare);
  }

  /**
   * Opens every tier where the mesh, and not the couriers, limits delivery: few reports arrive, or
   * receipts soon delete those that do. Reports then travel many hops.
   */
  private double computeOpenShare(double freeShare, double linkScale) {
    double drainFraction = getDailyShare(freedBytes) / (1 - freeShare + MIN_OCCUPIED_SHARE);
    double quietness = computeQuietness(settings.quietDailyShare * linkScale);
    return Math.max(0, freeShare - settings.quietReserveShare) * quietness * quietness
        + freeShare
            * settings.drainDays
            * Math.max(0, drainFraction - settings.minDailyDrainFraction);
  }

  /**
   * Returns 1 if no promoted reports have arrived lately, and 0 at {@code thresholdShare} a day. It
   * starts at 0, when junk is nearly all that there is to copy.
   */
  private double computeQuietness(double thresholdShare) {
    double warmUp = Math.min(1, meetings.getCount() / settings.warmUpMeetingCount);
    return Math.max(0, warmUp - getDailyShare(promotedBytes) / thresholdShare);
  }

  private double getDailyShare(DecayingSum sum) {
    return sum.getValue(buffer.getElapsedMillis()) / MEMORY_DAYS / buffer.getCapacityBytes();
  }

  void recordPromotedBytes(long sizeBytes) {
    promotedBytes.addTerm((double) sizeBytes, buffer.getElapsedMillis());
  }

  /**
   * Spends up to {@code remainingBytes} on a report. A larger report is granted with probability
   * {@code remainingBytes / sizeBytes} and uses them up either way. So a report of any size can
   * travel, and no choice of sizes or retries raises a peer's expected bytes.
   */
  boolean trySpendBytes(long sizeBytes, double remainingBytes) {
    spentBytes.addTerm(Math.min((double) sizeBytes, remainingBytes), buffer.getElapsedMillis());
    return sizeBytes <= remainingBytes || random.nextDouble() * sizeBytes < remainingBytes;
  }

  void recordFreedBytes(long sizeBytes) {
    freedBytes.addTerm((double) sizeBytes, buffer.getElapsedMillis());
  }

  void writeState(ByteBuffer output) {
    spentBytes.writeState(output);
    freedBytes.writeState(output);
    promotedBytes.writeState(output);
    meetings.writeState(output);
  }

  void readState(ByteBuffer input) {
    spentBytes.readState(input);
    freedBytes.readState(input);
    promotedBytes.readState(input);
    meetings.readState(input);
  }
}
