package ember.core.routing;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/**
 * The sending half of {@link EmberPolicy}. A phone's own reports are the only ones that it knows
 * are not junk, so it promotes them, mixed with relayed reports drawn as cover.
 */
final class OfferRanking {
  /** A courier that has held a report this long may have lost its route, and offers it again. */
  static final long OVERDUE_CARGO_MILLIS = TimeUnit.DAYS.toMillis(4);

  private static final double DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

  /** A sort key holds a group, the bits of a cost, and the report's index in this many bits. */
  private static final int INDEX_BITS = 28;

  /** Claims of scarce reports are ignored while recent ones exceed this share of the buffer. */
  private static final double MAX_CLAIMED_SHARE = 0.01;

  private static final long CLAIM_DECAY_MILLIS = TimeUnit.MINUTES.toMillis(10);

  private final DecayingSum claimedScarceBytes = new DecayingSum(CLAIM_DECAY_MILLIS);
  private final EmberSettings settings;
  private final BufferView buffer;
  private final LinkHistory links;
  private final SlowLinkRules slowLinks;
  private final Random random;

  /** The size of the largest report that the latest ranking marked as scarce. */
  private long maxScarceBytes = Long.MAX_VALUE;

  OfferRanking(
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
  }

  /**
   * Makes a black hole pay for each false claim: it must fetch most of the report, on a link that
   * an honest relay would use, and it can end the scarcity of only a few bytes in a stretch of
   * elapsed time.
   */
  boolean acceptHandoverClaim(HeldReport report, HandoverClaim claim) {
    if (!settings.limitsHandoverClaims) {
      return true;
    }
    if (2 * claim.sentChunkCount() < report.getChunks().countMembers()
        || links.isUnusuallySlow(claim.transferBytes(), claim.transferMillis())) {
      return false;
    }
    long nowMillis = buffer.getElapsedMillis();
    if (isUncopied(report)) {
      if (claimedScarceBytes.getValue(nowMillis) > MAX_CLAIMED_SHARE * buffer.getCapacityBytes()) {
        return false;
      }
      claimedScarceBytes.addTerm((double) report.getSummary().sizeBytes(), nowMillis);
    }
    return true;
  }

  static boolean isPromoted(HeldReport report) {
    return CoverSelector.isOwnOrCover(report) && !report.isConflicted();
  }

  static boolean isUncopied(HeldReport report) {
    return isPromoted(report) && report.getHandoverCount() == 0;
  }

  Tier getTier(HeldReport report) {
    if (isUncopied(report) && report.getSummary().sizeBytes() <= maxScarceBytes) {
      return Tier.SCARCE;
    }
    return isPromoted(report) ? Tier.PROMOTED : Tier.ORDINARY;
  }

  List<HeldReport> rankReports() {
    HeldReport[] reports = buffer.getReports().toArray(new HeldReport[0]);
    maxScarceBytes = findMaxScarceBytes(reports);
    long nowMillis = buffer.getElapsedMillis();
    long[] keys = new long[reports.length];
    int keyCount = 0;
    for (int index = 0; index < reports.length; index++) {
      HeldReport report = reports[index];
      long ageMillis = Math.max(0, nowMillis - report.getProgressMillis());
      if (report.isComplete() && !isWithheld(report, ageMillis)) {
        Tier tier = getTier(report);
        // The 31 bits of non-negative floats sort as the floats do.
        long costBits = Float.floatToIntBits((float) computeCost(report, tier, ageMillis));
        keys[keyCount++] = ((long) getGroup(report, tier) << 31 | costBits) << INDEX_BITS | index;
      }
    }
    Arrays.sort(keys, 0, keyCount);
    List<HeldReport> ranked = new ArrayList<>(keyCount);
    for (int rank = 0; rank < keyCount; rank++) {
      ranked.add(reports[(int) keys[rank] & ((1 << INDEX_BITS) - 1)]);
    }
    return ranked;
  }

  /**
   * Marks only the smallest uncopied reports, as many as one peer takes. A longer backlog would
   * show a busy reporter, and small ones first gives the most captures a second copy.
   */
  private long findMaxScarceBytes(HeldReport[] reports) {
    LongList sizes = new LongArrayList();
    for (HeldReport report : reports) {
      if (report.isComplete() && isUncopied(report)) {
        sizes.add(report.getSummary().sizeBytes());
      }
    }
    sizes.sort(null);
    double remainingBytes = settings.markedScarceShare * buffer.getCapacityBytes();
    for (int i = 0; i < sizes.size(); i++) {
      remainingBytes -= (double) sizes.getLong(i);
      if (remainingBytes <= 0) {
        return sizes.getLong(i);
      }
    }
    return Long.MAX_VALUE;
  }

  /** A courier's cargo is on its way out; a copy would take link time and become a duplicate. */
  private boolean isWithheld(HeldReport report, long ageMillis) {
    return settings.withholdsCargo
        && buffer.getRole() == PhoneRole.COURIER
        && !CoverSelector.isOwnOrCover(report)
        && ageMillis < OVERDUE_CARGO_MILLIS;
  }

  /** Orders by conflict, then fit to the usual link, then tier. */
  private int getGroup(HeldReport report, Tier tier) {
    boolean isOversized =
        report.getSummary().priceBytes() > slowLinks.computeUsualFitBytes(settings.fitFactor);
    return (report.isConflicted() ? 8 : 0)
        + (isOversized ? 4 : 0)
        + (Tier.SCARCE.getHint() - tier.getHint());
  }

  /**
   * A peer takes about the same bytes whichever promoted report leads, so each leads in proportion
   * to its size; otherwise small junk would gain. On slow links the smallest leads, since it is the
   * likeliest to arrive whole. Ordinary reports go newest first: junk has fewer copies than
   * evidence, so it waits longer for its receipt.
   */
  private double computeCost(HeldReport report, Tier tier, long ageMillis) {
    double sizeBytes = (double) report.getSummary().sizeBytes();
    return switch (tier) {
      case SCARCE -> sizeBytes;
      case PROMOTED ->
          slowLinks.offersSmallestFirst()
              ? sizeBytes
              : Math.abs(StrictMath.log(1 - random.nextDouble()))
                  * (1 + report.getHandoverCount())
                  / sizeBytes;
      case ORDINARY ->
          report.getHandoverCount() + ageMillis / DAY_MILLIS / settings.daysPerHandover;
    };
  }
}
