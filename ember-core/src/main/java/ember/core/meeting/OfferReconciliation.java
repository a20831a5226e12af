package ember.core.meeting;

import ember.core.reconciliation.DifferenceEstimator;
import ember.core.reconciliation.ElementHasher;
import ember.core.reconciliation.HashedIds;
import ember.core.reconciliation.IbltDecoder;
import ember.core.reconciliation.RatelessIblt;
import ember.core.reconciliation.ReportIdSet;
import ember.core.reconciliation.SetDifference;
import ember.core.report.ReportId;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stops both sides from offering reports that the other holds, when pages of offers have shown that
 * their sets mostly overlap. The side that notices encodes its set, and the other decodes. It runs
 * at most once in a meeting, and if it fails the pages simply continue unfiltered.
 */
final class OfferReconciliation {
  /** Below this many held reports, the offers that they can waste cost less than a round trip. */
  private static final int MIN_SET_SIZE = 64;

  /** Large differences need 1.35 cells for each element; the margin often saves a round trip. */
  private static final double CELLS_PER_ELEMENT = 1.45;

  private static final double CELL_GROWTH_FACTOR = 1.25;

  /** As large as a chunk, so that other control messages wait no longer than behind one. */
  private static final int VALUES_PER_MESSAGE = 2_048;

  private sealed interface Role {}

  /** {@code receivedHashes} collects the peer's {@link Message.Difference} pages. */
  private record Encoder(long key, HashedIds held, IntSet receivedHashes) implements Role {}

  private record Decoder(HashedIds held, IbltDecoder iblt, int estimatedSize) implements Role {}

  private final ReportIdSet heldIds;
  private final Deque<Message> outbox = new ArrayDeque<>(0);
  private @Nullable Role role;
  private boolean isStarted;

  /** Once known, the held reports that the peer lacks. */
  private @Nullable Set<ReportId> missingAtPeer;

  private boolean isOverlapHigh;
  private boolean isSketchReceived;
  private int requestCount;

  /** The cells that the encoder has been asked for, in all. */
  private int requestedCellCount;

  /** The requested cells that may still arrive, also after decoding has ended. */
  private int expectedCellCount;

  OfferReconciliation(ReportIdSet heldIds) {
    this.heldIds = heldIds;
  }

  /** Looks at the later half of a page only, because senders rank their newest reports first. */
  void observePage(List<Offer> offers) {
    if (isStarted || heldIds.estimateSize() < MIN_SET_SIZE) {
      return;
    }
    List<Offer> sample = offers.subList(offers.size() / 2, offers.size());
    int heldCount = 0;
    for (Offer offer : sample) {
      heldCount += heldIds.contains(offer.reportId()) ? 1 : 0;
    }
    isOverlapHigh = 4 * heldCount >= 3 * sample.size();
  }

  /** Returns the message to send before a request for more offers, or null. */
  @Nullable Message pollSketch() {
    if (!isOverlapHigh || isStarted || isSketchReceived) {
      return null;
    }
    long key = heldIds.generateKey();
    isStarted = true;
    HashedIds held = new HashedIds(heldIds.listIds(), key);
    long[] elements = held.getElements();
    role = new Encoder(key, held, new IntOpenHashSet());
    requestedCellCount = Message.Sketch.CELL_COUNT;
    return new Message.Sketch(
        key,
        DifferenceEstimator.computeCounters(elements),
        LongArrayList.wrap(RatelessIblt.encodeCells(elements, 0, Message.Sketch.CELL_COUNT)));
  }

  /** Returns whether pages of offers must wait for the result. */
  boolean isRunning() {
    return role != null || !outbox.isEmpty();
  }

  /** Applies only to a report that is complete on this side. */
  boolean isHeldByPeer(ReportId reportId) {
    return missingAtPeer != null && !missingAtPeer.contains(reportId);
  }

  @Nullable Message pollMessage() {
    return outbox.poll();
  }

  void receiveMessage(Message.Reconciling message) throws ProtocolViolationException {
    if (message instanceof Message.Sketch sketch) {
      receiveSketch(sketch);
    } else if (message instanceof Message.Cells cells) {
      receiveCells(cells.cells());
    } else if (!(role instanceof Encoder encoder)) {
      throw new ProtocolViolationException("the peer answered a sketch that was not sent");
    } else if (message instanceof Message.MoreCells request) {
      encodeMoreCells(encoder, request.totalCount());
    } else if (message instanceof Message.Difference difference) {
      receiveDifference(encoder, difference);
    } else {
      endEncoding();
    }
  }

  private void receiveSketch(Message.Sketch sketch) throws ProtocolViolationException {
    if (isSketchReceived
        || (isStarted && (role == null || requestCount > 0))
        || sketch.counters().size() != DifferenceEstimator.COUNTER_COUNT
        || sketch.cells().size() != Message.Sketch.CELL_COUNT) {
      throw new ProtocolViolationException("unexpected or malformed sketch");
    }
    isSketchReceived = true;
    // When two sketches cross, the one with the greater key stands. With equal keys neither does.
    if (role instanceof Encoder encoder && encoder.key() >= sketch.key()) {
      role = encoder.key() == sketch.key() ? null : role;
      return;
    }
    isStarted = true;
    HashedIds held = new HashedIds(heldIds.listIds(), sketch.key());
    long[] elements = held.getElements();
    int estimatedSize =
        DifferenceEstimator.estimateDifference(
            DifferenceEstimator.computeCounters(elements), sketch.counters());
    IbltDecoder iblt = new IbltDecoder(elements);
    iblt.extendCapacity(Message.Sketch.CELL_COUNT);
    role = new Decoder(held, iblt, estimatedSize);
    expectedCellCount = Message.Sketch.CELL_COUNT;
    receiveCells(sketch.cells());
  }

  private void receiveCells(LongList cells) throws ProtocolViolationException {
    if (cells.isEmpty() || cells.size() > expectedCellCount) {
      throw new ProtocolViolationException("the peer sent " + cells.size() + " unrequested cells");
    }
    expectedCellCount -= cells.size();
    if (role instanceof Decoder decoder) {
      decoder.iblt().addCells(cells.toLongArray());
      if (decoder.iblt().isComplete()) {
        sendDifference(decoder);
      } else if (expectedCellCount == 0) {
        requestMoreCells(decoder);
      }
    }
  }

  private void requestMoreCells(Decoder decoder) {
    int cellCount = decoder.iblt().getCapacity();
    double estimatedCount = CELLS_PER_ELEMENT * decoder.estimatedSize();
    int totalCount =
        (int) Math.max(estimatedCount, CELL_GROWTH_FACTOR * cellCount) + Message.Sketch.CELL_COUNT;
    // With more cells than half the set, one offer in six is useful, and pages waste little.
    if (++requestCount > MeetingLimits.MAX_CELL_REQUESTS
        || totalCount > Math.min(MeetingLimits.MAX_CELLS, heldIds.estimateSize() / 2)) {
      role = null;
      outbox.add(new Message.SketchDeclined());
      return;
    }
    decoder.iblt().extendCapacity(totalCount);
    expectedCellCount = totalCount - cellCount;
    outbox.add(new Message.MoreCells(totalCount));
  }

  private void sendDifference(Decoder decoder) {
    SetDifference difference = decoder.iblt().splitDifference();
    role = null;
    missingAtPeer =
        decoder
            .held()
            .selectIds(new IntOpenHashSet(listShortHashes(difference.localOnly().toLongArray())));
    IntList hashes = listShortHashes(difference.peerOnly().toLongArray());
    int start = 0;
    do {
      int end = Math.min(hashes.size(), start + VALUES_PER_MESSAGE);
      outbox.add(new Message.Difference(hashes.subList(start, end), end < hashes.size()));
      start = end;
    } while (start < hashes.size());
  }

  private static IntList listShortHashes(long[] elements) {
    IntList hashes = new IntArrayList(elements.length);
    for (long element : elements) {
      hashes.add(ElementHasher.getShortHash(element));
    }
    return hashes;
  }

  private void encodeMoreCells(Encoder encoder, int totalCount) throws ProtocolViolationException {
    if (++requestCount > MeetingLimits.MAX_CELL_REQUESTS
        || totalCount <= requestedCellCount
        || totalCount > MeetingLimits.MAX_CELLS) {
      throw new ProtocolViolationException(
          "invalid request number " + requestCount + " for " + totalCount + " cells");
    }
    LongList cells =
        LongArrayList.wrap(
            RatelessIblt.encodeCells(encoder.held().getElements(), requestedCellCount, totalCount));
    requestedCellCount = totalCount;
    for (int start = 0; start < cells.size(); start += VALUES_PER_MESSAGE) {
      int end = Math.min(cells.size(), start + VALUES_PER_MESSAGE);
      outbox.add(new Message.Cells(cells.subList(start, end)));
    }
  }

  private void receiveDifference(Encoder encoder, Message.Difference difference)
      throws ProtocolViolationException {
    IntSet hashes = encoder.receivedHashes();
    int previousCount = hashes.size();
    hashes.addAll(difference.shortHashes());
    if (hashes.size() > requestedCellCount
        || (difference.hasMore() && hashes.size() == previousCount)) {
      throw new ProtocolViolationException(
          "a difference of "
              + hashes.size()
              + " cannot come from "
              + requestedCellCount
              + " cells");
    }
    if (!difference.hasMore()) {
      missingAtPeer = encoder.held().selectIds(hashes);
      endEncoding();
    }
  }

  private void endEncoding() {
    role = null;
    outbox.clear();
  }
}
