package ember.core.routing;

import ember.core.meeting.Offer;
import ember.core.network.ReportKind;
import ember.core.report.ReportSummary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/**
 * The sending half of {@link PriorityPolicy}: the level of each report, and the order of offers.
 */
final class PriorityRanking {
  /** How many normal reports are offered before the first preview. */
  static final int LEADING_NORMAL_COUNT = 12;

  /** After those, one offer in this many is of a normal report. */
  static final int NORMAL_INTERVAL = 8;

  private final PrioritySettings settings;
  private final BufferView buffer;
  private final PreviewQueues previews;
  private final Random random;
  private final MeetingCounter meetings;

  PriorityRanking(
      PrioritySettings settings, BufferView buffer, PreviewQueues previews, Random random) {
    this.settings = settings;
    this.buffer = buffer;
    this.previews = previews;
    this.random = random;
    int latestNumber = 0;
    for (HeldReport report : buffer.getReports()) {
      latestNumber = Math.max(latestNumber, PriorityLevel.getMeetingNumber(report));
    }
    this.meetings = new MeetingCounter(latestNumber);
  }

  void recordMeeting(MeetingView meeting) {
    meetings.recordConnection(meeting);
  }

  int createCaptureState() {
    return PriorityLevel.encodeState(PriorityLevel.TOP, meetings.getCount());
  }

  /** Returns the state of a copy that was taken at {@code level}. */
  int drawCopyState(Offer offer, int level) {
    boolean isCover =
        level == PriorityLevel.TOP
            && offer.kind() == ReportKind.PREVIEW
            && random.nextDouble() < settings.previewCoverProbability;
    return PriorityLevel.encodeState(isCover ? level : Math.max(0, level - 1), meetings.getCount());
  }

  int computeLevel(HeldReport report) {
    ReportSummary summary = report.getSummary();
    if (summary.kind() == ReportKind.PREVIEW) {
      return report.isConflicted() ? 0 : computePreviewLevel(report);
    }
    if (buffer.isRequested(summary.id())) {
      // Every copy that preceded the request is a source, so the level does not mark the reporter.
      return PriorityLevel.hasState(report)
          ? computeCopyLevel(report, settings.requestedMeetingCounts)
          : PriorityLevel.TOP;
    }
    if (isPromotedUrgent(report)) {
      return PriorityLevel.TOP;
    }
    long ageMillis = buffer.getElapsedMillis() - report.getProgressMillis();
    boolean isRecent = ageMillis < settings.urgentRelayHours * TimeUnit.HOURS.toMillis(1);
    return summary.kind() == ReportKind.URGENT && isRecent && !report.isConflicted() ? 1 : 0;
  }

  /**
   * Hostile phones make all their junk urgent, so the flag counts only on own reports and their
   * cover.
   */
  private static boolean isPromotedUrgent(HeldReport report) {
    return report.getSummary().kind() == ReportKind.URGENT && OfferRanking.isPromoted(report);
  }

  /**
   * Returns whether {@code report} goes ahead of any backlog for its first copy. More copies than a
   * normal report gets would need more cover, which is mostly urgent junk.
   */
  static boolean isUncopiedUrgent(HeldReport report) {
    return report.getSummary().kind() == ReportKind.URGENT && OfferRanking.isUncopied(report);
  }

  private int computePreviewLevel(HeldReport preview) {
    return computeCopyLevel(preview, settings.previewMeetingCounts);
  }

  private int computeCopyLevel(HeldReport report, int[] meetingCounts) {
    int level = PriorityLevel.getStateLevel(report);
    return meetings.getCount() - PriorityLevel.getMeetingNumber(report) <= meetingCounts[level]
        ? level
        : 0;
  }

  /** Orders requested reports, uncopied urgent ones and the rest, and merges in the previews. */
  Iterator<HeldReport> rankOffers(Iterator<HeldReport> normalRanking) {
    List<HeldReport> requested = new ArrayList<>();
    List<HeldReport> urgent = new ArrayList<>();
    List<HeldReport> normal = new ArrayList<>();
    while (normalRanking.hasNext()) {
      HeldReport report = normalRanking.next();
      if (buffer.isRequested(report.getSummary().id())) {
        requested.add(report);
      } else {
        (isUncopiedUrgent(report) ? urgent : normal).add(report);
      }
    }
    Collections.shuffle(requested, random);
    int leadingCount = requested.size() + LEADING_NORMAL_COUNT;
    requested.addAll(urgent);
    requested.addAll(normal);
    return mergeRankings(requested.iterator(), leadingCount, rankPreviews());
  }

  private Iterator<HeldReport> rankPreviews() {
    Iterator<HeldReport> ranking = previews.rankPreviews(this::computePreviewLevel);
    if (buffer.getRole() == PhoneRole.RELAY) {
      return ranking;
    }
    List<HeldReport> offered = new ArrayList<>();
    while (ranking.hasNext()) {
      HeldReport preview = ranking.next();
      long ageMillis = buffer.getElapsedMillis() - preview.getProgressMillis();
      if (PriorityLevel.getStateLevel(preview) == PriorityLevel.TOP
          || ageMillis >= OfferRanking.OVERDUE_CARGO_MILLIS) {
        offered.add(preview);
      }
    }
    return offered.iterator();
  }

  private static Iterator<HeldReport> mergeRankings(
      Iterator<HeldReport> fullReports, int leadingCount, Iterator<HeldReport> previews) {
    return new Iterator<>() {
      private int offerCount;

      @Override
      public boolean hasNext() {
        return fullReports.hasNext() || previews.hasNext();
      }

      @Override
      public HeldReport next() {
        boolean isFullTurn = ++offerCount <= leadingCount || offerCount % NORMAL_INTERVAL == 0;
        return (isFullTurn && fullReports.hasNext()) || !previews.hasNext()
            ? fullReports.next()
            : previews.next();
      }
    };
  }
}
