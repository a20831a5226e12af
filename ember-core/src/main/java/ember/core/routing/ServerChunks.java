package ember.core.routing;

import ember.core.chunk.ChunkLayout;
import ember.core.meeting.MeetingLimits;
import ember.core.range.RangeSet;
import ember.core.report.ReportId;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of incomplete reports that the server held at this courier's last upload. It is kept
 * only in memory: after a restart the courier fetches whole reports until its next upload.
 */
public final class ServerChunks {
  /** Bounds the memory, about 100 bytes each, and the time that the list takes in an upload. */
  public static final int MAX_REPORT_COUNT = 16_384;

  private final Map<ReportId, RangeSet> chunksByReport = new Object2ObjectOpenHashMap<>(0);

  public void addChunks(ReportId reportId, RangeSet chunks) {
    if (!isFull()) {
      chunksByReport.merge(reportId, chunks, RangeSet::union);
    }
  }

  public boolean isFull() {
    return chunksByReport.size() >= MAX_REPORT_COUNT;
  }

  /** Forgets everything, since a restored server may hold less than it did. */
  public void clearChunks() {
    chunksByReport.clear();
  }

  /** Returns whether the server lacks no chunk of {@code partial}'s report but those it holds. */
  public boolean isCompletedBy(HeldReport partial) {
    RangeSet chunks = chunksByReport.get(partial.getSummary().id());
    return chunks != null
        && chunks
            .union(partial.getChunks())
            .equals(ChunkLayout.getAllChunks(partial.getSummary().sizeBytes()));
  }

  /** Returns so few ranges that one fetch covers the rest, however a peer fragmented them. */
  @Nullable RangeSet findChunks(ReportId reportId) {
    RangeSet chunks = chunksByReport.get(reportId);
    return chunks == null ? null : chunks.limitRanges(MeetingLimits.MAX_CHUNK_RANGES - 1);
  }
}
