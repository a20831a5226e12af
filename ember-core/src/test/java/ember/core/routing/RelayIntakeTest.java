package ember.core.routing;

import static ember.core.routing.PolicyFixture.BLUETOOTH_BYTES_PER_SECOND;
import static ember.core.routing.PolicyFixture.MB;
import static ember.core.routing.PolicyFixture.WIFI_BYTES_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RelayIntakeTest {
  private final PolicyFixture relay = new PolicyFixture(PhoneRole.RELAY);

  private double measureMeanIntakeBytes(long sizeBytes, Tier tier) {
    int meetingCount = 2_000;
    long totalBytes = 0;
    for (int i = 0; i < meetingCount; i++) {
      relay.advanceHours(6);
      totalBytes += relay.offerReports(40, sizeBytes, tier);
    }
    return (double) totalBytes / meetingCount;
  }

  @ParameterizedTest
  @ValueSource(longs = {25, 300, 32_000})
  void newPhoneTakesTwentyMegabytesAtOnce(long bufferMegabytes) {
    relay.capacityBytes = bufferMegabytes * MB;
    relay.roomBytes = relay.capacityBytes * 9 / 10;

    assertThat(relay.offerReports(1, 20_200_000, Tier.SCARCE)).isEqualTo(20_200_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {7, 20, 100})
  void expectedIntakeIsIndependentOfReportSize(long sizeMegabytes) {
    double expectedBytes = measureMeanIntakeBytes(MB, Tier.SCARCE);

    assertThat(measureMeanIntakeBytes(sizeMegabytes * MB, Tier.SCARCE))
        .isCloseTo(expectedBytes, withinPercentage(15));
  }

  @Test
  void reconnectsAndRestartsDoNotRenewTheAllowance() {
    long firstBytes = relay.offerReports(300, MB, Tier.SCARCE);
    long laterBytes = 0;
    for (int i = 0; i < 200; i++) {
      relay.elapsedMillis += 150;
      relay.restartPolicy(relay.policy.encodeState());
      laterBytes += relay.offerReports(30, MB, Tier.SCARCE);
    }

    assertThat(firstBytes).isBetween(15 * MB, 40 * MB);
    assertThat(laterBytes).isLessThanOrEqualTo(3 * MB);
  }

  @Test
  void nearlyFullRelayTakesOnlyScarceReports() {
    relay.offerReports(1, MB, Tier.SCARCE);
    relay.roomBytes = 25 * MB;

    assertThat(measureMeanIntakeBytes(MB, Tier.PROMOTED)).isZero();
    assertThat(measureMeanIntakeBytes(MB, Tier.SCARCE)).isGreaterThan(MB);
  }

  @Test
  void receiptsReopenANearlyFullRelayExceptForTheScarceReserve() {
    relay.offerReports(1, MB, Tier.SCARCE);
    relay.roomBytes = 45 * MB;
    relay.advanceHours(6);
    assertThat(relay.offerReports(40, MB, Tier.PROMOTED)).isZero();

    relay.policy.recordReceipt(relay.addRelayedReport(20 * MB));
    assertThat(relay.offerReports(40, MB, Tier.PROMOTED)).isGreaterThan(5 * MB);

    relay.roomBytes = 25 * MB;
    relay.advanceHours(1);
    assertThat(relay.offerReports(40, MB, Tier.PROMOTED)).isLessThanOrEqualTo(MB);
    assertThat(relay.offerReports(40, MB, Tier.SCARCE)).isGreaterThan(MB);
  }

  @Test
  void takesOrdinaryReportsFreelyOnlyInAQuietCity() {
    relay.recordLinkHistory(WIFI_BYTES_PER_SECOND);
    assertThat(relay.offerReports(300, MB, Tier.ORDINARY)).isLessThan(20 * MB);

    for (int i = 0; i < 5; i++) {
      relay.recordLinkHistory(WIFI_BYTES_PER_SECOND);
    }
    measureMeanIntakeBytes(MB, Tier.PROMOTED);
    relay.advanceHours(6);
    assertThat(relay.offerReports(40, MB, Tier.ORDINARY)).isLessThan(3 * MB);

    relay.advanceHours(10 * 24);
    assertThat(relay.offerReports(300, MB, Tier.ORDINARY)).isGreaterThan(100 * MB);
  }

  @Test
  void keepsHalfOfTheBufferFreeInAQuietCity() {
    for (int i = 0; i < 6; i++) {
      relay.recordLinkHistory(WIFI_BYTES_PER_SECOND);
    }
    relay.roomBytes = 180 * MB;
    assertThat(relay.offerReports(300, MB, Tier.ORDINARY)).isBetween(20 * MB, 31 * MB);

    relay.roomBytes = 150 * MB;
    relay.advanceHours(6);
    assertThat(relay.offerReports(300, MB, Tier.ORDINARY)).isZero();
  }

  @Test
  void takesOrdinaryReportsFreelyWhileReceiptsDrainTheBuffer() {
    relay.recordLinkHistory(WIFI_BYTES_PER_SECOND);
    measureMeanIntakeBytes(MB, Tier.PROMOTED);
    relay.advanceHours(6);
    assertThat(relay.offerReports(300, MB, Tier.ORDINARY)).isZero();

    relay.policy.recordReceipt(relay.addRelayedReport(40 * MB));

    assertThat(relay.offerReports(300, MB, Tier.ORDINARY)).isGreaterThan(100 * MB);
  }

  @Test
  void cancelsOnlyOnALinkFarSlowerThanUsual() {
    assertThat(isCancelledOnBluetooth()).isFalse();

    relay.recordLinkHistory(BLUETOOTH_BYTES_PER_SECOND);
    assertThat(isCancelledOnBluetooth()).isFalse();

    relay.recordLinkHistory(WIFI_BYTES_PER_SECOND);
    assertThat(isCancelledOnBluetooth()).isTrue();
    MeetingView slowerWifi = relay.createMeasuredMeeting(WIFI_BYTES_PER_SECOND / 4);
    assertThat(relay.policy.shouldCancelTransfer(slowerWifi)).isFalse();
  }

  private boolean isCancelledOnBluetooth() {
    MeetingView meeting = relay.createMeasuredMeeting(BLUETOOTH_BYTES_PER_SECOND);
    return relay.policy.shouldCancelTransfer(meeting);
  }

  @Test
  void reconnectsDoNotReplaceTheLinkHistory() {
    relay.recordLinkHistory(WIFI_BYTES_PER_SECOND);
    MeetingView slowMeeting = relay.createMeasuredMeeting(BLUETOOTH_BYTES_PER_SECOND);
    for (int i = 0; i < 200; i++) {
      relay.policy.recordMeetingEnd(slowMeeting);
    }
    // These are too far apart to be measured as one meeting.
    for (int i = 0; i < 25; i++) {
      relay.elapsedMillis += 10_000;
      relay.policy.recordMeetingEnd(relay.createMeasuredMeeting(BLUETOOTH_BYTES_PER_SECOND));
    }
    relay.advanceHours(1);

    assertThat(isCancelledOnBluetooth()).isTrue();
  }

  @Test
  void prefersAReportThatFitsTheUsualLink() {
    relay.recordLinkHistory(BLUETOOTH_BYTES_PER_SECOND);
    Candidate large = relay.createCandidate(15 * MB, Tier.SCARCE);
    Candidate small = relay.createCandidate(2 * MB, Tier.PROMOTED);

    assertThat(relay.policy.selectCandidate(List.of(large, small), relay.createMeeting()))
        .isEqualTo(small);
  }

  @Test
  void keepsTheLinkHistoryOfKnownStateVersionsOnly() {
    relay.recordLinkHistory(WIFI_BYTES_PER_SECOND);
    ByteString state = relay.policy.encodeState();
    ByteString version1Body = state.substring(1, state.size() - CoverSelector.ENCODED_BYTES);
    for (byte version : new byte[] {1, 0, 3, -1}) {
      relay.restartPolicy(ByteString.copyFrom(new byte[] {version}).concat(version1Body));

      assertThat(((EmberPolicy) relay.policy).getLinks().isKnown())
          .as("version %d", version)
          .isEqualTo(version == 1);
    }
  }

  @Test
  void startsFromATruncatedState() {
    relay.recordLinkHistory(WIFI_BYTES_PER_SECOND);
    ByteString state = relay.policy.encodeState();
    for (int length = 0; length < state.size(); length++) {
      relay.restartPolicy(state.substring(0, length));

      assertThat(relay.offerReports(1, MB, Tier.SCARCE)).isEqualTo(MB);
    }
  }
}
