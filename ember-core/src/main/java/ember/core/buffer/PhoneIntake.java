package ember.core.buffer;

import ember.core.chunk.ChunkLayout;
import ember.core.meeting.IncomingTransfer;
import ember.core.meeting.Intake;
import ember.core.meeting.MeetingStatistics;
import ember.core.meeting.Offer;
import ember.core.meeting.RefusalReason;
import ember.core.network.ReportKind;
import ember.core.range.RangeSet;
import ember.core.routing.Candidate;
import ember.core.routing.FetchPlan;
import ember.core.routing.MeetingView;
import org.jspecify.annotations.Nullable;

/** Lets the routing policy choose among one peer's offers, within the limits of the buffer. */
final class PhoneIntake implements Intake, MeetingView {
  /** Several times the bandwidth-delay product of Wi-Fi Direct, so that the link never idles. */
  private static final long WINDOW_BYTES = 2_000_000;

  private final PhoneParts parts;
  private final Buffer buffer;
  private final MeetingStatistics statistics;
  private final Runnable closeAction;
  private final long startMillis;
  private final FetchPlan plan;
  private long receivedBytes;
  private long firstFetchMillis;
  private long firstFetchBytes;
  private long transferMillis;
  private long transferBytes;
  private int startedTransferCount;
  private int openTransferCount;

  PhoneIntake(PhoneParts parts, MeetingStatistics statistics, Runnable closeAction) {
    this.parts = parts;
    this.buffer = parts.buffer();
    this.statistics = statistics;
    this.closeAction = closeAction;
    this.startMillis = buffer.getElapsedMillis();
    this.plan = parts.policy().createPlan(this);
  }

  @Override
  public void addOffer(int offerIndex, Offer offer) {
    plan.addOffer(offer, createCandidate(offerIndex, offer));
  }

  @Override
  public void endPage(boolean hasMore) {
    plan.endPage(hasMore);
  }

  /** Returns null if the offer adds nothing to what this phone holds or is fetching. */
  private @Nullable Candidate createCandidate(int offerIndex, Offer offer) {
    BufferEntry entry = buffer.findEntry(offer.reportId());
    if ((entry != null && entry.isComplete())
        || buffer.getFetchedIds().contains(offer.reportId())) {
      return null;
    }
    long sizeBytes = offer.sizeBytes();
    if (entry == null) {
      long overheadBytes = parts.priceEstimator().applyAsLong(sizeBytes) - sizeBytes;
      long requiredBytes = overheadBytes + ChunkLayout.countBytes(sizeBytes, offer.chunks());
      return new Candidate(offerIndex, offer, null, offer.chunks(), requiredBytes);
    }
    RangeSet missing = offer.chunks().subtract(entry.getChunks());
    if (missing.isEmpty()
        || sizeBytes != entry.summary.sizeBytes()
        || offer.kind() != entry.summary.kind()) {
      return null;
    }
    long requiredBytes = entry.isAccepted ? 0 : ChunkLayout.countBytes(sizeBytes, missing);
    return new Candidate(offerIndex, offer, entry, missing, requiredBytes);
  }

  @Override
  public @Nullable IncomingTransfer startTransfer() {
    Candidate selected;
    while ((selected = plan.pollCandidate()) != null) {
      // Another meeting may have changed the buffer since the offer arrived.
      Candidate current = createCandidate(selected.offerIndex(), selected.offer());
      if (current != null && !current.missingChunks().equals(selected.missingChunks())) {
        current = current.excludeChunks(current.missingChunks().subtract(selected.missingChunks()));
      }
      if (current == null) {
        continue;
      }
      if (hasRoomFor(current)) {
        // Previews are too short to measure a link by.
        if (current.offer().kind() != ReportKind.PREVIEW && startedTransferCount++ == 0) {
          firstFetchMillis = buffer.getElapsedMillis();
          firstFetchBytes = receivedBytes + statistics.getSentChunkBytes();
        }
        openTransferCount++;
        return new PhoneIncomingTransfer(parts, this, current);
      }
      statistics.recordRefusal(RefusalReason.BUFFER_FULL);
    }
    return null;
  }

  private boolean hasRoomFor(Candidate candidate) {
    if (candidate.partial() instanceof BufferEntry entry
        && !entry.isAccepted
        && buffer.isPartialShareExceeded(entry.getChargeBytes())) {
      return false;
    }
    return candidate.requiredBytes() <= buffer.getIntakeRoomBytes();
  }

  void recordReceivedBytes(long sizeBytes) {
    receivedBytes += sizeBytes;
    if (startedTransferCount > 0) {
      transferMillis = buffer.getElapsedMillis() - firstFetchMillis;
      transferBytes = receivedBytes + statistics.getSentChunkBytes() - firstFetchBytes;
    }
  }

  void recordTransferEnd() {
    openTransferCount--;
  }

  @Override
  public boolean needsMoreOffers() {
    return plan.needsMoreOffers();
  }

  @Override
  public long getWindowBytes() {
    return WINDOW_BYTES;
  }

  @Override
  public boolean serializesTransfers() {
    return parts.policy().serializesTransfers();
  }

  @Override
  public void close() {
    long roomBytes = buffer.getIntakeRoomBytes();
    for (Candidate candidate : plan.getRemainingCandidates()) {
      statistics.recordRefusal(
          candidate.requiredBytes() > roomBytes
              ? RefusalReason.BUFFER_FULL
              : RefusalReason.ROUTING_POLICY);
    }
    parts.policy().recordMeetingEnd(this);
    closeAction.run();
  }

  @Override
  public long getStartMillis() {
    return startMillis;
  }

  @Override
  public long getReceivedBytes() {
    return receivedBytes;
  }

  @Override
  public long getTransferMillis() {
    return transferMillis;
  }

  @Override
  public long getTransferBytes() {
    return transferBytes;
  }

  @Override
  public int getStartedTransferCount() {
    return startedTransferCount;
  }

  @Override
  public int getOpenTransferCount() {
    return openTransferCount;
  }
}
