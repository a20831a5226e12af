package ember.core.meeting;

import ember.core.chunk.ChunkPayload;
import ember.core.meeting.SentOffers.Status;
import ember.core.range.RangeCursor;
import ember.core.report.PaidManifest;
import ember.core.report.ReportId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends pages of offers, and serves the peer's fetches in order. */
final class ReportSender {
  /** Lists the whole of a usual buffer, which holds about 27 reports. */
  private static final int FIRST_PAGE_OFFERS = 32;

  /** From this size on no page covers a useful part of a set, and the first is only a sample. */
  private static final int LARGE_SET_SIZE = 16_384;

  private static final int SAMPLE_PAGE_OFFERS = 6;

  private static final class OpenFetch {
    final int offerIndex;
    final int chunkCount;
    final RangeCursor cursor;
    boolean needsManifest;
    @Nullable OutgoingTransfer transfer;

    OpenFetch(Message.Fetch fetch) {
      this.offerIndex = fetch.offerIndex();
      this.chunkCount = fetch.chunks().countMembers();
      this.cursor = new RangeCursor(fetch.chunks());
      this.needsManifest = fetch.needsManifest();
    }
  }

  private final OfferSource source;
  private final OfferReconciliation reconciliation;
  private final MeetingStatistics statistics;
  private final SentOffers sentOffers = new SentOffers();
  private final Deque<OpenFetch> fetches = new ArrayDeque<>(4);
  private final Deque<Message> replies = new ArrayDeque<>(0);
  private int requestedOfferCount;
  private boolean hasMoreOffers = true;
  private @Nullable Offer nextOffer;

  ReportSender(
      OfferSource source, OfferReconciliation reconciliation, MeetingStatistics statistics) {
    this.source = source;
    this.reconciliation = reconciliation;
    this.statistics = statistics;
    boolean isLargeSet = source.getHeldIds().estimateSize() >= LARGE_SET_SIZE;
    this.requestedOfferCount = isLargeSet ? SAMPLE_PAGE_OFFERS : FIRST_PAGE_OFFERS;
  }

  void receiveMoreOffers(Message.MoreOffers message) throws ProtocolViolationException {
    if (requestedOfferCount > 0 || !hasMoreOffers || message.maxCount() < 1) {
      throw new ProtocolViolationException("unexpected request for offers: " + message);
    }
    requestedOfferCount = Math.min(message.maxCount(), MeetingLimits.MAX_OFFERS_PER_PAGE);
  }

  void receiveFetch(Message.Fetch fetch) throws ProtocolViolationException {
    if (sentOffers.getStatus(fetch.offerIndex()) != Status.OFFERED
        || fetches.size() + replies.size() >= MeetingLimits.MAX_OPEN_FETCHES
        || fetch.chunks().isEmpty()
        || fetch.chunks().getRangeCount() > MeetingLimits.MAX_CHUNK_RANGES
        || !fetch.chunks().subtract(sentOffers.getChunks(fetch.offerIndex())).isEmpty()) {
      throw new ProtocolViolationException("invalid fetch of offer " + fetch.offerIndex());
    }
    statistics.skippedChunkCount +=
        sentOffers.getChunks(fetch.offerIndex()).countMembers() - fetch.chunks().countMembers();
    sentOffers.setStatus(fetch.offerIndex(), Status.FETCHED);
    fetches.add(new OpenFetch(fetch));
  }

  void receiveCancel(Message.Cancel cancel) throws ProtocolViolationException {
    Status status = sentOffers.getStatus(cancel.offerIndex());
    OpenFetch oldest = fetches.peek();
    if (oldest != null && oldest.offerIndex == cancel.offerIndex()) {
      replies.add(abortFetch(oldest));
    } else if (status != Status.SERVED && status != Status.ABORTED) {
      throw new ProtocolViolationException("offer " + cancel.offerIndex() + " is not being sent");
    }
    sentOffers.setStatus(cancel.offerIndex(), Status.ENDED);
  }

  void receiveStored(Message.Stored stored) throws ProtocolViolationException {
    if (sentOffers.getStatus(stored.offerIndex()) != Status.SERVED) {
      throw new ProtocolViolationException("offer " + stored.offerIndex() + " was not sent whole");
    }
    sentOffers.setStatus(stored.offerIndex(), Status.ENDED);
    statistics.sentReportCount++;
    source.recordHandover(sentOffers.getReportId(stored.offerIndex()));
  }

  @Nullable Message pollControl() {
    boolean isPageDue = requestedOfferCount > 0 && !reconciliation.isRunning();
    return isPageDue ? createOfferPage() : replies.poll();
  }

  private Message.Offers createOfferPage() {
    List<Offer> page = new ArrayList<>();
    Predicate<ReportId> isHeldByPeer = reconciliation::isHeldByPeer;
    Offer offer = nextOffer;
    // A reconciliation may have ended since nextOffer was polled.
    if (offer == null || (offer.isComplete() && isHeldByPeer.test(offer.reportId()))) {
      offer = source.pollUnheldOffer(isHeldByPeer);
    }
    while (offer != null && page.size() < requestedOfferCount) {
      page.add(offer);
      sentOffers.addOffer(offer);
      offer = source.pollUnheldOffer(isHeldByPeer);
    }
    nextOffer = offer;
    hasMoreOffers = offer != null;
    requestedOfferCount = 0;
    return new Message.Offers(page, hasMoreOffers);
  }

  boolean hasData() {
    return !fetches.isEmpty();
  }

  /** Returns the chunks that the fetch being served asked for, or 0 if there is none. */
  int getOldestFetchChunkCount() {
    return fetches.isEmpty() ? 0 : fetches.getFirst().chunkCount;
  }

  @Nullable Message pollData(int maxChunkCount) {
    OpenFetch fetch = fetches.peek();
    if (fetch == null) {
      return null;
    }
    if (fetch.transfer == null) {
      fetch.transfer = source.openTransfer(sentOffers.getReportId(fetch.offerIndex));
    }
    OutgoingTransfer transfer = fetch.transfer;
    if (transfer == null) {
      return abortFetch(fetch);
    }
    if (fetch.needsManifest) {
      fetch.needsManifest = false;
      PaidManifest manifest = transfer.readManifest();
      return manifest == null
          ? abortFetch(fetch)
          : new Message.Manifest(fetch.offerIndex, manifest);
    }
    int firstIndex = fetch.cursor.getNextIndex();
    int chunkCount = Math.min(maxChunkCount, fetch.cursor.getRunLength());
    ChunkPayload payload = transfer.readChunks(firstIndex, chunkCount);
    if (payload == null) {
      return abortFetch(fetch);
    }
    statistics.sentChunkBytes += payload.getSizeBytes();
    fetch.cursor.advance(chunkCount);
    if (fetch.cursor.isAtEnd()) {
      endFetch(fetch, Status.SERVED);
    }
    return new Message.Chunks(fetch.offerIndex, firstIndex, chunkCount, payload);
  }

  private Message abortFetch(OpenFetch fetch) {
    endFetch(fetch, Status.ABORTED);
    return new Message.Unavailable(fetch.offerIndex);
  }

  private void endFetch(OpenFetch fetch, Status status) {
    fetches.removeFirst();
    sentOffers.setStatus(fetch.offerIndex, status);
    if (fetch.transfer != null) {
      fetch.transfer.close();
    }
  }

  void close(boolean isPeerDone) {
    if (!fetches.isEmpty()) {
      // Only the oldest fetch has an open transfer.
      endFetch(fetches.getFirst(), Status.ABORTED);
    }
    source.close(isPeerDone && !hasMoreOffers);
  }
}
