package ember.core.routing;

import static ember.core.routing.PolicyFixture.BLUETOOTH_BYTES_PER_SECOND;
import static ember.core.routing.PolicyFixture.MB;
import static ember.core.routing.PolicyFixture.WIFI_BYTES_PER_SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import ember.core.meeting.MeetingLimits;
import ember.core.range.RangeSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CourierIntakeTest {
  private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

  private final PolicyFixture courier = new PolicyFixture(PhoneRole.COURIER);

  private Candidate selectCandidate(Candidate... candidates) {
    return requireNonNull(
        courier.policy.selectCandidate(List.of(candidates), courier.createMeeting()));
  }

  @Test
  void takesEveryTierWithoutAnAllowance() {
    assertThat(courier.offerReports(14, 20 * MB, Tier.ORDINARY)).isEqualTo(280 * MB);
  }

  @Test
  void followsTheSendersOrderAmongReportsThatFit() {
    courier.recordLinkHistory(BLUETOOTH_BYTES_PER_SECOND);
    Candidate large = courier.createCandidate(15 * MB, Tier.SCARCE);
    Candidate small = courier.createCandidate(3 * MB, Tier.PROMOTED);
    Candidate smallest = courier.createCandidate(MB, Tier.ORDINARY);

    assertThat(selectCandidate(large, small, smallest)).isEqualTo(small);
  }

  @Test
  void takesTheSmallestReportIfNoneFits() {
    courier.recordLinkHistory(BLUETOOTH_BYTES_PER_SECOND);
    Candidate largest = courier.createCandidate(100 * MB, Tier.SCARCE);
    Candidate large = courier.createCandidate(15 * MB, Tier.ORDINARY);

    assertThat(selectCandidate(largest, large)).isEqualTo(large);
  }

  @Test
  void fetchesOnlyTheChunksThatTheServerLacks() {
    courier.recordLinkHistory(BLUETOOTH_BYTES_PER_SECOND);
    Candidate small = courier.createCandidate(3 * MB, Tier.PROMOTED);
    Candidate started = courier.createCandidate(500 * 16_384, Tier.ORDINARY);
    requireNonNull(courier.policy.getServerChunks())
        .addChunks(started.offer().reportId(), RangeSet.of(0, 400));

    Candidate selected = selectCandidate(small, started);

    assertThat(selected.offer()).isEqualTo(started.offer());
    assertThat(selected.missingChunks()).isEqualTo(RangeSet.of(400, 500));
    assertThat(selected.requiredBytes()).isEqualTo(100 * 16_384);
  }

  @Test
  void startsLargeReportOnSlowLinkOnlyWithSpareSpace() {
    courier.recordLinkHistory(WIFI_BYTES_PER_SECOND);
    MeetingView slowMeeting = courier.createMeasuredMeeting(BLUETOOTH_BYTES_PER_SECOND);
    Candidate large = courier.createCandidate(15 * MB, Tier.ORDINARY);
    List<Candidate> candidates = List.of(large, courier.createCandidate(MB, Tier.ORDINARY));

    assertThat(courier.policy.selectCandidate(candidates, slowMeeting)).isEqualTo(large);
    assertThat(courier.policy.shouldCancelTransfer(slowMeeting)).isFalse();

    courier.roomBytes = 100 * MB;
    assertThat(courier.policy.selectCandidate(candidates, slowMeeting)).isNull();
    assertThat(courier.policy.shouldCancelTransfer(slowMeeting)).isTrue();
  }

  @Test
  void skipsServerChunksWithoutPreferenceWhereSpaceIsTheLimit() {
    courier.recordLinkHistory(WIFI_BYTES_PER_SECOND);
    Candidate first = courier.createCandidate(10 * MB, Tier.ORDINARY);
    Candidate started = courier.createCandidate(500 * 16_384, Tier.ORDINARY);
    requireNonNull(courier.policy.getServerChunks())
        .addChunks(started.offer().reportId(), RangeSet.of(0, 400));

    assertThat(selectCandidate(first, started)).isEqualTo(first);
    assertThat(selectCandidate(started).missingChunks()).isEqualTo(RangeSet.of(400, 500));
  }

  @Test
  void fetchesFragmentedReportInOneTransfer() {
    courier.recordLinkHistory(BLUETOOTH_BYTES_PER_SECOND);
    Candidate fragmented = courier.createCandidate(100 * 16_384, Tier.ORDINARY);
    for (int index = 1; index <= MeetingLimits.MAX_CHUNK_RANGES; index++) {
      requireNonNull(courier.policy.getServerChunks())
          .addChunks(fragmented.offer().reportId(), RangeSet.of(10 * index, 10 * index + 1));
    }

    assertThat(selectCandidate(fragmented).missingChunks().getRangeCount())
        .isEqualTo(MeetingLimits.MAX_CHUNK_RANGES);

    courier.recordLinkHistory(WIFI_BYTES_PER_SECOND);
    assertThat(selectCandidate(fragmented)).isEqualTo(fragmented);
  }

  @Test
  void keepsPartialsForTheServerUnlessTheyDisplaceCompleteReports() {
    courier.roomBytes = 10 * MB;
    courier.recordLinkHistory(BLUETOOTH_BYTES_PER_SECOND);
    assertThat(courier.policy.shouldDiscardPartial(PhoneRole.COURIER, DAY_MILLIS, false)).isFalse();

    courier.recordLinkHistory(WIFI_BYTES_PER_SECOND);
    assertThat(courier.policy.shouldDiscardPartial(PhoneRole.COURIER, 60_000, false)).isFalse();
    assertThat(courier.policy.shouldDiscardPartial(PhoneRole.COURIER, DAY_MILLIS, false)).isTrue();

    courier.roomBytes = 250 * MB;
    assertThat(courier.policy.shouldDiscardPartial(PhoneRole.COURIER, DAY_MILLIS, false)).isFalse();
  }

  @Test
  void offersItsCargoOnlyOnceItIsOverdue() {
    HeldReport own = courier.addOwnReport(MB, 0);
    HeldReport cargo = courier.addRelayedReport(MB);
    assertThat(courier.policy.rankOffers()).toIterable().containsExactly(own);

    courier.advanceHours(5 * 24);
    assertThat(courier.policy.rankOffers()).toIterable().containsExactly(own, cargo);
  }
}
