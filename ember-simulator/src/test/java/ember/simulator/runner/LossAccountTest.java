package ember.simulator.runner;

import static org.assertj.core.api.Assertions.assertThat;

import ember.simulator.result.BufferComposition;
import org.junit.jupiter.api.Test;

class LossAccountTest {
  private final LossAccount account = new LossAccount();

  @Test
  void chargesDuplicatesAndJunkOnlyUpToTheShortfall() {
    account.addTrip(100, new BufferComposition(60, 10, 50));

    assertThat(account.getExtraKeys(55))
        .containsEntry("loss_duplicate_bytes", 10L)
        .containsEntry("loss_junk_bytes", 30L)
        .containsEntry("loss_unfinished_bytes", 5L)
        .containsEntry("loss_unused_bytes", 0L);
  }

  @Test
  void countsPartialsFromEarlierTripsOnlyUpToTheTripLimit() {
    account.addTrip(100, new BufferComposition(80, 0, 0));
    account.addTrip(100, new BufferComposition(160, 0, 0));

    assertThat(account.getExtraKeys(0))
        .containsEntry("loss_unfinished_bytes", 180L)
        .containsEntry("loss_unused_bytes", 20L);
  }
}
