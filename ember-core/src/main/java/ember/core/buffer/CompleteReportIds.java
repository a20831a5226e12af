package ember.core.buffer;

import ember.core.reconciliation.ReportIdSet;
import ember.core.report.ReportId;
import java.util.List;
import java.util.Random;

/** A live view of the complete reports in a buffer. */
record CompleteReportIds(Buffer buffer, Random random) implements ReportIdSet {
  @Override
  public int estimateSize() {
    return buffer.getEntries().size();
  }

  @Override
  public boolean contains(ReportId reportId) {
    BufferEntry entry = buffer.findEntry(reportId);
    return entry != null && entry.isComplete();
  }

  @Override
  public List<ReportId> listIds() {
    return buffer.listCompleteIds();
  }

  @Override
  public long generateKey() {
    return random.nextLong();
  }
}
