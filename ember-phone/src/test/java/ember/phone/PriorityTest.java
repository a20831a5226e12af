package ember.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import ember.core.crypto.SignedStatement;
import ember.core.meeting.Endpoint;
import ember.core.meeting.Message;
import ember.core.meeting.Offer;
import ember.core.receipt.BatchInventory;
import ember.core.report.ReportId;
import ember.core.report.ReportMetadata;
import ember.core.request.RequestFormat;
import ember.core.request.RequestList;
import ember.core.routing.PriorityLevel;
import ember.core.routing.PriorityPolicy;
import ember.core.routing.Tier;
import ember.disk.fake.FakeDisk;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Previews, urgency and requests on real phones under the default policy. */
class PriorityTest {
  private static final long QUOTA_BYTES = 12_000_000;
  private static final int ORIGINAL_BYTES = 200_000;

  private final TestNetwork network = new TestNetwork();

  @AfterEach
  void closeNetwork() throws IOException {
    network.close();
  }

  private TestPhone enrollPhone(long quotaBytes, long bufferBytes, boolean isCourier)
      throws IOException {
    TestPhone phone = new TestPhone(new FakeDisk());
    phone.options.setPolicy(PriorityPolicy.FACTORY);
    phone.enroll(network, network.createInvitation(quotaBytes, isCourier), bufferBytes);
    return phone;
  }

  private TestPhone enrollRelay(long quotaBytes) throws IOException {
    return enrollPhone(quotaBytes, TestPhone.BUFFER_BYTES, false);
  }

  private static CaptureOutcome.Captured captureReport(
      TestPhone phone, int seed, int sizeBytes, CaptureDetails details) throws IOException {
    return (CaptureOutcome.Captured) phone.tryCapture(seed, sizeBytes, details);
  }

  @Test
  void onlyAnOriginalAboveTheThresholdGetsAPreviewWhileTokensLast() throws IOException {
    // This quota includes one preview token.
    TestPhone phone = enrollRelay(300_000);
    CaptureDetails details = CaptureDetails.of("photo");
    assertThat(captureReport(phone, 1, 64_000, details).previewId()).isNull();
    ReportId previewId = captureReport(phone, 2, 64_001, details).previewId();
    assertThat(phone.verifyCompleteReports()).hasSize(3).contains(previewId);
    assertThat(captureReport(phone, 3, 64_001, details).previewId()).isNull();
    assertThat(
            phone.tryCapture(
                4,
                1,
                details.withPreview(new Preview(Preview.Mode.WITHOUT_ORIGINAL, ByteString.EMPTY))))
        .isEqualTo(
            new CaptureOutcome.Refused(
                CaptureOutcome.Reason.PREVIEW_QUOTA, "no preview token is left"));
  }

  @Test
  void previewWithTheLongestTextsFitsAndItsReceiptLeavesTheOriginal() throws IOException {
    TestPhone reporter = enrollRelay(QUOTA_BYTES);
    String escapedField = "\u0001".repeat(ReportMetadata.MAX_FIELD_BYTES);
    Preview preview =
        new Preview(
            Preview.Mode.WITH_ORIGINAL, ByteString.copyFrom(new byte[Preview.MAX_THUMBNAIL_BYTES]));
    CaptureDetails details =
        CaptureDetails.of("😀".repeat(256))
            .withNote("😀".repeat(1024))
            .withLocation(escapedField)
            .withPseudonym(escapedField)
            .withPreview(preview);
    CaptureOutcome.Captured captured = captureReport(reporter, 1, ORIGINAL_BYTES, details);
    TestPhone courier = enrollPhone(0, ORIGINAL_BYTES / 2, true);

    TestNetwork.meet(reporter, courier);
    assertThat(courier.createInspector().listReports())
        .singleElement()
        .satisfies(
            info ->
                assertThat(TestPhone.parseManifest(info).sizeBytes()).isBetween(6_000L, 8_000L));
    network.upload(courier);
    TestNetwork.meet(reporter, courier);

    assertThat(network.listSavedReports()).containsExactly(captured.previewId());
    assertThat(reporter.verifyCompleteReports()).containsExactly(captured.id());
    assertThat(reporter.listProgress()).containsExactly(PhoneStatus.Progress.ONLY_ON_THIS_PHONE);
  }

  @Test
  void previewThatWasDamagedAtTheStartIsOfferedOnceRepaired() throws IOException {
    TestPhone reporter = enrollRelay(QUOTA_BYTES);
    ReportId previewId =
        captureReport(reporter, 1, ORIGINAL_BYTES, CaptureDetails.of("photo")).previewId();
    TestPhone intactCopy = reporter.copy();
    reporter.flipBit(TestPhone.getReportPath(previewId), 5);
    TestPhone courier = enrollPhone(0, ORIGINAL_BYTES / 2, true);
    TestNetwork.meet(reporter, courier);
    assertThat(courier.verifyCompleteReports()).isEmpty();
    reporter.kill();
    assertThat(reporter.getStatus().incompleteReportCount()).isOne();

    TestNetwork.meet(reporter, intactCopy);
    assertThat(reporter.getStatus().incompleteReportCount()).isZero();
    courier.clockMillis.addAndGet(3_600_000);
    TestNetwork.meet(reporter, courier);
    assertThat(courier.verifyCompleteReports()).containsExactly(previewId);
  }

  @Test
  void urgentCaptureFallsBackWhenItsTokensRunOut() throws IOException {
    // This quota includes two urgent tokens.
    TestPhone phone = enrollRelay(QUOTA_BYTES);
    CaptureDetails details = CaptureDetails.of("clip").withUrgency(true);
    List<Boolean> results = new ArrayList<>();
    for (int seed = 0; seed < 3; seed++) {
      results.add(captureReport(phone, seed, ORIGINAL_BYTES, details).isUrgent());
    }
    assertThat(results).containsExactly(true, true, false);
  }

  @Test
  void fullRelayAnswersARequestThatSurvivedAPowerLoss() throws IOException {
    TestPhone reporter = enrollRelay(QUOTA_BYTES);
    ReportId requestedId = reporter.capture(1, ORIGINAL_BYTES);
    ReportId otherId = reporter.capture(2, ORIGINAL_BYTES);
    TestPhone relay = enrollPhone(QUOTA_BYTES, 4_000_000, false);
    relay.capture(3, 2_500_000);
    relay.capture(4, 950_000);
    network.requestReports(requestedId);
    network.upload(relay, message -> !(message instanceof Message.Fetch));
    relay.losePower(new Random(1));

    TestNetwork.meet(reporter, relay);
    relay.clockMillis.addAndGet(3_600_000);
    TestNetwork.meet(reporter, relay);

    assertThat(relay.verifyCompleteReports()).contains(requestedId).doesNotContain(otherId);
    assertThat(reporter.verifyCompleteReports()).contains(requestedId, otherId);
  }

  @Test
  void requestEndsByThePhonesOwnClock() throws IOException {
    TestPhone reporter = enrollRelay(QUOTA_BYTES);
    ReportId id = reporter.capture(1, ORIGINAL_BYTES);
    TestPhone courier = enrollPhone(0, ORIGINAL_BYTES / 2, true);
    network.requestReports(id);
    network.upload(courier);
    TestNetwork.meet(reporter, courier);
    assertThat(readOfferHint(reporter, courier))
        .isEqualTo(PriorityLevel.encodeHint(PriorityLevel.TOP, Tier.SCARCE.getHint()));

    reporter.clockMillis.addAndGet(RequestFormat.LIFETIME_MILLIS);
    reporter.kill();
    assertThat(readOfferHint(reporter, courier)).isEqualTo(Tier.SCARCE.getHint());
  }

  private static int readOfferHint(TestPhone sender, TestPhone emptyReceiver) throws IOException {
    List<Offer> offers = new ArrayList<>();
    TestNetwork.meet(
        sender,
        emptyReceiver,
        message -> {
          if (message instanceof Message.Offers page) {
            offers.addAll(page.offers());
          }
          return true;
        });
    return offers.get(0).hint();
  }

  @Test
  void replayedForgedAndMislabelledListsEndTheMeetingAndChangeNothing() throws Exception {
    TestPhone phone = enrollRelay(QUOTA_BYTES);
    ReportId id = phone.capture(1, ORIGINAL_BYTES);
    SignedStatement oldList = network.requestReports(id).getStatement();
    RequestList newList = network.requestReports();
    TestPhone courier = enrollPhone(0, ORIGINAL_BYTES / 2, true);
    network.upload(courier);
    TestNetwork.meet(phone, courier);
    SignedStatement forged =
        new SignedStatement(network.requestReports().getStatement().body(), oldList.signature());

    Map<Message, String> attacks =
        Map.of(
            new Message.Requests(oldList), "is not newer",
            new Message.Requests(forged), "invalid request list",
            new Message.Batch(oldList), "invalid receipt batch");
    for (Map.Entry<Message, String> attack : attacks.entrySet()) {
      Endpoint meeting = phone.getApi().openMeeting();
      assertThat(((Message.Hello) meeting.pollMessage(1)).requestNumber())
          .isEqualTo(newList.getNumber());
      meeting.receiveMessage(new Message.Hello(BatchInventory.EMPTY, IntList.of()));
      assertThatThrownBy(() -> meeting.receiveMessage(attack.getKey()))
          .hasMessageContaining(attack.getValue());
      meeting.close();
    }
    assertThat(((Message.Hello) phone.getApi().openMeeting().pollMessage(1)).requestNumber())
        .isEqualTo(newList.getNumber());
    assertThat(phone.verifyCompleteReports()).containsExactly(id);
  }
}
