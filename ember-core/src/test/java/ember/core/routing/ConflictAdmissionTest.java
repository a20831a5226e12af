package ember.core.routing;

import static ember.core.routing.PolicyFixture.MB;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConflictAdmissionTest {
  private final PolicyFixture courier = new PolicyFixture(PhoneRole.COURIER);
  private final ConflictAdmission admission = new ConflictAdmission(courier);

  private void observeRoom(long roomBytes) {
    courier.roomBytes = roomBytes;
    admission.observeBuffer();
  }

  private int countAdmissions() {
    int admittedCount = 0;
    for (int attempt = 0; attempt < 10; attempt++) {
      admittedCount += admission.tryAdmitReport() ? 1 : 0;
    }
    return admittedCount;
  }

  @Test
  void admitsEveryReportWhileTheBufferNeverFills() {
    observeRoom(100 * MB);

    assertThat(countAdmissions()).isEqualTo(10);
  }

  @Test
  void admitsOneReportInEachIntervalWhileTheBufferFills() {
    for (int interval = 0; interval < 3; interval++) {
      observeRoom(10 * MB);
      observeRoom(290 * MB);
      assertThat(countAdmissions()).isOne();
      courier.elapsedMillis += ConflictAdmission.INTERVAL_MILLIS - 1;
      assertThat(countAdmissions()).isZero();
      courier.elapsedMillis++;
    }

    assertThat(countAdmissions()).isEqualTo(10);
  }
}
