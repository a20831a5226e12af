package ember.core.routing;

import static ember.core.routing.PolicyFixture.BLUETOOTH_BYTES_PER_SECOND;
import static ember.core.routing.PolicyFixture.MB;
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
            policy.acceptHandoverClaim(report, report.getChunks().countMembers()),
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
    assertThat(phone.policy.acceptHandoverClaim(phone.addOwnReport(10 * MB, 0), 1)).isFalse();
  }

  @Test
  void oneWindowEndsTheScarcityOfOneLargeReport() {
    HeldReport first = phone.addOwnReport(10 * MB, 0);
    HeldReport second = phone.addOwnReport(10 * MB, 0);
    int chunkCount = first.getChunks().countMembers();

    assertThat(phone.policy.acceptHandoverClaim(first, chunkCount)).isTrue();
    assertThat(phone.policy.acceptHandoverClaim(second, chunkCount)).isFalse();
    phone.advanceHours(1);
    assertThat(phone.policy.acceptHandoverClaim(second, chunkCount)).isTrue();
  }
}
