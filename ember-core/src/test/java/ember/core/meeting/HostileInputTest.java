package ember.core.meeting;

import static ember.core.chunk.ChunkLayout.CHUNK_BYTES;
import static ember.core.meeting.TestMesh.createReport;
import static ember.core.meeting.TestMesh.createReports;
import static ember.core.meeting.TestMesh.signBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import ember.core.chunk.ChunkLayout;
import ember.core.chunk.ProvenChunk;
import ember.core.crypto.SignedStatement;
import ember.core.meeting.TestMesh.Report;
import ember.core.network.ReportKind;
import ember.core.range.RangeSet;
import ember.core.receipt.BatchInventory;
import ember.core.reconciliation.DifferenceEstimator;
import ember.core.reconciliation.ElementHasher;
import ember.core.report.PaidManifest;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A scripted peer breaks one rule in each test. */
class HostileInputTest {
  private static final Message HELLO = new Message.Hello(BatchInventory.EMPTY, IntList.of());
  private static final List<Report> HELD = createReports(0, 2_000, 2 * CHUNK_BYTES);
  private static final Report FOREIGN = createReport(-1, 2 * CHUNK_BYTES);
  private static final RangeSet BOTH_CHUNKS = RangeSet.of(0, 2);

  private final Random random = new Random(1);
  private final TestPeer victim = new TestPeer(1).addReports(HELD);
  private final Meeting meeting = victim.startMeeting();

  @AfterEach
  void checkNothingWasDeletedOrLeaked() {
    meeting.close();
    assertThat(victim.openCount).isZero();
    assertThat(HELD).allMatch(report -> victim.contains(report.id()));
  }

  /** Delivers the messages, and returns everything that the victim then sends. */
  private List<Message> exchangeMessages(Message... messages) throws ProtocolViolationException {
    for (Message message : messages) {
      meeting.receiveMessage(message);
    }
    List<Message> replies = new ArrayList<>();
    for (Message reply = meeting.pollMessage(1); reply != null; reply = meeting.pollMessage(1)) {
      replies.add(reply);
    }
    return replies;
  }

  private void assertViolation(Message message, String expectedText) {
    assertThatThrownBy(() -> meeting.receiveMessage(message))
        .isInstanceOf(ProtocolViolationException.class)
        .hasMessageContaining(expectedText);
  }

  private static Offer createOffer(Report report) {
    RangeSet chunks = ChunkLayout.getAllChunks(report.sizeBytes());
    return new Offer(report.id(), report.sizeBytes(), ReportKind.NORMAL, 0, chunks);
  }

  private static Message createPage(Offer offer) {
    return new Message.Offers(List.of(offer), false);
  }

  private static Message createChunk(int index, ByteString data) {
    return new Message.Chunks(0, index, 1, new ProvenChunk(ByteString.EMPTY, data));
  }

  private LongList createRandomCells(int cellCount) {
    return LongArrayList.toList(random.longs(cellCount));
  }

  private void startDownload() throws ProtocolViolationException {
    exchangeMessages(HELLO, createPage(createOffer(FOREIGN)));
  }

  private void provokeSketch() throws ProtocolViolationException {
    assertThat(exchangeMessages(HELLO, new Message.Offers(List.of(createOffer(HELD.get(0))), true)))
        .hasAtLeastOneElementOfType(Message.Sketch.class);
  }

  @Test
  void messageBeforeHello() {
    assertViolation(new Message.Done(), "not Hello");
  }

  @Test
  void secondHello() throws Exception {
    exchangeMessages(HELLO);
    assertViolation(HELLO, "second or malformed Hello");
  }

  @Test
  void helloWithTooFewDigests() {
    assertViolation(new Message.Hello(null, IntList.of(1)), "malformed Hello");
  }

  @Test
  void endlessInventory() throws Exception {
    exchangeMessages(new Message.Hello(null, BatchInventory.EMPTY.computeBucketDigests()));
    Message page = new Message.Inventory(BatchInventory.EMPTY, true);
    for (int i = 0; i < MeetingLimits.MAX_INVENTORY_PAGES; i++) {
      exchangeMessages(page);
    }
    assertViolation(page, "unexpected page of the receipt inventory");
  }

  @Test
  void forgedBatch() throws Exception {
    exchangeMessages(HELLO);
    ByteString body = signBatch(1, 0, HELD.subList(0, 9)).getStatement().body();
    assertViolation(
        new Message.Batch(new SignedStatement(body, body.substring(0, 64))), "invalid receipt");
  }

  @Test
  void stormOfOneValidBatch() throws Exception {
    Message batch = new Message.Batch(signBatch(1, 0, List.of(FOREIGN)).getStatement());
    exchangeMessages(HELLO, batch);
    for (int i = 0; i < MeetingLimits.MAX_REDUNDANT_BATCHES; i++) {
      exchangeMessages(batch);
    }
    assertViolation(batch, "already held");
  }

  @Test
  void unrequestedPage() throws Exception {
    startDownload();
    assertViolation(createPage(createOffer(FOREIGN)), "unexpected page");
  }

  @Test
  void emptyPageThatPromisesMore() throws Exception {
    exchangeMessages(HELLO);
    assertViolation(new Message.Offers(List.of(), true), "unexpected page");
  }

  @Test
  void oversizedPage() throws Exception {
    exchangeMessages(HELLO);
    List<Offer> offers =
        Collections.nCopies(MeetingLimits.MAX_OFFERS_PER_PAGE + 1, createOffer(FOREIGN));
    assertViolation(new Message.Offers(offers, false), "unexpected page");
  }

  @Test
  void offerOfChunksBeyondTheReport() throws Exception {
    exchangeMessages(HELLO);
    assertViolation(
        createPage(new Offer(FOREIGN.id(), 1, ReportKind.NORMAL, 0, BOTH_CHUNKS)), "invalid size");
  }

  @Test
  void manifestOfAnotherReport() throws Exception {
    startDownload();
    assertViolation(new Message.Manifest(0, HELD.get(0).paidManifest()), "differs from offer");
  }

  @Test
  void offerThatOverstatesItsKind() throws Exception {
    Offer urgent = new Offer(FOREIGN.id(), FOREIGN.sizeBytes(), ReportKind.URGENT, 0, BOTH_CHUNKS);
    exchangeMessages(HELLO, createPage(urgent));
    assertViolation(new Message.Manifest(0, FOREIGN.paidManifest()), "differs from offer");
  }

  @Test
  void manifestWithoutPayment() throws Exception {
    startDownload();
    PaidManifest unpaid = new PaidManifest(FOREIGN.paidManifest().manifest(), ByteString.EMPTY);
    assertViolation(new Message.Manifest(0, unpaid), "invalid manifest or payment");
  }

  @Test
  void chunkBeforeTheManifest() throws Exception {
    startDownload();
    assertViolation(createChunk(0, TestPeer.CHUNK_DATA), "unrequested chunk");
  }

  @Test
  void repeatedChunk() throws Exception {
    startDownload();
    Message chunk = createChunk(0, TestPeer.CHUNK_DATA);
    exchangeMessages(new Message.Manifest(0, FOREIGN.paidManifest()), chunk);
    assertViolation(chunk, "unrequested chunk");
  }

  @Test
  void corruptChunkKeepsTheSoundOnes() throws Exception {
    startDownload();
    exchangeMessages(
        new Message.Manifest(0, FOREIGN.paidManifest()), createChunk(0, TestPeer.CHUNK_DATA));
    assertViolation(createChunk(1, ByteString.copyFromUtf8("x")), "corrupt chunk");
    assertThat(victim.getChunks(FOREIGN.id())).isEqualTo(RangeSet.of(0, 1));
  }

  @Test
  void fetchOfAReportThatWasNotOffered() throws Exception {
    exchangeMessages(HELLO);
    assertViolation(new Message.Fetch(32, BOTH_CHUNKS, true), "unknown offer index 32");
  }

  @Test
  void fetchBeyondTheOfferedChunks() throws Exception {
    exchangeMessages(HELLO);
    assertViolation(new Message.Fetch(0, RangeSet.of(0, 3), true), "invalid fetch");
  }

  @Test
  void secondFetchOfOneOffer() throws Exception {
    exchangeMessages(HELLO);
    exchangeMessages(new Message.Fetch(0, BOTH_CHUNKS, true));
    assertViolation(new Message.Fetch(0, BOTH_CHUNKS, true), "invalid fetch");
  }

  @Test
  void oneFetchTooMany() throws Exception {
    exchangeMessages(HELLO);
    exchangeMessages(new Message.MoreOffers(Integer.MAX_VALUE));
    for (int i = 0; i < MeetingLimits.MAX_OPEN_FETCHES; i++) {
      meeting.receiveMessage(new Message.Fetch(i, BOTH_CHUNKS, true));
    }
    assertViolation(new Message.Fetch(500, BOTH_CHUNKS, true), "invalid fetch");
  }

  @Test
  void claimToHaveStoredWhatWasNotSent() throws Exception {
    exchangeMessages(HELLO);
    assertViolation(new Message.Stored(0), "not sent whole");
    assertThat(victim.handedOverIds).isEmpty();
  }

  @Test
  void cancelWithoutAFetch() throws Exception {
    exchangeMessages(HELLO);
    assertViolation(new Message.Cancel(0), "not being sent");
  }

  @Test
  void endlessCancelsOfOneFetch() throws Exception {
    exchangeMessages(HELLO);
    exchangeMessages(new Message.Fetch(0, BOTH_CHUNKS, true), new Message.Cancel(0));
    assertViolation(new Message.Cancel(0), "not being sent");
  }

  @Test
  void requestAfterDone() throws Exception {
    exchangeMessages(HELLO, new Message.Done());
    assertViolation(new Message.MoreOffers(1), "after Done");
  }

  @Test
  void cellsThatNeverDecodeAreDeclinedAndOffersResume() throws Exception {
    exchangeMessages(HELLO);
    ByteString counters =
        DifferenceEstimator.computeCounters(new ElementHasher(7).computeElements(victim.listIds()));
    List<Message> replies =
        exchangeMessages(
            new Message.Sketch(7, counters, createRandomCells(24)), new Message.MoreOffers(1));
    int cellCount = 24;
    int requestCount = 0;
    while (replies.get(0) instanceof Message.MoreCells request) {
      replies =
          exchangeMessages(new Message.Cells(createRandomCells(request.totalCount() - cellCount)));
      cellCount = request.totalCount();
      requestCount++;
    }

    assertThat(requestCount).isEqualTo(MeetingLimits.MAX_CELL_REQUESTS);
    assertThat(replies)
        .hasExactlyElementsOfTypes(Message.SketchDeclined.class, Message.Offers.class);
    assertViolation(new Message.Sketch(8, counters, createRandomCells(24)), "unexpected");
  }

  @Test
  void unrequestedCells() throws Exception {
    exchangeMessages(HELLO);
    assertViolation(new Message.Cells(createRandomCells(1)), "unrequested cells");
  }

  @Test
  void requestForTooManyCells() throws Exception {
    provokeSketch();
    assertViolation(new Message.MoreCells(MeetingLimits.MAX_CELLS + 1), "invalid request");
  }

  @Test
  void endlessRequestsForOneMoreCell() throws Exception {
    provokeSketch();
    for (int i = 1; i <= MeetingLimits.MAX_CELL_REQUESTS; i++) {
      exchangeMessages(new Message.MoreCells(24 + i));
    }
    assertViolation(new Message.MoreCells(99), "invalid request");
  }

  @Test
  void differenceLargerThanItsCells() throws Exception {
    provokeSketch();
    assertViolation(
        new Message.Difference(IntArrayList.toList(random.ints(25)), true), "cannot come from");
  }

  @Test
  void endlessEmptyDifference() throws Exception {
    provokeSketch();
    assertViolation(new Message.Difference(IntList.of(), true), "cannot come from");
  }

  @Test
  void answerWithoutASketch() throws Exception {
    exchangeMessages(HELLO);
    assertViolation(new Message.Difference(IntList.of(), false), "was not sent");
  }
}
