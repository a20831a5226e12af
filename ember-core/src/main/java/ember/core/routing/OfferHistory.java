package ember.core.routing;

import ember.core.report.ReportId;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * The reports that a courier's recent peers offered. One that a second peer offers has many copies,
 * so another courier is likely to carry it. It is kept only in memory.
 */
final class OfferHistory {
  /** About four days of a courier's meetings. */
  static final int MAX_REPORT_COUNT = 1_024;

  /** A usual buffer's reports. A hostile peer can mark no more by repeating honest IDs. */
  static final int MAX_MEETING_REPORT_COUNT = 32;

  /** The start of the meeting in which each report was first offered, oldest first. */
  private final Object2LongLinkedOpenHashMap<ReportId> meetingMillisByReport =
      new Object2LongLinkedOpenHashMap<>(0);

  private long meetingMillis = -LinkHistory.MIN_MEETING_INTERVAL_MILLIS;
  private int meetingReportCount;

  /**
   * Records {@code candidates}. Omits those that an earlier peer offered, unless scarce or started.
   */
  List<Candidate> excludeRepeated(List<Candidate> candidates, MeetingView meeting) {
    if (meeting.getStartMillis() >= meetingMillis + LinkHistory.MIN_MEETING_INTERVAL_MILLIS) {
      meetingMillis = meeting.getStartMillis();
      meetingReportCount = 0;
    }
    List<Candidate> remaining = new ArrayList<>(candidates.size());
    for (Candidate candidate : candidates) {
      boolean isRepeated = recordOffer(candidate.offer().reportId()) < meetingMillis;
      if (!isRepeated || candidate.partial() != null || candidate.getTier() == Tier.SCARCE) {
        remaining.add(candidate);
      }
    }
    return remaining;
  }

  /** Returns the start of the meeting in which the report was first offered. */
  private long recordOffer(ReportId reportId) {
    if (meetingReportCount < MAX_MEETING_REPORT_COUNT
        && !meetingMillisByReport.containsKey(reportId)) {
      meetingReportCount++;
      meetingMillisByReport.put(reportId, meetingMillis);
      if (meetingMillisByReport.size() > MAX_REPORT_COUNT) {
        meetingMillisByReport.removeFirstLong();
      }
    }
    return meetingMillisByReport.getOrDefault(reportId, meetingMillis);
  }
}
