package ember.archive.dashboard;

import ember.archive.export.DateFilter;
import ember.archive.export.DateFilter.TimeField;
import ember.archive.index.IndexReader;
import ember.archive.index.IndexedReport;
import ember.archive.index.ReportSelection;
import ember.archive.source.FileNames;
import ember.core.report.ReportId;
import ember.core.report.ReportMetadata;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The searchable list of originals and previews. */
final class GalleryPage {
  private static final int PAGE_SIZE = 48;

  private final IndexReader index;
  private final StoreMonitor monitor;
  private final Pages pages;

  /** The fields of the search form. A time of day is optional, and refines its date. */
  record Search(
      String query,
      String since,
      String sinceTime,
      String until,
      String untilTime,
      boolean isByCapture,
      boolean isOriginalsOnly,
      boolean isPreviewsOnly) {
    ReportSelection getSelection() {
      if (isOriginalsOnly) {
        return ReportSelection.ORIGINALS;
      }
      return isPreviewsOnly ? ReportSelection.PREVIEWS : ReportSelection.ALL;
    }

    DateFilter parseFilter() {
      return DateFilter.parse(
          isByCapture ? TimeField.CAPTURE : TimeField.RECEIPT,
          formatBound(since, sinceTime),
          formatBound(until, untilTime));
    }

    private static String formatBound(String date, String time) {
      if (date.isEmpty() && !time.isEmpty()) {
        throw new IllegalArgumentException("the time " + time + " needs a date");
      }
      return time.isEmpty() ? date : date + "T" + time + "Z";
    }

    String formatUrl() {
      return "/?q=%s&since=%s&since_time=%s&until=%s&until_time=%s&time=%s&kind=%s"
          .formatted(
              FileNames.encodePercent(query),
              FileNames.encodePercent(since),
              FileNames.encodePercent(sinceTime),
              FileNames.encodePercent(until),
              FileNames.encodePercent(untilTime),
              isByCapture ? "capture" : "receipt",
              getSelection().name().toLowerCase(Locale.ROOT));
    }
  }

  /** {@code isOriginalSaved} is true for a preview whose original has arrived. */
  record Card(ReportView report, boolean isOriginalSaved) {}

  record View(
      Search search,
      List<Card> cards,
      String firstUrl,
      String nextUrl,
      String pendingCount,
      String problem,
      String error) {}

  GalleryPage(IndexReader index, StoreMonitor monitor, Pages pages) {
    this.index = index;
    this.monitor = monitor;
    this.pages = pages;
  }

  void showGallery(Context context) throws IOException {
    Search search =
        new Search(
            getParameter(context, "q"),
            getParameter(context, "since"),
            getParameter(context, "since_time"),
            getParameter(context, "until"),
            getParameter(context, "until_time"),
            getParameter(context, "time").equals("capture"),
            getParameter(context, "kind").equals("originals"),
            getParameter(context, "kind").equals("previews"));
    String before = getParameter(context, "before");
    List<IndexReader.Match> matches = List.of();
    String error = "";
    try {
      matches =
          index.searchReports(
              search.query(),
              search.getSelection(),
              search.parseFilter(),
              before.isEmpty() ? Long.MAX_VALUE : Long.parseLong(before),
              PAGE_SIZE + 1);
    } catch (IllegalArgumentException e) {
      context.status(HttpStatus.BAD_REQUEST);
      error = "Cannot search: " + e.getMessage();
    }
    long pendingCount = monitor.getIndexer().getPendingCount();
    pages.renderPage(
        context,
        "gallery",
        new View(
            search,
            createCards(matches.stream().limit(PAGE_SIZE).map(IndexReader.Match::report).toList()),
            before.isEmpty() ? "" : search.formatUrl(),
            matches.size() > PAGE_SIZE
                ? search.formatUrl() + "&before=" + matches.get(PAGE_SIZE - 1).sortKey()
                : "",
            pendingCount > 0 ? Pages.formatCount(pendingCount) : "",
            monitor.describeProblem(),
            error));
  }

  private List<Card> createCards(List<IndexedReport> reports) throws IOException {
    List<ReportId> savedIds =
        index.filterSavedIds(
            reports.stream().map(GalleryPage::findOriginalId).filter(Objects::nonNull).toList());
    return reports.stream()
        .map(
            report ->
                new Card(ReportView.fromReport(report), savedIds.contains(findOriginalId(report))))
        .toList();
  }

  private static @Nullable ReportId findOriginalId(IndexedReport report) {
    ReportMetadata.PreviewTarget target = report.metadata().previewOf();
    return target == null ? null : target.reportId();
  }

  private static String getParameter(Context context, String name) {
    return Objects.requireNonNullElse(context.queryParam(name), "").strip();
  }
}
