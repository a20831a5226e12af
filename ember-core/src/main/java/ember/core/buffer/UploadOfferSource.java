package ember.core.buffer;

import ember.core.meeting.MeetingLimits;
import ember.core.meeting.Offer;
import ember.core.meeting.OfferSource;
import ember.core.meeting.OutgoingTransfer;
import ember.core.network.ReportKind;
import ember.core.range.RangeSet;
import ember.core.report.ReportId;
import ember.core.routing.HeldReport;
import ember.core.routing.ServerChunks;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Offers the server every chunk that a phone holds, whatever the routing policy. */
final class UploadOfferSource implements OfferSource {
  private static final Comparator<HeldReport> UPLOAD_ORDER =
      Comparator.comparing(HeldReport::isConflicted)
          .thenComparing(report -> !report.isComplete())
          .thenComparing(report -> report.getSummary().kind() != ReportKind.PREVIEW)
          .thenComparing(report -> report.getSummary().kind() == ReportKind.NORMAL)
          .thenComparingLong(HeldReport::getProgressMillis);

  private final PhoneParts parts;
  private final Map<BufferEntry, RangeSet> offeredPartials = new Object2ObjectOpenHashMap<>(0);
  private @Nullable Iterator<HeldReport> reports;
  private @Nullable BufferEntry currentEntry;
  private RangeSet unofferedChunks = RangeSet.EMPTY;

  UploadOfferSource(PhoneParts parts) {
    this.parts = parts;
  }

  /** A report with more ranges than one offer can name gets several offers. */
  @Override
  public @Nullable Offer pollOffer() {
    if (reports == null) {
      reports = rankUploads();
    }
    while (currentEntry == null || currentEntry.isRemoved || unofferedChunks.isEmpty()) {
      if (!reports.hasNext()) {
        return null;
      }
      currentEntry = (BufferEntry) reports.next();
      unofferedChunks = currentEntry.getChunks();
    }
    RangeSet chunks = unofferedChunks.limitRanges(MeetingLimits.MAX_CHUNK_RANGES);
    unofferedChunks = unofferedChunks.subtract(chunks);
    if (!currentEntry.isAccepted) {
      offeredPartials.merge(currentEntry, chunks, RangeSet::union);
    }
    return currentEntry.createOffer(0, chunks);
  }

  private Iterator<HeldReport> rankUploads() {
    List<HeldReport> ranked = new ArrayList<>(parts.buffer().getReports());
    ranked.sort(UPLOAD_ORDER);
    return ranked.iterator();
  }

  @Override
  public @Nullable OutgoingTransfer openTransfer(ReportId reportId) {
    BufferEntry entry = parts.buffer().findEntry(reportId);
    return entry == null ? null : new PhoneOutgoingTransfer(parts, entry, chunkCount -> {});
  }

  @Override
  public void close(boolean isPeerDone) {
    if (!isPeerDone) {
      return;
    }
    ServerChunks serverChunks = parts.policy().getServerChunks();
    for (BufferEntry entry : parts.buffer().getPartials()) {
      if (Objects.equals(entry.getChunks(), offeredPartials.get(entry))) {
        entry.isUploaded = true;
        if (serverChunks != null) {
          serverChunks.addChunks(entry.getId(), entry.getChunks());
        }
        parts.store().saveState(entry.getId(), entry.getState());
      }
    }
  }
}
