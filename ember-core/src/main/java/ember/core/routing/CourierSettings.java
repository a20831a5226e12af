package ember.core.routing;

/**
 * The constants with which a courier selects its cargo. Phones use the defaults; the simulator
 * changes them to measure each mechanism. An instance must not change once a policy uses it.
 */
public final class CourierSettings {
  /** A report fits a link if its missing bytes are at most this multiple of the link's capacity. */
  public double fitFactor = 0.7;

  /** Whether a courier with spare space starts reports on a link far slower than usual. */
  public boolean usesSlowLinks = true;

  /** Whether a courier skips the chunks that the server already holds. */
  public boolean skipsServerChunks = true;

  /** Whether a courier that is nearly full discards idle partials before it has uploaded them. */
  public boolean discardsPartials = true;

  /** A courier that link time limits reads this many offers before it selects one. */
  public int minOfferCount = 96;

  /** The part of a link's capacity during which a meeting rarely ends. */
  public double safeCapacityFraction = 0.5;

  /** A courier takes the largest of this many leading offers during a meeting's safest part. */
  public int lookahead = 8;

  /** Whether a courier whose buffer fills refuses reports with a tagged token. */
  public boolean refusesConflicted = true;

  /** Whether a courier without spare space cancels a transfer on a link far slower than usual. */
  public boolean cancelsOnSlowLink = true;
}
