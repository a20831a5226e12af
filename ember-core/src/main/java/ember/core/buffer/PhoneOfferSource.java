package ember.core.buffer;

import ember.core.chunk.ChunkLayout;
import ember.core.meeting.MeetingLimits;
import ember.core.meeting.Offer;
import ember.core.meeting.OfferSource;
import ember.core.meeting.OutgoingTransfer;
import ember.core.range.RangeSet;
import ember.core.reconciliation.ReportIdSet;
import ember.core.report.ReportId;
import ember.core.routing.HandoverClaim;
import ember.core.routing.HeldReport;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Iterator;
import java.util.Random;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Offers a phone's reports to another phone, in the policy's order. */
final class PhoneOfferSource implements OfferSource {
  private final PhoneParts parts;
  private final ReportIdSet heldIds;
  private final Object2IntOpenHashMap<BufferEntry> sentChunkCounts = new Object2IntOpenHashMap<>(0);
  private @Nullable Iterator<HeldReport> reports;
  private long firstChunkMillis;
  private long transferBytes;

  PhoneOfferSource(PhoneParts parts, Random random) {
    this.heldIds = new CompleteReportIds(parts.buffer(), random);
    this.parts = parts;
  }

  @Override
  public @Nullable Offer pollOffer() {
    return pollUnheldOffer(reportId -> false);
  }

  /** Builds no offer for a skipped report, of which there may be 100,000. */
  @Override
  public @Nullable Offer pollUnheldOffer(Predicate<ReportId> isHeldByPeer) {
    if (reports == null) {
      reports = parts.policy().rankOffers();
    }
    while (reports.hasNext()) {
      BufferEntry entry = (BufferEntry) reports.next();
      if (entry.isComplete() && isHeldByPeer.test(entry.getId())) {
        continue;
      }
      RangeSet chunks = entry.getChunks().limitRanges(MeetingLimits.MAX_CHUNK_RANGES);
      if (!entry.isRemoved && !chunks.isEmpty()) {
        return entry.createOffer(parts.policy().computeHint(entry), chunks);
      }
    }
    return null;
  }

  @Override
  public @Nullable OutgoingTransfer openTransfer(ReportId reportId) {
    BufferEntry entry = parts.buffer().findEntry(reportId);
    return entry == null
        ? null
        : new PhoneOutgoingTransfer(parts, entry, count -> recordSentChunks(entry, count));
  }

  private void recordSentChunks(BufferEntry entry, int chunkCount) {
    if (sentChunkCounts.isEmpty()) {
      firstChunkMillis = parts.buffer().getElapsedMillis();
    }
    sentChunkCounts.addTo(entry, chunkCount);
    transferBytes += (long) chunkCount * ChunkLayout.CHUNK_BYTES;
  }

  @Override
  public ReportIdSet getHeldIds() {
    return heldIds;
  }

  @Override
  public void recordHandover(ReportId reportId) {
    BufferEntry entry = parts.buffer().findEntry(reportId);
    long transferMillis = parts.buffer().getElapsedMillis() - firstChunkMillis;
    HandoverClaim claim =
        new HandoverClaim(sentChunkCounts.getInt(entry), transferBytes, transferMillis);
    if (entry != null && parts.policy().acceptHandoverClaim(entry, claim)) {
      entry.routingState = parts.policy().computeStateAfterHandover(entry);
      entry.handoverCount++;
      parts.store().saveState(reportId, entry.getState());
    }
  }
}
