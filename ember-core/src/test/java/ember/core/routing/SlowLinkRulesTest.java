package ember.core.routing;

import static ember.core.routing.PolicyFixture.BLUETOOTH_BYTES_PER_SECOND;
import static ember.core.routing.PolicyFixture.MB;
import static ember.core.routing.PolicyFixture.WIFI_BYTES_PER_SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import ember.core.chunk.ChunkLayout;
import ember.core.range.RangeSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowLinkRulesTest {
  private static final int DRAW_COUNT = 10_000;

  private static PolicyFixture createPhone(PhoneRole role, long bytesPerSecond) {
    PolicyFixture phone = new PolicyFixture(role);
    phone.recordLinkHistory(bytesPerSecond);
    return phone;
  }

  /** Delivers {@link #DRAW_COUNT} scarce reports, one in each meeting. */
  private static int countCoverDraws(PolicyFixture relay, long sizeBytes) {
    int coverCount = 0;
    for (int i = 0; i < DRAW_COUNT; i++) {
      relay.advanceHours(1);
      Candidate candidate = relay.createCandidate(sizeBytes, Tier.SCARCE);
      int state = relay.policy.computeInitialState(candidate.offer());
      coverCount += state == CoverSelector.STATE_COVER ? 1 : 0;
    }
    return coverCount;
  }

  private static Candidate createStartedCandidate(
      PolicyFixture courier, long sizeBytes, long serverBytes) {
    Candidate candidate = courier.createCandidate(sizeBytes, Tier.ORDINARY);
    RangeSet serverChunks = ChunkLayout.getAllChunks(serverBytes);
    ServerChunks chunks = requireNonNull(courier.policy.getServerChunks());
    chunks.addChunks(candidate.offer().reportId(), serverChunks);
    return candidate;
  }

  @Test
  void offersSmallestPromotedReportFirstWhateverItsHandovers() {
    PolicyFixture sender = createPhone(PhoneRole.RELAY, BLUETOOTH_BYTES_PER_SECOND);
    HeldReport oversized = sender.addOwnReport(9 * MB, 0);
    HeldReport relayed = sender.addRelayedReport(2 * MB);
    HeldReport large = sender.addOwnReport(5 * MB, 1);
    HeldReport small = sender.addOwnReport(3 * MB, 50);

    assertThat(sender.policy.rankOffers())
        .toIterable()
        .containsExactly(small, large, relayed, oversized);
  }

  @Test
  void relayKeepsItsAllowanceUntilItsBufferIsNearlyFull() {
    PolicyFixture relay = createPhone(PhoneRole.RELAY, BLUETOOTH_BYTES_PER_SECOND);
    relay.roomBytes = 70 * MB;
    assertThat(relay.offerReports(100, MB / 10, Tier.PROMOTED)).isBetween(6 * MB, 7 * MB);

    relay.advanceHours(2);
    relay.roomBytes = 25 * MB;
    assertThat(relay.offerReports(100, MB / 10, Tier.PROMOTED)).isZero();
  }

  @Test
  void scarceClaimsEarnNoCoverAndSmallReportsAreDrawnLessOften() {
    PolicyFixture relay = createPhone(PhoneRole.RELAY, BLUETOOTH_BYTES_PER_SECOND);

    int smallCount = countCoverDraws(relay, 2 * MB);
    int largeCount = countCoverDraws(relay, 5 * MB);

    assertThat(smallCount).isBetween(DRAW_COUNT / 200, DRAW_COUNT / 25);
    assertThat(largeCount).isBetween(3 * smallCount, 5 * smallCount);
  }

  @Test
  void firstSlowSampleSelectsTheCoverRuleAndAFastOneRevertsIt() {
    PolicyFixture relay = new PolicyFixture(PhoneRole.RELAY);
    relay.policy.recordMeetingEnd(relay.createMeasuredMeeting(BLUETOOTH_BYTES_PER_SECOND));
    assertThat(countCoverDraws(relay, 2 * MB)).isLessThan(DRAW_COUNT / 25);

    relay.policy.recordMeetingEnd(relay.createMeasuredMeeting(WIFI_BYTES_PER_SECOND));
    assertThat(countCoverDraws(relay, 2 * MB)).isGreaterThan(DRAW_COUNT / 4);
  }

  @Test
  void courierStartsAPromotedReportThatExceedsOneMeeting() {
    PolicyFixture courier = createPhone(PhoneRole.COURIER, BLUETOOTH_BYTES_PER_SECOND);
    Candidate promoted = courier.createCandidate(5 * MB, Tier.PROMOTED);
    List<Candidate> candidates = List.of(promoted, courier.createCandidate(2 * MB, Tier.ORDINARY));

    assertThat(courier.policy.selectCandidate(candidates, courier.createMeeting()))
        .isEqualTo(promoted);
  }

  @Test
  void courierGivesNoPriorityToAReportOfWhichOneChunkWasFetched() {
    PolicyFixture courier = createPhone(PhoneRole.COURIER, BLUETOOTH_BYTES_PER_SECOND);
    Candidate promoted = courier.createCandidate(4 * MB, Tier.PROMOTED);
    Candidate barelyStarted = createStartedCandidate(courier, 3 * MB, 1);
    Candidate halfFetched = createStartedCandidate(courier, 6 * MB, 3 * MB);
    MeetingView meeting = courier.createMeeting();

    assertThat(courier.policy.selectCandidate(List.of(promoted, barelyStarted), meeting))
        .isEqualTo(promoted);
    assertThat(courier.policy.selectCandidate(List.of(promoted, halfFetched), meeting))
        .extracting(Candidate::offer)
        .isEqualTo(halfFetched.offer());
  }
}
