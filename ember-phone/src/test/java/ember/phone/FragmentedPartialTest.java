package ember.phone;

import static org.assertj.core.api.Assertions.assertThat;

import ember.core.chunk.ChunkLayout;
import ember.core.meeting.Endpoint;
import ember.core.meeting.MeetingLimits;
import ember.core.meeting.Message;
import ember.core.meeting.Offer;
import ember.core.meeting.ProtocolViolationException;
import ember.core.range.RangeSet;
import ember.core.report.ReportId;
import ember.phone.card.LocalMeeting;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Partials with more ranges than one offer can name. */
class FragmentedPartialTest {
  private static final int CHUNK_COUNT = 2 * (MeetingLimits.MAX_CHUNK_RANGES + 2);

  @AutoClose private final TestNetwork network = new TestNetwork();

  @Test
  void courierDiscardsAPartialOnlyAfterTheServerHasEveryRange() throws IOException {
    TestPhone reporter = network.enrollPhone(1_000_000);
    ReportId reportId = reporter.capture(1, CHUNK_COUNT * ChunkLayout.CHUNK_BYTES - 4_000);
    List<TestPhone> couriers = List.of(network.enrollPhone(0), network.enrollPhone(0));
    for (int index = 0; index < CHUNK_COUNT; index++) {
      transferChunk(reporter, couriers.get(index % 2), index);
    }
    TestPhone courier = couriers.get(0);

    // The link fails before the last range, so the partial must stay.
    network.upload(
        courier,
        message ->
            !(message instanceof Message.Chunks chunks) || chunks.firstIndex() < CHUNK_COUNT - 2);
    assertThat(countPartialsAfterIdleTimeout(courier)).isOne();

    network.upload(courier);
    assertThat(countPartialsAfterIdleTimeout(courier)).isZero();
    network.upload(couriers.get(1));
    assertThat(network.listSavedReports()).containsExactly(reportId);
  }

  private static long countPartialsAfterIdleTimeout(TestPhone phone) throws IOException {
    phone.clockMillis.addAndGet(Duration.ofDays(3).toMillis());
    phone.getApi().openMeeting().close();
    return phone.getStatus().incompleteReportCount();
  }

  private static void transferChunk(TestPhone sender, TestPhone receiver, int chunkIndex)
      throws IOException {
    RangeSet chunks = RangeSet.of(chunkIndex, chunkIndex + 1);
    LocalMeeting.runMeeting(
        new LimitedOffers(sender.getApi().openMeeting(), chunks),
        receiver.getApi().openMeeting(),
        message -> true);
  }

  /** Offers only {@code chunks} of each report. */
  private record LimitedOffers(Endpoint meeting, RangeSet chunks) implements Endpoint {
    @Override
    public Message pollMessage(int maxChunkCount) {
      Message message = meeting.pollMessage(maxChunkCount);
      return message instanceof Message.Offers page
          ? new Message.Offers(page.offers().stream().map(this::limitOffer).toList(), false)
          : message;
    }

    private Offer limitOffer(Offer offer) {
      return new Offer(offer.reportId(), offer.sizeBytes(), offer.kind(), offer.hint(), chunks);
    }

    @Override
    public void receiveMessage(Message message) throws ProtocolViolationException {
      meeting.receiveMessage(message);
    }

    @Override
    public boolean isFinished() {
      return meeting.isFinished();
    }

    @Override
    public void close() {
      meeting.close();
    }
  }
}
