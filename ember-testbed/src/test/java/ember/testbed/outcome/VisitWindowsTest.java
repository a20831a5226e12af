package ember.testbed.outcome;

import static ember.simulator.scenario.Scenario.SERVER;
import static org.assertj.core.api.Assertions.assertThat;

import ember.testbed.timeline.Event;
import ember.testbed.timeline.Event.MeetingEvent;
import java.util.List;
import org.junit.jupiter.api.Test;

final class VisitWindowsTest {
  private final VisitWindows visits =
      new VisitWindows(
          List.of(
              createMeeting(100, 200, SERVER, false),
              createMeeting(150, 250, SERVER, false),
              createMeeting(180, 190, 1, false),
              createMeeting(250, 350, SERVER, false),
              createMeeting(400, 500, SERVER, true),
              createMeeting(450, 550, SERVER, true)));

  private static Event createMeeting(long start, long end, int responder, boolean isHealing) {
    return new MeetingEvent(start, end, 0, responder, 1, List.of(), true, isHealing);
  }

  @Test
  void movesAReceiptToTheStartOfAnOverlappingVisit() {
    assertThat(visits.correctReceiptMicros(110)).isEqualTo(150);
  }

  @Test
  void keepsTheTimeIfNoLaterVisitOverlaps() {
    for (long recordedMicros : new long[] {50, 160, 260, 410, Long.MAX_VALUE}) {
      assertThat(visits.correctReceiptMicros(recordedMicros)).isEqualTo(recordedMicros);
    }
  }
}
