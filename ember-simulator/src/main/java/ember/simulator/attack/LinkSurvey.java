package ember.simulator.attack;

import ember.simulator.scenario.MeetingTable;
import java.util.stream.IntStream;

/** What hostile phones know of a city's radios, which any of them can measure. */
public final class LinkSurvey {
  /** A meeting that moves less than this many tokens' worth moves about one usual report. */
  private static final int SLOW_MEETING_TOKEN_COUNT = 15;

  private LinkSurvey() {}

  /** Returns whether more than three quarters of the meetings between phones are slow. */
  public static boolean hasSlowLinks(MeetingTable meetings, long tokenBytes) {
    return IntStream.range(0, meetings.size())
            .filter(index -> !meetings.isServerVisit(index))
            .map(
                index ->
                    meetings.getCapacityBytes(index) < SLOW_MEETING_TOKEN_COUNT * tokenBytes
                        ? 1
                        : 0)
            .average()
            .orElse(0)
        > 0.75;
  }
}
