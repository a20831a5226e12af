package ember.simulator.attack;

import ember.simulator.scenario.MeetingTable;

/** What hostile phones know of a city's radios, which any of them can measure. */
public final class LinkSurvey {
  /** A meeting that moves less than this many tokens' worth moves about one usual report. */
  private static final int SLOW_MEETING_TOKEN_COUNT = 15;

  private LinkSurvey() {}

  /** Returns whether more than three quarters of the meetings between phones are slow. */
  public static boolean hasSlowLinks(MeetingTable meetings, long tokenBytes) {
    long slowBytes = SLOW_MEETING_TOKEN_COUNT * tokenBytes;
    long meetingCount = 0;
    long slowCount = 0;
    for (int index = 0; index < meetings.size(); index++) {
      if (!meetings.isServerVisit(index)) {
        meetingCount++;
        slowCount += meetings.getCapacityBytes(index) < slowBytes ? 1 : 0;
      }
    }
    return 4 * slowCount > 3 * meetingCount;
  }
}
