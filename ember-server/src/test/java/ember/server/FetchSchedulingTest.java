package ember.server;

import static ember.server.ServerFixture.CHUNK_BYTES;
import static ember.server.ServerFixture.REPORTS;
import static ember.server.ServerFixture.createPhone;
import static ember.server.ServerThreads.FETCH_SLOT_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import ember.server.load.SyntheticPhone;
import ember.server.load.SyntheticReport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with every slot held by a link that has stalled after its first chunk. */
class FetchSchedulingTest {
  private static final SyntheticReport STALLED = REPORTS.createReport(2 * CHUNK_BYTES);
  private static final SyntheticReport REPORT = REPORTS.createReport(100);

  private final SyntheticPhone phone = createPhone(REPORT);
  private ServerFixture fixture;
  private List<VirtualLink> stalledLinks;

  @BeforeEach
  void occupyAllSlots() throws IOException {
    fixture = ServerFixture.createNetwork();
    stalledLinks = openStalledLinks(FETCH_SLOT_COUNT);
  }

  @Test
  void visitsWaitInOrderForAReleasedSlot() throws IOException {
    SyntheticPhone laterPhone = createPhone(REPORTS.createReport(100));
    VirtualLink first = fixture.connect(phone);
    VirtualLink second = fixture.connect(laterPhone);
    assertThat(runToEnd(first)).isFalse();
    assertThat(runToEnd(second)).isFalse();

    stalledLinks.get(0).close();

    assertThat(runToEnd(second)).isFalse();
    assertThat(runToEnd(first)).isTrue();
    assertThat(runToEnd(second)).isTrue();
    assertThat(phone.countHeldReports() + laterPhone.countHeldReports()).isZero();
  }

  @Test
  void visitsThatEndWithoutAFetchReleaseTheirSlots() throws IOException {
    List<VirtualLink> cutLinks = openStalledLinks(2);
    VirtualLink redundant = openStalledLinks(1).get(0);
    VirtualLink link = fixture.connect(phone);
    assertThat(runToEnd(link)).isFalse();

    cutLinks.get(1).close();
    runToEnd(stalledLinks.get(0));
    cutLinks.get(0).close();
    advanceClock(200);

    assertThat(runToEnd(redundant)).isTrue();
    assertThat(runToEnd(link)).isTrue();
  }

  @Test
  void slotOfAStalledLinkIsReassignedAndItsTransferContinues() throws IOException {
    VirtualLink link = fixture.connect(phone);
    assertThat(runToEnd(link)).isFalse();
    advanceClock(499);
    assertThat(runToEnd(link)).isFalse();

    advanceClock(1);

    assertThat(runToEnd(link)).isTrue();
    assertThat(runToEnd(stalledLinks.get(0))).isTrue();
    fixture.assertSavedExactly(List.of(REPORT, STALLED));
  }

  @Test
  void noVisitWaitsBeyondTheQueueTimeout() throws IOException {
    openStalledLinks(2 * FETCH_SLOT_COUNT);
    VirtualLink link = fixture.connect(phone);
    assertThat(runToEnd(link)).isFalse();
    advanceClock(9_999);
    assertThat(runToEnd(link)).isFalse();

    advanceClock(1);

    assertThat(runToEnd(link)).isTrue();
  }

  @Test
  void visitsThatEndWhileOthersWaitShareADelayedBatch() throws IOException {
    VirtualLink link = fixture.connect(phone);
    assertThat(runToEnd(link)).isFalse();
    openStalledLinks(4);
    runToEnd(stalledLinks.get(0));
    advanceClock(199);
    assertThat(runToEnd(link)).isFalse();

    advanceClock(1);

    assertThat(runToEnd(link)).isTrue();
    assertThat(fixture.readRecords()).hasSize(1);
    fixture.assertSavedExactly(List.of(REPORT, STALLED));
  }

  @Test
  void courierDoesNotWaitBehindOtherPhones() throws IOException {
    fixture.enrollCourier(phone, 1_000_000);

    assertThat(runToEnd(fixture.connect(phone))).isTrue();
    assertThat(phone.countHeldReports()).isZero();
  }

  private List<VirtualLink> openStalledLinks(int linkCount) throws IOException {
    List<VirtualLink> links = new ArrayList<>();
    for (int i = 0; i < linkCount; i++) {
      links.add(fixture.connect(createPhone(STALLED)));
      links.get(i).exchangeMessages(1);
    }
    return links;
  }

  private void advanceClock(long millis) {
    fixture.elapsedMillis += millis;
    fixture.server.getIngest().checkFetchTimer();
    fixture.server.getIngest().checkBatchTimer();
  }

  /** Returns whether the meeting has finished once neither side has a message. */
  private static boolean runToEnd(VirtualLink link) {
    link.exchangeMessages(Integer.MAX_VALUE);
    return link.server().isFinished();
  }
}
