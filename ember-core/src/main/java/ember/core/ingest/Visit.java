package ember.core.ingest;

import com.google.protobuf.ByteString;
import ember.core.chunk.ChunkLayout;
import ember.core.meeting.IncomingTransfer;
import ember.core.meeting.Intake;
import ember.core.meeting.MeetingLimits;
import ember.core.meeting.MeetingStatistics;
import ember.core.meeting.Offer;
import ember.core.meeting.RefusalReason;
import ember.core.range.RangeSet;
import ember.core.receipt.BatchId;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** The server's intake in one meeting: it fetches every chunk that it lacks, in offer order. */
final class Visit implements Intake {
  /** Covers the bandwidth-delay product of a fast path. It costs no memory: TCP holds it back. */
  private static final long WINDOW_BYTES = 64L << 20;

  private record IndexedOffer(int index, Offer offer) {}

  final ByteString linkKey;
  final FetchScheduler fetchScheduler;

  // Written only under the monitor of Assemblies.
  int savingCount;
  volatile int unsignedCount;
  boolean isUploading;
  boolean isDrained;

  private final Assemblies assemblies;
  private final ReportSaver saver;
  private final BatchWriter batchWriter;
  private final MeetingStatistics statistics;
  private final Runnable wakeUpAction;
  private final Deque<IndexedOffer> offers = new ArrayDeque<>();
  private final Queue<BatchId> signedBatches = new ConcurrentLinkedQueue<>();
  private FetchScheduler.@Nullable Slot latestSlot;
  private @Nullable BatchId lastDeliveredBatch;
  private volatile @Nullable UncheckedIOException failure;

  Visit(
      ByteString linkKey,
      Assemblies assemblies,
      ReportSaver saver,
      BatchWriter batchWriter,
      FetchScheduler fetchScheduler,
      MeetingStatistics statistics,
      Runnable wakeUpAction) {
    this.linkKey = linkKey;
    this.assemblies = assemblies;
    this.saver = saver;
    this.batchWriter = batchWriter;
    this.fetchScheduler = fetchScheduler;
    this.statistics = statistics;
    this.wakeUpAction = wakeUpAction;
  }

  @Override
  public void addOffer(int offerIndex, Offer offer) {
    offers.add(new IndexedOffer(offerIndex, offer));
  }

  @Override
  public @Nullable IncomingTransfer startTransfer() {
    if (offers.isEmpty()) {
      return null;
    }
    FetchScheduler.Slot slot =
        latestSlot == null || latestSlot.isExhausted()
            ? fetchScheduler.requestSlot(wakeUpAction)
            : latestSlot;
    latestSlot = slot;
    if (!slot.isGranted()) {
      return null;
    }
    for (IndexedOffer next = offers.poll(); next != null; next = offers.poll()) {
      RangeSet chunks = selectChunks(next.offer());
      if (!chunks.isEmpty()) {
        slot.startFetch(ChunkLayout.countBytes(next.offer().sizeBytes(), chunks));
        return new VisitTransfer(this, assemblies, saver, slot, next.index(), next.offer(), chunks);
      }
    }
    releaseLatestSlot();
    return null;
  }

  @Override
  public boolean isTransferDeferred() {
    return latestSlot != null && latestSlot.isEmpty();
  }

  private void releaseLatestSlot() {
    if (latestSlot != null) {
      latestSlot.releaseIfUnused();
      latestSlot = null;
    }
  }

  private RangeSet selectChunks(Offer offer) {
    if (assemblies.subscribeIfComplete(this, offer.reportId())) {
      return RangeSet.EMPTY;
    }
    Assembly assembly = assemblies.findAssembly(offer.reportId());
    if (assembly != null && saver.assembleIfComplete(assembly, this)) {
      return RangeSet.EMPTY;
    }
    // Skipping the manifest leaves a short visit's bytes for the reports behind this one.
    if (assemblies.isStillDelayed(this, offer.reportId())) {
      statistics.recordRefusal(RefusalReason.CONFLICT_LIMIT);
      return RangeSet.EMPTY;
    }
    RangeSet missing =
        assembly == null ? offer.chunks() : offer.chunks().subtract(assembly.partialChunks);
    // A hostile phone can fragment an honest report's partial. One fetch must still cover it.
    return missing.getRangeCount() <= MeetingLimits.MAX_CHUNK_RANGES
        ? missing
        : offer.chunks().intersect(RangeSet.of(missing.getStart(0), missing.getUpperBound()));
  }

  @Override
  public boolean needsMoreOffers() {
    return offers.size() < MeetingLimits.MAX_OFFERS_PER_PAGE;
  }

  @Override
  public long getWindowBytes() {
    return WINDOW_BYTES;
  }

  @Override
  public @Nullable BatchId pollSignedBatch(boolean isIdle) {
    if (isIdle && !isDrained) {
      close();
    }
    UncheckedIOException currentFailure = failure;
    if (currentFailure != null) {
      throw currentFailure;
    }
    return signedBatches.poll();
  }

  @Override
  public boolean hasPendingReceipts() {
    // A batch is queued before unsignedCount falls, so this order of reads misses none.
    return unsignedCount > 0 || !signedBatches.isEmpty();
  }

  @Override
  public void close() {
    releaseLatestSlot();
    assemblies.markIdle(this);
    batchWriter.scheduleDueBatches();
  }

  /** Called under the monitor of {@link Assemblies}. */
  void deliverBatch(BatchId batchId) {
    if (!batchId.equals(lastDeliveredBatch)) {
      lastDeliveredBatch = batchId;
      signedBatches.add(batchId);
    }
  }

  /** Ends the meeting at its next poll, so that the phone tries again or goes to another server. */
  void reportFailure(UncheckedIOException storageFailure) {
    failure = storageFailure;
    wakeUp();
  }

  void wakeUp() {
    wakeUpAction.run();
  }
}
