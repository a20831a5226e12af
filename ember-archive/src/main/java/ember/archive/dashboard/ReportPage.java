package ember.archive.dashboard;

import ember.archive.index.IndexReader;
import ember.archive.index.IndexedReport;
import ember.archive.request.Requester;
import ember.archive.source.ArchiveSource;
import ember.archive.source.DamageException;
import ember.archive.source.FileNames;
import ember.archive.source.JunkException;
import ember.archive.source.Unsealer;
import ember.core.network.ReportKind;
import ember.core.report.ReportId;
import ember.core.report.ReportMetadata.PreviewTarget;
import ember.core.report.ReportSummary;
import io.javalin.http.BadRequestResponse;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.javalin.http.NotFoundResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;

/** One report's details and its download. */
final class ReportPage {
  private final ArchiveSource source;
  private final Unsealer unsealer;
  private final IndexReader index;
  private final Pages pages;
  private final Requester requester;

  /**
   * The page's content.
   *
   * @param fullReportId empty unless the report is a preview that names a report
   * @param requestEndTime empty unless the full report is requested
   * @param isHashMismatch the full report has arrived, but is not the file that the preview names
   */
  record View(
      ReportView report,
      boolean isUrgent,
      boolean isConflicting,
      String fullReportId,
      boolean isFullReportSaved,
      boolean isHashMismatch,
      String originalSha256,
      String requestEndTime,
      boolean canRequest) {}

  ReportPage(
      ArchiveSource source,
      Unsealer unsealer,
      IndexReader index,
      Requester requester,
      Pages pages) {
    this.requester = requester;
    this.source = source;
    this.unsealer = unsealer;
    this.index = index;
    this.pages = pages;
  }

  /** Returns the report that the path's {@code id} names. */
  IndexedReport getReport(Context context) throws IOException {
    String id = context.pathParam("id");
    IndexedReport report =
        id.matches("[0-9a-f]{64}") ? index.findReport(ReportId.fromHex(id)) : null;
    if (report == null) {
      throw new NotFoundResponse("The archive has no such report.");
    }
    return report;
  }

  void showReport(Context context) throws IOException, DamageException {
    IndexedReport report = getReport(context);
    ReportSummary summary =
        source.readRecord(report.batchId()).reports().stream()
            .filter(candidate -> candidate.id().equals(report.id()))
            .findAny()
            .orElseThrow(() -> new DamageException("its batch no longer lists it"));
    PreviewTarget target = report.metadata().previewOf();
    ReportId fullId = target == null ? null : target.reportId();
    IndexedReport full = fullId == null ? null : index.findReport(fullId);
    Instant requestEndTime = fullId == null ? null : requester.readRequests().get(fullId);
    pages.renderPage(
        context,
        "report",
        new View(
            ReportView.fromReport(report),
            summary.kind() == ReportKind.URGENT,
            index.hasConflict(summary.tokenFingerprints()),
            Objects.toString(fullId, ""),
            full != null,
            target != null && full != null && !full.originalHash().equals(target.originalHash()),
            target == null ? "" : HexFormat.of().formatHex(target.originalHash().toByteArray()),
            requestEndTime == null ? "" : Pages.formatTime(requestEndTime.toEpochMilli()),
            requester.hasKey()));
  }

  /** Requests the original that the path's preview names, and returns to the preview's page. */
  void requestOriginal(Context context) throws IOException {
    IndexedReport preview = getReport(context);
    PreviewTarget target = preview.metadata().previewOf();
    if (target == null || target.reportId() == null || !requester.hasKey()) {
      throw new BadRequestResponse(
          "A request needs a preview that names a report, and the request key.");
    }
    try {
      requester.changeRequests(List.of(target.reportId()), List.of());
    } catch (IllegalArgumentException listFull) {
      throw new BadRequestResponse("Not requested: " + listFull.getMessage() + ".");
    }
    context.redirect("/reports/" + preview.id(), HttpStatus.SEE_OTHER);
  }

  /** Decrypts twice, so that no byte is sent before the whole report has been verified. */
  void downloadOriginal(Context context) throws IOException, DamageException, JunkException {
    IndexedReport report = getReport(context);
    unsealer.unsealReport(report.batchId(), report.id(), OutputStream.nullOutputStream());
    String name = FileNames.encodePercent(FileNames.makeSafeName(report.metadata().fileName()));
    context.contentType("application/octet-stream");
    context.header("Content-Disposition", "attachment; filename*=UTF-8''" + name);
    context.res().setContentLengthLong(report.sizeBytes());
    unsealer.unsealReport(report.batchId(), report.id(), context.res().getOutputStream());
  }
}
