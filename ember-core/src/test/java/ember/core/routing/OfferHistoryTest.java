package ember.core.routing;

import static ember.core.routing.OfferHistory.MAX_MEETING_REPORT_COUNT;
import static ember.core.routing.OfferHistory.MAX_REPORT_COUNT;
import static ember.core.routing.PolicyFixture.MB;
import static ember.core.routing.PolicyFixture.WIFI_BYTES_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class OfferHistoryTest {
  private final PolicyFixture courier = new PolicyFixture(PhoneRole.COURIER);
  private final OfferHistory history = new OfferHistory();

  private List<Candidate> createCandidates(int count) {
    return Stream.generate(() -> courier.createCandidate(MB, Tier.ORDINARY)).limit(count).toList();
  }

  private List<Candidate> excludeRepeated(List<Candidate> candidates) {
    return history.excludeRepeated(candidates, courier.createMeeting());
  }

  private @Nullable Candidate selectCandidate(Candidate... candidates) {
    return courier.policy.selectCandidate(List.of(candidates), courier.createMeeting());
  }

  @Test
  void courierTakesRepeatedReportLastUnlessScarce() {
    courier.recordLinkHistory(WIFI_BYTES_PER_SECOND);
    Candidate scarce = courier.createCandidate(MB, Tier.SCARCE);
    Candidate repeated = courier.createCandidate(MB, Tier.ORDINARY);
    Candidate unseen = courier.createCandidate(MB, Tier.ORDINARY);
    assertThat(selectCandidate(scarce, repeated)).isEqualTo(scarce);
    courier.advanceHours(2);

    assertThat(selectCandidate(scarce, repeated, unseen)).isEqualTo(scarce);
    assertThat(selectCandidate(repeated, unseen)).isEqualTo(unseen);
    assertThat(selectCandidate(repeated)).isEqualTo(repeated);
  }

  @Test
  void reconnectsMarkNoMoreReports() {
    List<Candidate> candidates = createCandidates(100);
    for (int start = 0; start < 100; start += 20) {
      assertThat(excludeRepeated(candidates.subList(start, 100))).hasSize(100 - start);
      courier.elapsedMillis += 1_000;
    }
    courier.advanceHours(2);

    assertThat(excludeRepeated(candidates)).hasSize(100 - MAX_MEETING_REPORT_COUNT);
  }

  @Test
  void forgetsOldestReports() {
    List<Candidate> oldest = createCandidates(1);
    assertThat(excludeRepeated(oldest)).isEqualTo(oldest);
    for (int count = 0; count < MAX_REPORT_COUNT; count += MAX_MEETING_REPORT_COUNT) {
      courier.advanceHours(2);
      assertThat(excludeRepeated(oldest)).isEmpty();
      excludeRepeated(createCandidates(MAX_MEETING_REPORT_COUNT));
    }

    assertThat(excludeRepeated(oldest)).isEqualTo(oldest);
  }
}
