package ember.core.routing;

/**
 * The constants that apply while a phone's usual meeting moves about one report.
 * journal/slow-links.md gives the gain of each. A factor is a multiple of the usual link capacity.
 * An instance must not change once a policy uses it.
 */
public final class SlowLinkSettings {
  /**
   * Links are slow if a usual meeting moves less than this, and less than {@link #maxLinkShare}.
   */
  public double maxLinkBytes = 16_000_000;

  /** As {@link #maxLinkBytes}, as a share of the buffer. */
  public double maxLinkShare = 0.125;

  /**
   * A report fits if its missing bytes are at most this factor. Every hostile phone has a report of
   * any size, so a lower limit excludes only honest phones; a higher one leaves more unfinished.
   */
  public double fitFactor = 1.25;

  /** The allowance for promoted reports, as a factor. */
  public double allowanceFactor = 1.5;

  /** The probability that a relay promotes a tiny arrival as cover. */
  public double coverProbability = 0.007;

  /** That probability doubles at this size, as a factor, and grows with the square of the size. */
  public double coverDoublingFactor = 0.39;

  /** Whether promoted reports are offered smallest first. */
  public boolean offersSmallestFirst = true;

  /** Whether the shorter of two opposite transfers gets the whole link. */
  public boolean serializesTransfers = true;

  /** Whether a courier finishes started reports before it starts urgent ones. */
  public boolean finishesBeforeUrgent = true;

  /** A courier gives priority to finishing a report once this part of it has been fetched. */
  public double minStartedFraction = 0.2;
}
