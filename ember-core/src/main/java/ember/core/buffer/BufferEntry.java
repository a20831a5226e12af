package ember.core.buffer;

import ember.core.chunk.ChunkLayout;
import ember.core.meeting.Offer;
import ember.core.range.RangeSet;
import ember.core.report.ReportId;
import ember.core.report.ReportSummary;
import ember.core.routing.HeldReport;
import org.jspecify.annotations.Nullable;

/** The in-memory record of one held report. Only {@link Buffer} changes what it is charged. */
final class BufferEntry implements HeldReport {
  final ReportSummary summary;
  final boolean isOwn;

  /** Null while the report is complete, which saves an object for each report. */
  private @Nullable RangeSet partialChunks;

  /** Chunks that a crash or damage took out of a partial. Their space stays allocated. */
  private RangeSet unlistedChunks;

  boolean isAccepted;
  boolean isConflicted;
  boolean isUploaded;
  boolean isRemoved;
  int handoverCount;
  int routingState;
  long progressMillis;

  BufferEntry(StoredReport report) {
    this.summary = report.summary();
    this.isOwn = report.state().isOwn();
    this.isUploaded = report.state().isUploaded();
    this.handoverCount = report.state().handoverCount();
    this.routingState = report.state().routingState();
    this.progressMillis = report.state().progressMillis();
    this.unlistedChunks = report.unlistedChunks();
    setChunks(report.chunks());
    this.isAccepted = report.isAccepted() || isComplete();
  }

  ReportId getId() {
    return summary.id();
  }

  ReportState getState() {
    return new ReportState(isOwn, isUploaded, handoverCount, routingState, progressMillis);
  }

  Offer createOffer(int hint, RangeSet chunks) {
    return new Offer(getId(), summary.sizeBytes(), summary.kind(), hint, chunks);
  }

  void setChunks(RangeSet chunks) {
    if (partialChunks != null && chunks.countMembers() < partialChunks.countMembers()) {
      unlistedChunks = unlistedChunks.union(partialChunks);
    }
    boolean isComplete = chunks.countMembers() == ChunkLayout.countChunks(summary.sizeBytes());
    partialChunks = isComplete ? null : chunks;
  }

  /** Returns the price, less the missing ciphertext of a report that was never accepted. */
  long getChargeBytes() {
    if (isAccepted || partialChunks == null) {
      return summary.priceBytes();
    }
    RangeSet allocatedChunks =
        unlistedChunks.isEmpty() ? partialChunks : partialChunks.union(unlistedChunks);
    long storedBytes = ChunkLayout.countBytes(summary.sizeBytes(), allocatedChunks);
    return summary.priceBytes() - summary.sizeBytes() + storedBytes;
  }

  @Override
  public ReportSummary getSummary() {
    return summary;
  }

  @Override
  public RangeSet getChunks() {
    return partialChunks != null ? partialChunks : ChunkLayout.getAllChunks(summary.sizeBytes());
  }

  @Override
  public boolean isComplete() {
    return partialChunks == null;
  }

  @Override
  public boolean isAccepted() {
    return isAccepted;
  }

  @Override
  public boolean isOwn() {
    return isOwn;
  }

  @Override
  public boolean isConflicted() {
    return isConflicted;
  }

  @Override
  public int getHandoverCount() {
    return handoverCount;
  }

  @Override
  public long getProgressMillis() {
    return progressMillis;
  }

  @Override
  public int getRoutingState() {
    return routingState;
  }

  @Override
  public boolean isDeleted() {
    return isRemoved;
  }
}
