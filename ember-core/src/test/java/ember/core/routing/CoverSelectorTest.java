package ember.core.routing;

import static ember.core.routing.PolicyFixture.MB;
import static org.assertj.core.api.Assertions.assertThat;

import ember.core.meeting.Offer;
import org.junit.jupiter.api.Test;

class CoverSelectorTest {
  private final PolicyFixture relay = new PolicyFixture(PhoneRole.RELAY);

  /** Delivers a report of 8 MB, and returns 1 if {@code phone} promotes it. */
  private static int deliverReport(PolicyFixture phone, Tier tier) {
    Offer offer = phone.createCandidate(8 * MB, tier).offer();
    HeldReport report =
        phone.addReport(8 * MB, false, false, 0, phone.policy.computeInitialState(offer));
    phone.policy.recordCompletion(report);
    return OfferRanking.isPromoted(report) ? 1 : 0;
  }

  private static int countCover(PolicyFixture phone, Tier tier, int meetingCount) {
    int coverCount = 0;
    for (int i = 0; i < meetingCount; i++) {
      phone.advanceHours(2);
      phone.restartPolicy(phone.policy.encodeState());
      coverCount += deliverReport(phone, tier);
    }
    return coverCount;
  }

  @Test
  void relayPromotesAFixedPartOfScarceArrivalsAcrossRestarts() {
    int expectedCount = (int) (500 * new EmberSettings().coverRatio);

    assertThat(countCover(relay, Tier.SCARCE, 500)).isBetween(expectedCount - 5, expectedCount + 1);
  }

  @Test
  void copiesOfPromotedReportsDoNotMultiplyCover() {
    assertThat(countCover(relay, Tier.PROMOTED, 100)).isZero();
  }

  @Test
  void peerCannotEarnCoverForItsOwnReports() {
    int coverCount = 0;
    for (int i = 0; i < 100; i++) {
      relay.elapsedMillis += 200;
      coverCount += deliverReport(relay, Tier.SCARCE);
    }

    assertThat(coverCount).isZero();
  }

  @Test
  void courierDrawsCoverOnlyForItsOwnCaptures() {
    PolicyFixture courier = new PolicyFixture(PhoneRole.COURIER);
    assertThat(countCover(courier, Tier.SCARCE, 50)).isZero();

    courier.policy.recordCompletion(courier.addOwnReport(8 * MB, 0));

    assertThat(countCover(courier, Tier.SCARCE, 50)).isEqualTo(1);
  }
}
