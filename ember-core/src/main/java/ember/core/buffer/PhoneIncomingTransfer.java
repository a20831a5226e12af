package ember.core.buffer;

import ember.core.chunk.ChunkLayout;
import ember.core.chunk.ChunkPayload;
import ember.core.chunk.ChunkSink;
import ember.core.crypto.VerificationException;
import ember.core.meeting.IncomingTransfer;
import ember.core.meeting.RefusalReason;
import ember.core.network.ReportKind;
import ember.core.range.RangeSet;
import ember.core.report.ReportSummary;
import ember.core.report.VerifiedManifest;
import ember.core.routing.Candidate;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Admits one report into the buffer and stores its chunks, within space reserved beforehand. */
final class PhoneIncomingTransfer extends IncomingTransfer {
  /** A transfer of less than this share of a report is a trickle, and resets no idle time. */
  private static final double PROGRESS_SHARE = 0.02;

  private final PhoneParts parts;
  private final Buffer buffer;
  private final PhoneIntake intake;
  private @Nullable BufferEntry entry;
  private @Nullable ChunkSink sink;
  private final RangeSet initialChunks;
  private long reservedBytes;
  private long writtenBytes;

  PhoneIncomingTransfer(PhoneParts parts, PhoneIntake intake, Candidate candidate) {
    super(
        candidate.offerIndex(),
        candidate.offer(),
        candidate.missingChunks(),
        candidate.partial() == null);
    this.parts = parts;
    this.buffer = parts.buffer();
    this.intake = intake;
    this.entry = (BufferEntry) candidate.partial();
    this.initialChunks = entry == null ? RangeSet.EMPTY : entry.getChunks();
    buffer.getFetchedIds().add(candidate.offer().reportId());
    setReservation(candidate.requiredBytes());
  }

  private void setReservation(long sizeBytes) {
    buffer.changeReservation(sizeBytes - reservedBytes);
    reservedBytes = sizeBytes;
  }

  @Override
  public @Nullable RefusalReason admitManifest(VerifiedManifest manifest) {
    ReportSummary summary = manifest.getSummary();
    long fetchedBytes = ChunkLayout.countBytes(summary.sizeBytes(), getChunks());
    long requiredBytes = summary.priceBytes() - summary.sizeBytes() + fetchedBytes;
    setReservation(0);
    if (requiredBytes > buffer.getIntakeRoomBytes()) {
      return RefusalReason.BUFFER_FULL;
    }
    RefusalReason refusal = buffer.checkAdmission(summary);
    if (refusal != null) {
      return refusal;
    }
    if (summary.kind() != ReportKind.PREVIEW
        && buffer.isConflicted(summary)
        && !buffer.isRequested(summary.id())
        && !parts.policy().tryAdmitConflicted()) {
      return RefusalReason.CONFLICT_LIMIT;
    }
    int routingState = parts.policy().computeInitialState(getOffer());
    ReportState state = new ReportState(false, false, 0, routingState, buffer.getElapsedMillis());
    parts.store().createPartial(manifest, state);
    entry = buffer.addEntry(new StoredReport(summary, RangeSet.EMPTY, false, state));
    setReservation(fetchedBytes);
    return null;
  }

  @Override
  public boolean writeChunks(int firstIndex, int chunkCount, ChunkPayload payload)
      throws VerificationException {
    BufferEntry target = Objects.requireNonNull(entry);
    if (target.isRemoved) {
      return false;
    }
    if (sink == null) {
      sink = parts.store().openSink(target.getId());
    }
    sink.writeChunks(firstIndex, chunkCount, payload);
    RangeSet written = RangeSet.of(firstIndex, firstIndex + chunkCount);
    buffer.setChunks(target, target.getChunks().union(written));
    long sizeBytes = ChunkLayout.countBytes(target.summary.sizeBytes(), firstIndex, chunkCount);
    setReservation(Math.max(0, reservedBytes - sizeBytes));
    writtenBytes += sizeBytes;
    intake.recordReceivedBytes(sizeBytes);
    parts.policy().recordIntake(target, sizeBytes);
    return reservedBytes == 0 || !parts.policy().shouldCancelTransfer(intake);
  }

  @Override
  public boolean close() {
    setReservation(0);
    buffer.getFetchedIds().remove(getOffer().reportId());
    intake.recordTransferEnd();
    if (entry == null) {
      return false;
    }
    closeSink(entry);
    if (entry.isRemoved) {
      return false;
    }
    if (entry.isComplete()) {
      acceptReport(entry);
      return true;
    }
    if (!entry.isAccepted) {
      retainOrDiscardPartial(entry);
    }
    return false;
  }

  private void closeSink(BufferEntry target) {
    try {
      if (sink != null) {
        sink.close();
      }
    } catch (UncheckedIOException e) {
      // The chunks may not be durable, so they are fetched again.
      if (!target.isRemoved) {
        buffer.setChunks(target, target.getChunks().intersect(initialChunks));
      }
      throw e;
    }
  }

  private void acceptReport(BufferEntry target) {
    if (!target.isAccepted) {
      target.progressMillis = buffer.getElapsedMillis();
      buffer.acceptEntry(target);
      parts.policy().recordCompletion(target);
    }
    parts.store().acceptReport(target.getId(), target.getState());
  }

  /** A new partial that would exceed the partial share is not kept. Older ones are untouched. */
  private void retainOrDiscardPartial(BufferEntry target) {
    boolean isOverShare = buffer.getPartials().size() > 1 && buffer.isPartialShareExceeded(0);
    if (target.getChunks().isEmpty() || (needsManifest() && isOverShare)) {
      parts.store().discardPartial(target.getId());
      buffer.removeEntry(target);
    } else if (writtenBytes > 0) {
      if (writtenBytes >= PROGRESS_SHARE * target.summary.sizeBytes()) {
        target.progressMillis = buffer.getElapsedMillis();
      }
      target.isUploaded = false;
      parts.store().saveState(target.getId(), target.getState());
    }
  }
}
