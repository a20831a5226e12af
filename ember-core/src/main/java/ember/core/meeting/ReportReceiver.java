package ember.core.meeting;

import ember.core.chunk.ChunkLayout;
import ember.core.crypto.VerificationException;
import ember.core.range.RangeCursor;
import ember.core.range.RangeSet;
import ember.core.report.ManifestVerifier;
import ember.core.report.ReportSummary;
import ember.core.report.VerifiedManifest;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Passes the peer's offers to the intake, fetches what it selects, and checks what arrives. */
final class ReportReceiver {
  private static final int MAX_REQUESTED_OFFERS = 256;

  private static final class OpenFetch {
    final IncomingTransfer transfer;
    final int chunkCount;
    final RangeCursor cursor;
    boolean needsManifest;
    long remainingBytes;

    /** A cancelled fetch stays queued until the sender ends it, and its data is dropped. */
    boolean isClosed;

    OpenFetch(IncomingTransfer transfer, RangeSet chunks) {
      this.transfer = transfer;
      this.chunkCount = chunks.countMembers();
      this.cursor = new RangeCursor(chunks);
      this.needsManifest = transfer.needsManifest();
      this.remainingBytes = ChunkLayout.countBytes(transfer.getOffer().sizeBytes(), chunks);
    }
  }

  private final Intake intake;
  private final ReceiptExchange receipts;
  private final OfferReconciliation reconciliation;
  private final ManifestVerifier verifier;
  private final MeetingStatistics statistics;
  private final Deque<OpenFetch> fetches = new ArrayDeque<>(4);
  private final Deque<Message> replies = new ArrayDeque<>(4);
  private int offerCount;
  private long outstandingBytes;
  private boolean isPageExpected = true;
  private boolean peerHasMoreOffers;
  private boolean isPlanStale;

  ReportReceiver(
      Intake intake,
      ReceiptExchange receipts,
      OfferReconciliation reconciliation,
      ManifestVerifier verifier,
      MeetingStatistics statistics) {
    this.intake = intake;
    this.receipts = receipts;
    this.reconciliation = reconciliation;
    this.verifier = verifier;
    this.statistics = statistics;
  }

  /** Makes the next poll ask the intake again, because its answer may have changed. */
  void invalidatePlan() {
    isPlanStale = true;
  }

  void receiveOffers(Message.Offers page) throws ProtocolViolationException {
    int pageSize = page.offers().size();
    if (!isPageExpected
        || pageSize > MeetingLimits.MAX_OFFERS_PER_PAGE
        || (pageSize == 0 && page.hasMore())) {
      throw new ProtocolViolationException("unexpected page of " + pageSize + " offers");
    }
    for (Offer offer : page.offers()) {
      checkOffer(offer);
      if (receipts.answerOffer(offer.reportId())) {
        statistics.recordRefusal(RefusalReason.ALREADY_RECEIPTED);
      } else {
        intake.addOffer(offerCount, offer);
      }
      offerCount++;
    }
    isPageExpected = false;
    peerHasMoreOffers = page.hasMore() && offerCount < MeetingLimits.MAX_OFFERS_PER_MEETING;
    intake.endPage(peerHasMoreOffers);
    if (peerHasMoreOffers) {
      reconciliation.observePage(page.offers());
    }
    invalidatePlan();
  }

  private static void checkOffer(Offer offer) throws ProtocolViolationException {
    if (offer.sizeBytes() < 1
        || offer.sizeBytes() > ChunkLayout.MAX_SIZE_BYTES
        || offer.chunks().isEmpty()
        || offer.chunks().getRangeCount() > MeetingLimits.MAX_CHUNK_RANGES
        || offer.chunks().getUpperBound() > ChunkLayout.countChunks(offer.sizeBytes())) {
      throw new ProtocolViolationException("invalid size or chunks in offer " + offer.reportId());
    }
  }

  void receiveManifest(Message.Manifest message) throws ProtocolViolationException {
    OpenFetch fetch = getOldestFetch(message.offerIndex());
    if (!fetch.needsManifest) {
      throw new ProtocolViolationException("unrequested manifest of offer " + message.offerIndex());
    }
    fetch.needsManifest = false;
    VerifiedManifest manifest;
    try {
      manifest = verifier.verifyManifest(message.paidManifest());
    } catch (VerificationException e) {
      statistics.recordRefusal(RefusalReason.INVALID_PAYMENT);
      throw new ProtocolViolationException("invalid manifest or payment: " + e.getMessage());
    }
    Offer offer = fetch.transfer.getOffer();
    ReportSummary summary = manifest.getSummary();
    if (!summary.id().equals(offer.reportId())
        || summary.sizeBytes() != offer.sizeBytes()
        || summary.kind() != offer.kind()) {
      throw new ProtocolViolationException("the manifest differs from offer " + offer.reportId());
    }
    RefusalReason refusal = fetch.transfer.admitManifest(manifest);
    if (refusal != null) {
      statistics.recordRefusal(refusal);
      cancelFetch(fetch);
    }
  }

  void receiveChunks(Message.Chunks message) throws ProtocolViolationException {
    OpenFetch fetch = getOldestFetch(message.offerIndex());
    if (fetch.needsManifest
        || message.firstIndex() != fetch.cursor.getNextIndex()
        || message.chunkCount() < 1
        || message.chunkCount() > fetch.cursor.getRunLength()) {
      throw new ProtocolViolationException("unrequested chunk " + message.firstIndex());
    }
    fetch.cursor.advance(message.chunkCount());
    if (!fetch.isClosed) {
      writeChunks(fetch, message);
    }
    if (fetch.cursor.isAtEnd()) {
      fetches.removeFirst();
      if (closeFetch(fetch)) {
        statistics.receivedReportCount++;
        replies.add(new Message.Stored(message.offerIndex()));
      }
    }
    invalidatePlan();
  }

  private void writeChunks(OpenFetch fetch, Message.Chunks message)
      throws ProtocolViolationException {
    try {
      if (!fetch.transfer.writeChunks(
          message.firstIndex(), message.chunkCount(), message.payload())) {
        cancelFetch(fetch);
        return;
      }
    } catch (VerificationException e) {
      statistics.recordRefusal(RefusalReason.CORRUPT_CHUNK);
      throw new ProtocolViolationException("corrupt chunk: " + e.getMessage());
    }
    long sizeBytes = fetch.transfer.getOffer().sizeBytes();
    long writtenBytes =
        ChunkLayout.countBytes(sizeBytes, message.firstIndex(), message.chunkCount());
    fetch.remainingBytes -= writtenBytes;
    outstandingBytes -= writtenBytes;
    statistics.receivedChunkBytes += message.payload().getSizeBytes();
  }

  void receiveUnavailable(Message.Unavailable message) throws ProtocolViolationException {
    closeFetch(getOldestFetch(message.offerIndex()));
    fetches.removeFirst();
  }

  private OpenFetch getOldestFetch(int offerIndex) throws ProtocolViolationException {
    OpenFetch fetch = fetches.peek();
    if (fetch == null || fetch.transfer.getOfferIndex() != offerIndex) {
      throw new ProtocolViolationException("unrequested data for offer " + offerIndex);
    }
    return fetch;
  }

  private void cancelFetch(OpenFetch fetch) {
    replies.add(new Message.Cancel(fetch.transfer.getOfferIndex()));
    closeFetch(fetch);
  }

  /** Returns whether the fetch completed its report. */
  private boolean closeFetch(OpenFetch fetch) {
    invalidatePlan();
    if (fetch.isClosed) {
      return false;
    }
    fetch.isClosed = true;
    outstandingBytes -= fetch.remainingBytes;
    return fetch.transfer.close();
  }

  @Nullable Message pollRequest() {
    if (!replies.isEmpty() || !isPlanStale) {
      return replies.poll();
    }
    // A full window keeps the link busy, and the link may die before more offers are of any use.
    Message request = outstandingBytes < intake.getWindowBytes() ? planRequest() : null;
    isPlanStale = request != null || intake.isTransferDeferred();
    return request;
  }

  private @Nullable Message planRequest() {
    IncomingTransfer transfer =
        fetches.size() < MeetingLimits.MAX_OPEN_FETCHES ? intake.startTransfer() : null;
    if (transfer != null) {
      return startFetch(transfer);
    }
    if (!peerHasMoreOffers || isPageExpected || !intake.needsMoreOffers()) {
      return null;
    }
    // Pages grow, so that a meeting which needs few offers gets few.
    Message request = new Message.MoreOffers(Math.min(2 * offerCount, MAX_REQUESTED_OFFERS));
    isPageExpected = true;
    Message sketch = reconciliation.pollSketch();
    if (sketch == null) {
      return request;
    }
    replies.add(request);
    return sketch;
  }

  private Message.Fetch startFetch(IncomingTransfer transfer) {
    RangeSet chunks = transfer.getChunks().limitRanges(MeetingLimits.MAX_CHUNK_RANGES);
    OpenFetch fetch = new OpenFetch(transfer, chunks);
    fetches.add(fetch);
    outstandingBytes += fetch.remainingBytes;
    return new Message.Fetch(transfer.getOfferIndex(), chunks, fetch.needsManifest);
  }

  /** Returns the chunks that the fetch being received asked for; the maximum if there is none. */
  int getOldestFetchChunkCount() {
    return fetches.isEmpty() ? Integer.MAX_VALUE : fetches.getFirst().chunkCount;
  }

  /** Returns whether nothing is awaited from the peer and the intake selects nothing. */
  boolean isIdle() {
    return !isPageExpected && !isPlanStale && fetches.isEmpty() && replies.isEmpty();
  }

  /** Closes every transfer and then the intake, also if one of them throws. */
  void close() {
    UncheckedIOException failure = null;
    for (OpenFetch fetch : fetches) {
      try {
        closeFetch(fetch);
      } catch (UncheckedIOException e) {
        failure = e;
      }
    }
    intake.close();
    if (failure != null) {
      throw failure;
    }
  }
}
