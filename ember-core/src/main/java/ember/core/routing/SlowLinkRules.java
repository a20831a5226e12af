package ember.core.routing;

/**
 * The rules of {@link EmberPolicy} for a phone whose usual meeting moves about one report. Only the
 * smallest reports then travel, few honest phones have one, and every hostile phone does.
 */
final class SlowLinkRules {
  /** The allowance falls to zero between twice this share of free space and this share. */
  private static final double RESERVE_SHARE = 0.1;

  private final SlowLinkSettings settings;
  private final BufferView buffer;
  private final LinkHistory links;

  SlowLinkRules(SlowLinkSettings settings, BufferView buffer, LinkHistory links) {
    this.settings = settings;
    this.buffer = buffer;
    this.links = links;
  }

  /** Returns whether the links measured so far are slow, however few they are. */
  boolean hasSlowSamples() {
    return links.getSampledCapacityBytes()
        < Math.min(settings.maxLinkBytes, settings.maxLinkShare * buffer.getCapacityBytes());
  }

  boolean isActive() {
    return links.isKnown() && hasSlowSamples();
  }

  /** Returns the largest fetch that fits a slow link, or else {@code fastLinkFitBytes}. */
  double computeFitBytes(double fastLinkFitBytes) {
    return isActive() ? settings.fitFactor * links.getSampledCapacityBytes() : fastLinkFitBytes;
  }

  /** Returns the largest fetch that fits the usual link, whether that is fast or slow. */
  double computeUsualFitBytes(double fastLinkFitFactor) {
    return computeFitBytes(fastLinkFitFactor * links.getUsualCapacityBytes());
  }

  /**
   * Returns the allowance for promoted reports, as a share of the buffer. The link fills a buffer
   * so slowly that the allowance need not fall until the buffer is nearly full.
   */
  double computePromotedShare(double freeShare) {
    double taper = Math.max(0, Math.min(1, freeShare / RESERVE_SHARE - 1));
    double allowanceBytes = settings.allowanceFactor * links.getSampledCapacityBytes();
    return taper * allowanceBytes / buffer.getCapacityBytes();
  }

  /**
   * Returns the probability that an arrival of {@code sizeBytes} is cover. It offsets the rate at
   * which that size is copied, so cover has the sizes of own reports and no size of junk gains.
   */
  double computeCoverProbability(long sizeBytes) {
    double factor = Math.min(settings.fitFactor, sizeBytes / links.getSampledCapacityBytes());
    double ratio = factor / settings.coverDoublingFactor;
    return settings.coverProbability * (1 + ratio * ratio);
  }

  /** Senders offer urgent reports first, so they still precede the other new ones. */
  boolean finishesBeforeUrgent() {
    return settings.finishesBeforeUrgent && isActive();
  }

  boolean serializesTransfers() {
    return settings.serializesTransfers && isActive();
  }

  boolean offersSmallestFirst() {
    return settings.offersSmallestFirst && isActive();
  }

  /**
   * Returns whether enough of a report has been fetched for the rest to have priority. Otherwise a
   * peer could give priority to any junk by sending one chunk of it.
   */
  boolean isWorthFinishing(Candidate candidate) {
    long sizeBytes = candidate.offer().sizeBytes();
    return !isActive() || candidate.requiredBytes() < (1 - settings.minStartedFraction) * sizeBytes;
  }
}
