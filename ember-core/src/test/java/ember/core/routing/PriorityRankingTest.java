package ember.core.routing;

import static ember.core.routing.PolicyFixture.BLUETOOTH_BYTES_PER_SECOND;
import static ember.core.routing.PolicyFixture.MB;
import static ember.core.routing.PolicyFixture.WIFI_BYTES_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import ember.core.chunk.ChunkLayout;
import ember.core.meeting.Offer;
import ember.core.network.ReportKind;
import ember.core.report.ReportId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PriorityRankingTest {
  private static final long PREVIEW_BYTES = 8_000;

  private static PolicyFixture createPhone(PhoneRole role) {
    PolicyFixture phone = new PolicyFixture(role);
    phone.policy = PriorityPolicy.FACTORY.createPolicy(phone, new Random(1), ByteString.EMPTY);
    return phone;
  }

  @ParameterizedTest
  @EnumSource(PhoneRole.class)
  void offersOfEveryClassAreTheSameWhicheverPromotedReportsAreOwn(PhoneRole role) {
    for (long bytesPerSecond : List.of(WIFI_BYTES_PER_SECOND, BLUETOOTH_BYTES_PER_SECOND)) {
      assertThat(listOffers(role, bytesPerSecond, index -> index % 5 < 2))
          .hasSize(20 * 24)
          .isEqualTo(listOffers(role, bytesPerSecond, index -> true))
          .isEqualTo(listOffers(role, bytesPerSecond, index -> false));
    }
  }

  /**
   * Lists the offers of 20 meetings, for 12 normal, urgent or requested reports and 12 previews.
   */
  private static List<String> listOffers(PhoneRole role, long bytesPerSecond, IntPredicate isOwn) {
    PolicyFixture sender = createPhone(role);
    RoutingPolicy policy = sender.policy;
    sender.recordLinkHistory(bytesPerSecond);
    int previewState = policy.computeCaptureState(ReportKind.PREVIEW);
    for (int index = 0; index < 12; index++) {
      boolean isCapture = isOwn.test(index);
      ReportKind kind = index % 2 == 0 ? ReportKind.URGENT : ReportKind.NORMAL;
      int state = isCapture ? policy.computeCaptureState(kind) : CoverSelector.STATE_COVER;
      HeldReport report =
          sender.addReport(kind, (1 + index) * MB, isCapture, false, index % 3, state);
      if (index >= 8) {
        sender.requestedIds.add(report.getSummary().id());
      }
      policy.recordCompletion(
          sender.addReport(ReportKind.PREVIEW, PREVIEW_BYTES, isCapture, false, 0, previewState));
    }
    List<String> offers = new ArrayList<>();
    for (int meeting = 0; meeting < 20; meeting++) {
      sender.advanceHours(1 + meeting);
      policy
          .rankOffers()
          .forEachRemaining(
              report -> offers.add(report.getSummary().id() + " " + policy.computeHint(report)));
      policy.recordMeetingEnd(sender.createMeasuredMeeting(bytesPerSecond));
    }
    return offers;
  }

  @ParameterizedTest
  @EnumSource(PhoneRole.class)
  void someRelayedPreviewsGetTheStateOfACapture(PhoneRole role) {
    RoutingPolicy policy = createPhone(role).policy;
    Offer offer =
        new Offer(
            new ReportId(1, 0, 0, 0),
            PREVIEW_BYTES,
            ReportKind.PREVIEW,
            PriorityLevel.encodeHint(PriorityLevel.TOP, 0),
            ChunkLayout.getAllChunks(PREVIEW_BYTES));
    int captureState = policy.computeCaptureState(ReportKind.PREVIEW);

    long coverCount =
        IntStream.range(0, 1_000)
            .filter(index -> policy.computeInitialState(offer) == captureState)
            .count();

    assertThat(coverCount).isBetween(70L, 130L);
  }
}
