package ember.core.routing;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Takes a peer's leading offers, as far as the {@link IntakeAllowance} reaches. */
final class RelaySelector implements Selector {
  /** A new phone takes its first report up to this size at once, whatever its allowance. */
  private static final long FIRST_REPORT_BYTES = 24_000_000;

  /** Less than this is not worth a draw or another page of offers. */
  private static final double MIN_REMAINING_SHARE = 0.0002;

  private final EmberSettings settings;
  private final BufferView buffer;
  private final LinkHistory links;
  private final SlowLinkRules slowLinks;
  private final IntakeAllowance allowance;

  RelaySelector(
      EmberSettings settings,
      BufferView buffer,
      LinkHistory links,
      SlowLinkRules slowLinks,
      IntakeAllowance allowance) {
    this.settings = settings;
    this.buffer = buffer;
    this.links = links;
    this.slowLinks = slowLinks;
    this.allowance = allowance;
  }

  @Override
  public @Nullable Candidate selectCandidate(List<Candidate> candidates, MeetingView meeting) {
    if (isLinkRejected(meeting)) {
      return null;
    }
    Candidate candidate;
    while ((candidate = findBestCandidate(candidates)) != null) {
      double remainingBytes = allowance.getRemainingBytes(candidate.getTier());
      boolean isExempt = candidate.requiredBytes() <= FIRST_REPORT_BYTES && allowance.isUnused();
      if (allowance.trySpendBytes(candidate.requiredBytes(), remainingBytes) || isExempt) {
        if (candidate.getTier() != Tier.ORDINARY) {
          allowance.recordPromotedBytes(candidate.requiredBytes());
        }
        return candidate;
      }
    }
    return null;
  }

  /** Prefers a partial, then the sender's order; a report that fits the usual link comes first. */
  private @Nullable Candidate findBestCandidate(List<Candidate> candidates) {
    Tier lowestTier = findLowestOpenTier();
    if (lowestTier == null) {
      return null;
    }
    long roomBytes = buffer.getIntakeRoomBytes();
    double fitBytes = slowLinks.computeUsualFitBytes(settings.fitFactor);
    Candidate best = null;
    int bestRank = Integer.MAX_VALUE;
    for (Candidate candidate : candidates) {
      Tier tier = candidate.getTier();
      boolean isNew = candidate.partial() == null;
      boolean isOversized = candidate.requiredBytes() > fitBytes;
      int rank = (isOversized ? 2 : 0) + (isNew ? 1 : 0);
      if (rank < bestRank
          && candidate.requiredBytes() <= roomBytes
          && tier.compareTo(lowestTier) >= 0
          && !(isOversized && isNew && tier != Tier.SCARCE)) {
        best = candidate;
        bestRank = rank;
      }
    }
    return best;
  }

  private @Nullable Tier findLowestOpenTier() {
    double minBytes = MIN_REMAINING_SHARE * buffer.getCapacityBytes();
    for (Tier tier : Tier.values()) {
      if (allowance.getRemainingBytes(tier) >= minBytes) {
        return tier;
      }
    }
    return null;
  }

  /** On a link far slower than usual, only junk is cut to a size that finishes. */
  private boolean isLinkRejected(MeetingView meeting) {
    return settings.cancelsOnSlowLink && links.isUnusuallySlow(meeting);
  }

  @Override
  public boolean needsMoreOffers(List<Candidate> candidates, MeetingView meeting) {
    return candidates.isEmpty() && !isLinkRejected(meeting) && findLowestOpenTier() != null;
  }

  @Override
  public boolean shouldCancelTransfer(MeetingView meeting) {
    return isLinkRejected(meeting);
  }

  @Override
  public boolean shouldDiscardPartial(long idleMillis, boolean isUploaded) {
    return idleMillis > settings.relayPartialIdleHours * TimeUnit.HOURS.toMillis(1);
  }
}
