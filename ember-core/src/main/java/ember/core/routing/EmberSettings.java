package ember.core.routing;

/**
 * The constants of {@link EmberPolicy}. Phones use the defaults; the simulator changes them to
 * measure each mechanism. journal/routing.md gives the gain of each. A share is a fraction of the
 * buffer's capacity. An instance must not change once a policy uses it.
 */
public final class EmberSettings {
  public final CourierSettings courier = new CourierSettings();

  /** The allowance of an empty relay for promoted reports, as a share. */
  public double promotedShare = 0.06;

  /** The allowance for reports with no known second copy, as a share. It outlasts the others. */
  public double scarceShare = 0.014;

  /** The allowance of an empty relay for reports that their sender only relays, as a share. */
  public double ordinaryShare = 0.002;

  /** A relay whose daily intake of promoted reports is below this share takes ordinary ones. */
  public double quietDailyShare = 0.06;

  /** The number of meetings over which a relay comes to believe that its city is quiet. */
  public double warmUpMeetingCount = 36;

  /** In this many first meetings a relay takes every tier alike, as a trial by hand expects. */
  public int trialMeetingCount = 2;

  /** The largest allowance that receipts can open, as a share. */
  public double maxTurnoverShare = 0.08;

  /** Receipts that free less than this share a day open no allowance. */
  public double minDailyTurnoverShare = 0.022;

  /** The share that only scarce reports may fill, unless receipts are freeing space. */
  public double scarceReserveShare = 0.15;

  /** The allowance falls with this power of the free space above the reserve. */
  public double taperExponent = 2;

  /** The allowance for promoted reports is at least what receipts free in this many days. */
  public double promotedTurnoverDays = 4;

  /**
   * The allowance for ordinary reports grows by the space that receipts free, and promoted reports
   * do not refill, in this many days.
   */
  public double ordinaryTurnoverDays = 1;

  /** The part of the intake of promoted reports that counts as refilling that space. */
  public double refillWeight = 0.65;

  /** The time constant with which a spent allowance returns. */
  public double refillMinutes = 10;

  /** The probability that a relay promotes a report of someone else, as cover for its own. */
  public double coverProbability = 0.08;

  /** The mean number of handovers after which a cover report is no longer promoted. */
  public double coverHandoverCount = 2;

  /** The age that counts as much as one handover in the ranking of ordinary reports. */
  public double daysPerHandover = 30;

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
