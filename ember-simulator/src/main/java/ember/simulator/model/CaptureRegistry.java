package ember.simulator.model;

import ember.core.report.ReportId;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The reports that honest phones made. Every other report is of hostile origin. Thread-safe. */
public final class CaptureRegistry {
  private final Map<ReportId, Integer> captureIndexes = new ConcurrentHashMap<>();
  private final @Nullable ReportId[] reportIds;
  private final @Nullable ReportId[] previewIds;
  private final IndexTable honestIds = new IndexTable();

  public CaptureRegistry(int captureCount) {
    reportIds = new ReportId[captureCount];
    previewIds = new ReportId[captureCount];
  }

  /** Adds a report before any other phone can see it. */
  public synchronized void addCapture(int captureIndex, ReportId id) {
    reportIds[captureIndex] = id;
    captureIndexes.put(id, captureIndex);
    honestIds.addEntry(IndexTable.computeKey(id), captureIndex);
  }

  /** Returns the report of a row of {@code reports.csv}, or null if the capture was refused. */
  public @Nullable ReportId findReportId(int captureIndex) {
    return reportIds[captureIndex];
  }

  /** Returns the row of {@code reports.csv} of a report, or null for junk or a preview. */
  public @Nullable Integer findCaptureIndex(ReportId id) {
    return captureIndexes.get(id);
  }

  public boolean isJunk(ReportId id) {
    return !honestIds.containsKey(IndexTable.computeKey(id));
  }

  /** Adds the preview of a capture before any other phone can see it. */
  public synchronized void addPreview(int captureIndex, ReportId id) {
    previewIds[captureIndex] = id;
    honestIds.addEntry(IndexTable.computeKey(id), captureIndex);
  }

  /** Returns the preview of a row of {@code reports.csv}, or null if it has none. */
  public @Nullable ReportId findPreviewId(int captureIndex) {
    return previewIds[captureIndex];
  }
}
