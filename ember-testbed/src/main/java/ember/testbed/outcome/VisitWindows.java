package ember.testbed.outcome;

import static ember.simulator.scenario.Scenario.SERVER;

import ember.testbed.timeline.Event;
import ember.testbed.timeline.Event.MeetingEvent;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The windows of a scenario's server visits. Visits that overlap run at once, each with its own
 * scenario time, so a batch that one of them records may list the reports of one that starts later.
 */
final class VisitWindows {
  /** For each start of a visit, the latest end of the visits that have started by then. */
  private final NavigableMap<Long, Long> endMicrosByStart = new TreeMap<>();

  VisitWindows(List<Event> timeline) {
    long endMicros = 0;
    for (Event event : timeline) {
      if (event instanceof MeetingEvent visit
          && visit.responder() == SERVER
          && !visit.isHealing()) {
        endMicros = Math.max(endMicros, visit.endMicros());
        endMicrosByStart.put(visit.timeMicros(), endMicros);
      }
    }
  }

  /** Returns {@code recordedMicros}, or the start of the last visit that may have run with it. */
  long correctReceiptMicros(long recordedMicros) {
    Map.Entry<Long, Long> window = endMicrosByStart.floorEntry(recordedMicros);
    Long lastStartMicros = window == null ? null : endMicrosByStart.lowerKey(window.getValue());
    return Math.max(recordedMicros, Objects.requireNonNullElse(lastStartMicros, recordedMicros));
  }
}
