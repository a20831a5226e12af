package ember.archive.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import ember.archive.bag.ReportTable;
import ember.archive.source.ArchiveSource;
import ember.archive.source.FileNames;
import ember.archive.source.UnsealedReport;
import ember.core.report.ReportId;
import ember.core.report.ReportMetadata;
import ember.disk.Disk;
import ember.disk.DiskFile;
import ember.disk.LocalDisk;
import ember.server.task.Progress;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * Exports receipted reports as a ZIP that Uwazi imports: {@code import.csv} with one entity for
 * each report, whose {@code attachments} column names the original. Uwazi's {@code file} column is
 * for documents that it converts to text, so photos and clips do not go there.
 */
public final class UwaziExporter {
  /** Whitespace that starts and ends with a line break. NUL is written as a space. */
  private static final Pattern LINE_BREAKS = Pattern.compile("\\v(?:[\\v\\h\\x00\\ufeff]*\\v)?");

  private final ReportExtractor extractor;
  private final Path staging;
  private final ZipOutputStream zip;
  private final List<UnsealedReport> reports = new ArrayList<>();

  private UwaziExporter(ReportExtractor extractor, Path staging, ZipOutputStream zip) {
    this.extractor = extractor;
    this.staging = staging;
    this.zip = zip;
  }

  /** Creates {@code zipFile}, which must not exist. It appears only once it is complete. */
  public static ExportResult exportZip(
      ArchiveSource source, Path zipFile, DateFilter filter, Progress progress) throws IOException {
    if (!zipFile.toString().endsWith(".zip") || Files.exists(zipFile)) {
      throw new IOException(zipFile + " must be a new file whose name ends in .zip");
    }
    Disk disk = new LocalDisk();
    ReportExtractor extractor = new ReportExtractor(disk, source, source.createUnsealer(), filter);
    Path staging = Files.createTempDirectory(zipFile.toAbsolutePath().getParent(), ".staging-");
    try {
      Path partial = staging.resolve("partial.zip");
      ExportResult result;
      try (DiskFile file = disk.openFile(partial, Disk.Mode.CREATE)) {
        try (ZipOutputStream zip =
            new ZipOutputStream(
                new BufferedOutputStream(Files.newOutputStream(partial), 1 << 16))) {
          result = new UwaziExporter(extractor, staging, zip).writeEntries(source, progress);
        }
        file.sync();
      }
      disk.rename(partial, zipFile);
      return result;
    } finally {
      for (String name : disk.listNames(staging)) {
        disk.delete(staging.resolve(name));
      }
      disk.delete(staging);
    }
  }

  private ExportResult writeEntries(ArchiveSource source, Progress progress) throws IOException {
    zip.setLevel(Deflater.NO_COMPRESSION);
    source.processAll(extractor.listCandidates(), progress, this::exportReport);
    reports.sort(Comparator.comparingLong(this::getReceiptTimeMillis));
    zip.putNextEntry(new ZipEntry("import.csv"));
    Writer text = new OutputStreamWriter(zip, UTF_8);
    ReportTable table = new ReportTable(text, "attachments");
    for (UnsealedReport report : reports) {
      table.addRow(
          report.id(),
          getEntryName(report),
          report.originalHash(),
          removeBlankLines(report.metadata()),
          getReceiptTimeMillis(report));
    }
    text.flush();
    return extractor.createResult(reports.size());
  }

  /**
   * Uwazi counts each blank line of the file as a failed row, also inside a quoted cell, and stops
   * the import after 25 in sequence or 500 in all.
   */
  private static ReportMetadata removeBlankLines(ReportMetadata metadata) {
    return new ReportMetadata(
        metadata.fileName(),
        metadata.captureTimeMillis(),
        removeBlankLines(metadata.note()),
        removeBlankLines(metadata.location()),
        removeBlankLines(metadata.pseudonym()),
        metadata.previewOf());
  }

  private static String removeBlankLines(String text) {
    return LINE_BREAKS.matcher(text).replaceAll("\n");
  }

  /** Stages the original first, since an entry that fails verification cannot be withdrawn. */
  private void exportReport(ReportId id) throws IOException {
    Path staged = staging.resolve(id.toString());
    UnsealedReport report = extractor.extractOriginal(id, staged);
    if (report != null) {
      synchronized (this) {
        zip.putNextEntry(new ZipEntry(getEntryName(report)));
        Files.copy(staged, zip);
        reports.add(report);
      }
      Files.delete(staged);
    }
  }

  private long getReceiptTimeMillis(UnsealedReport report) {
    return extractor.getBatch(report.id()).getServerTimeMillis();
  }

  private static String getEntryName(UnsealedReport report) {
    return report.id() + "-" + FileNames.makeSafeName(report.metadata().fileName());
  }
}
