package ember.core.routing;

import static ember.core.routing.PolicyFixture.BLUETOOTH_BYTES_PER_SECOND;
import static ember.core.routing.PolicyFixture.MB;
import static ember.core.routing.PolicyFixture.WIFI_BYTES_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class OfferRankingTest {
  private final PolicyFixture phone = new PolicyFixture(PhoneRole.RELAY);

  @Test
  void ranksScarceThenPromotedThenRelayedByAgeThenConflicted() {
    HeldReport conflicted = phone.addReport(MB, false, true, 0, 0);
    HeldReport oldRelayed = phone.addRelayedReport(MB);
    HeldReport copiedOwn = phone.addOwnReport(MB, 5);
    phone.advanceHours(24);
    HeldReport newRelayed = phone.addRelayedReport(MB);
    HeldReport scarceOwn = phone.addOwnReport(MB, 0);

    assertThat(phone.policy.rankOffers())
        .toIterable()
        .containsExactly(scarceOwn, copiedOwn, newRelayed, oldRelayed, conflicted);
  }

  @Test
  void ranksReportsThatFitTheUsualLinkFirst() {
    phone.recordLinkHistory(BLUETOOTH_BYTES_PER_SECOND);
    HeldReport largeOwn = phone.addOwnReport(15 * MB, 0);
    HeldReport smallRelayed = phone.addRelayedReport(2 * MB);

    assertThat(phone.policy.rankOffers()).toIterable().containsExactly(smallRelayed, largeOwn);
  }

  @Test
  void offersAreTheSameWhicheverPromotedReportsAreOwn() {
    assertThat(listOffers(index -> index % 3 == 0))
        .isEqualTo(listOffers(index -> true))
        .isEqualTo(listOffers(index -> false));
  }

  /** Lists every offer of several meetings with a peer that fetches and claims each report. */
  private static List<String> listOffers(IntPredicate isOwn) {
    List<String> offers = new ArrayList<>();
    for (PhoneRole role : PhoneRole.values()) {
      PolicyFixture sender = new PolicyFixture(role);
      for (int index = 0; index < 12; index++) {
        int state = isOwn.test(index) ? 0 : CoverSelector.STATE_COVER;
        sender.addReport((1 + index) * MB, isOwn.test(index), false, index % 4, state);
        sender.addRelayedReport(3 * MB);
      }
      for (int meeting = 0; meeting < 20; meeting++) {
        sender.advanceHours(meeting);
        sender.policy.rankOffers().forEachRemaining(report -> offers.add(probe(sender, report)));
      }
    }
    return offers;
  }

  private static String probe(PolicyFixture sender, HeldReport report) {
    RoutingPolicy policy = sender.policy;
    return List.of(
            report.getSummary().id(),
            policy.computeHint(report),
            policy.acceptHandoverClaim(report, createClaim(report, WIFI_BYTES_PER_SECOND)),
            policy.computeStateAfterHandover(report) == report.getRoutingState())
        .toString();
  }

  @Test
  void marksOnlyTheSmallestOfABacklogAsScarce() {
    HeldReport large = phone.addOwnReport(15 * MB, 0);
    HeldReport small = phone.addOwnReport(5 * MB, 0);

    assertThat(phone.policy.rankOffers()).toIterable().containsExactly(small, large);
    assertThat(phone.policy.computeHint(small)).isEqualTo(Tier.SCARCE.getHint());
    assertThat(phone.policy.computeHint(large)).isEqualTo(Tier.PROMOTED.getHint());
  }

  @Test
  void ignoresAClaimAfterOnlyOneChunk() {
    assertThat(
            phone.policy.acceptHandoverClaim(
                phone.addOwnReport(10 * MB, 0), new HandoverClaim(1, 16_384, 50)))
        .isFalse();
  }

  private static HandoverClaim createClaim(HeldReport report, long bytesPerSecond) {
    long sizeBytes = report.getSummary().sizeBytes();
    return new HandoverClaim(
        report.getChunks().countMembers(), sizeBytes, 1_000 * sizeBytes / bytesPerSecond);
  }

  @Test
  void ignoresAClaimOnALinkFarSlowerThanUsual() {
    HeldReport report = phone.addOwnReport(3 * MB, 1);
    HandoverClaim claim = createClaim(report, BLUETOOTH_BYTES_PER_SECOND);
    phone.recordLinkHistory(BLUETOOTH_BYTES_PER_SECOND);
    assertThat(phone.policy.acceptHandoverClaim(report, claim)).isTrue();

    phone.recordLinkHistory(WIFI_BYTES_PER_SECOND);

    assertThat(phone.policy.acceptHandoverClaim(report, claim)).isFalse();
  }

  @Test
  void oneWindowEndsTheScarcityOfOneLargeReport() {
    HeldReport first = phone.addOwnReport(10 * MB, 0);
    HeldReport second = phone.addOwnReport(10 * MB, 0);
    HandoverClaim claim = createClaim(first, WIFI_BYTES_PER_SECOND);

    assertThat(phone.policy.acceptHandoverClaim(first, claim)).isTrue();
    assertThat(phone.policy.acceptHandoverClaim(second, claim)).isFalse();
    phone.advanceHours(1);
    assertThat(phone.policy.acceptHandoverClaim(second, claim)).isTrue();
  }
}
