package ember.archive.dashboard;

import ember.archive.index.IndexedReport;
import ember.archive.source.FileNames;
import ember.archive.source.Receipts;
import ember.core.report.ReportMetadata;
import ember.disk.ByteSizes;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Pattern;

/** One report's text for the templates. */
record ReportView(
    String id,
    String fileName,
    String fileType,
    boolean isImage,
    boolean isPreview,
    boolean isEmptyPreview,
    String size,
    String captureTime,
    String receiptTime,
    String batch,
    String sha256,
    String note,
    String location,
    String pseudonym) {
  private static final Pattern IMAGE_TYPE = Pattern.compile("JPE?G|PNG|GIF");

  static ReportView fromReport(IndexedReport report) {
    ReportMetadata metadata = report.metadata();
    String fileName = FileNames.makeSafeName(metadata.fileName());
    int dotIndex = fileName.lastIndexOf('.');
    String type = dotIndex < 0 ? "FILE" : fileName.substring(dotIndex + 1).toUpperCase(Locale.ROOT);
    boolean isPreview = metadata.previewOf() != null;
    return new ReportView(
        report.id().toString(),
        fileName,
        type,
        isPreview || IMAGE_TYPE.matcher(type).matches(),
        isPreview,
        isPreview && report.sizeBytes() == 0,
        ByteSizes.formatSize(report.sizeBytes()),
        Pages.formatTime(metadata.captureTimeMillis()),
        Pages.formatTime(report.receiptTimeMillis()),
        Receipts.formatBatchId(report.batchId()),
        HexFormat.of().formatHex(report.originalHash().toByteArray()),
        metadata.note(),
        metadata.location(),
        metadata.pseudonym());
  }
}
