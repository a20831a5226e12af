package ember.core.routing;

/**
 * The constants of {@link EmberPolicy}. Phones use the defaults; the simulator changes them to
 * measure each mechanism. journal/routing.md gives the gain of each. A share is a fraction of the
 * buffer's capacity. An instance must not change once a policy uses it.
 */
public final class EmberSettings {
  public final CourierSettings courier = new CourierSettings();

  public final SlowLinkSettings slowLink = new SlowLinkSettings();

  /** The allowance of an empty relay for promoted reports, as a share. */
  public double promotedShare = 0.06;

  /** That allowance falls with this power of the free space. */
  public double taperExponent = 5.5;

  /** The allowance for reports with no known second copy, as a share. It outlasts the others. */
  public double scarceShare = 0.012;

  /** A sender marks reports as scarce until they reach this share. */
  public double markedScarceShare = 0.011;

  /** In this many first meetings a relay also takes ordinary reports, so a manual test works. */
  public int trialMeetingCount = 2;

  /** Receipts that free less than this share a day open no allowance. */
  public double minDailyTurnoverShare = 0.016;

  /** The allowance for promoted reports is at least what receipts free in this many days. */
  public double promotedTurnoverDays = 3.5;

  /** The largest allowance for promoted reports that receipts open in this way, as a share. */
  public double maxTurnoverShare = 0.07;

  /** That allowance falls to zero at this share of free space, which is kept for scarce reports. */
  public double scarceReserveShare = 0.1;

  /** The allowance for scarce reports grows by what receipts free in this many days. */
  public double scarceTurnoverDays = 0.1;

  /**
   * A relay in a quiet city adds its free space beyond this share to the allowance of any tier.
   * Junk may be all that arrives there, and the rest is kept for when captures start.
   */
  public double quietReserveShare = 0.5;

  /** A city is quiet if a relay's daily intake of promoted reports is far below this share. */
  public double quietDailyShare = 0.022;

  /** The number of meetings over which a relay comes to believe that its city is quiet. */
  public double warmUpMeetingCount = 30;

  /**
   * A relay adds to the allowance of any tier the part of its free space that equals the part of
   * its reports that receipts delete in this many days.
   */
  public double drainDays = 1.3;

  /** A daily part below this does not count for {@link #drainDays}. */
  public double minDailyDrainFraction = 0.04;

  /** The time constant with which a spent allowance returns. */
  public double refillMinutes = 10;

  /**
   * The bytes that a relay promotes as cover for each scarce byte that it takes. More cover hides
   * reporters better, and costs score and second copies.
   */
  public double coverRatio = 0.33;

  /** The age that counts as much as one handover in the ranking of ordinary reports. */
  public double daysPerHandover = 8;

  /** A report fits a link if its missing bytes are at most this multiple of the link's capacity. */
  public double fitFactor = 0.9;

  /** The largest allowance, as a multiple of the usual link capacity. */
  public double linkAllowanceFactor = 0.4;

  /** A relay discards a partial after this time without progress. */
  public double relayPartialIdleHours = 36;

  /** Whether a sender ignores claims of handovers that cost the peer little. */
  public boolean limitsHandoverClaims = true;

  /** Whether a transfer is cancelled on a link far slower than usual. */
  public boolean cancelsOnSlowLink = true;

  /** Whether a courier withholds its cargo from other phones. */
  public boolean withholdsCargo = true;
}
