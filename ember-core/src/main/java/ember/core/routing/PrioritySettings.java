package ember.core.routing;

/**
 * The constants of {@link PriorityPolicy}; journal/previews.md gives the measurements behind them.
 * A share is a fraction of the buffer's capacity. An array is indexed by {@link PriorityLevel}. An
 * instance must not change once a policy uses it.
 */
public final class PrioritySettings {
  /** For how many meetings a relay offers a preview at each level, before it falls to level 0. */
  public int[] previewMeetingCounts = {0, 8, 8, 12};

  /** How many previews a relay takes at each level: near what an honest peer has. */
  public int[] previewAllowances = {8, 12, 4, 1};

  /** The probability that a copy of a preview keeps the top level, as cover for reporters. */
  public double previewCoverProbability = 0.1;

  public double relayPreviewShare = 0.1;

  /** What other reports leave free for previews on a relay. */
  public double relayPreviewReserveShare = 0.02;

  public double courierPreviewShare = 0.11;

  /** The part of its remaining preview share that a courier fills from one peer. */
  public double courierPreviewFraction = 0.18;

  /** The largest part of the usual link capacity that previews take, in each direction. */
  public double previewLinkFraction = 0.04;

  /** Beyond this share a courier treats urgent reports as normal ones. */
  public double courierUrgentShare = 0.15;

  /**
   * For how long a relayed urgent report keeps its priority with couriers. Unlimited, and with a
   * {@link #courierUrgentShare} of 0.3, it doubles the urgent reports saved. It is off because
   * urgent junk gains as much, at two points of score; turn it on where urgent reports matter more
   * than bytes (journal/previews.md).
   */
  public double urgentRelayHours = 0;

  /** For how many meetings a relay offers a copy of a requested report at each level. */
  public int[] requestedMeetingCounts = {0, 12, 24, 0};

  public double relayRequestedShare = 0.35;

  /** What other reports leave free for requested ones; on a courier, only while some are open. */
  public double requestedReserveShare = 0.07;

  public double courierRequestedShare = 0.5;

  /** A courier keeps free for requested reports what it took of them in this many recent days. */
  public double courierReserveDays = 1;

  /** The same for previews, whose reserve is nearly always used. */
  public double courierPreviewReserveDays = 3;

  /** The largest allowance for urgent or requested reports, as a part of the usual link. */
  public double fullReportLinkFraction = 0.5;
}
