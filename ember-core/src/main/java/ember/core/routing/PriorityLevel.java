package ember.core.routing;

/**
 * How many more hops a priority report is copied for. It travels in the high bits of an offer's
 * hint. A hostile sender claims {@link #TOP}, so a level selects an allowance and never lifts it.
 */
public final class PriorityLevel {
  /** The level of a reporter's own copy, and of relayed copies drawn as cover. */
  public static final int TOP = 3;

  private static final int HINT_SHIFT = 4;
  private static final int LEVEL_BITS = 2;

  private PriorityLevel() {}

  /** Combines {@code level} with the hint of the policy for normal reports. */
  public static int encodeHint(int level, int normalHint) {
    return level << HINT_SHIFT | normalHint;
  }

  public static int getHintLevel(int hint) {
    return (hint >> HINT_SHIFT) & TOP;
  }

  public static int getNormalHint(int hint) {
    return hint & ((1 << HINT_SHIFT) - 1);
  }

  /** Returns a routing state that is negative, unlike those of the policy for normal reports. */
  static int encodeState(int level, int meetingNumber) {
    return ~(meetingNumber << LEVEL_BITS | level);
  }

  /** Returns whether {@code report} was captured or taken as a member of a priority class. */
  static boolean hasState(HeldReport report) {
    return report.getRoutingState() < 0;
  }

  static int getStateLevel(HeldReport report) {
    return hasState(report) ? ~report.getRoutingState() & TOP : 0;
  }

  /** Returns the number of the meeting in which {@code report} arrived. */
  static int getMeetingNumber(HeldReport report) {
    return hasState(report) ? ~report.getRoutingState() >> LEVEL_BITS : 0;
  }
}
