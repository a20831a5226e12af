package ember.phone;

import static ember.phone.TestPhone.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ember.core.chunk.ChunkLayout;
import ember.core.meeting.Message;
import ember.core.report.ReportId;
import ember.core.routing.EmberPolicy;
import ember.phone.PhoneStatus.Progress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Full disks, flipped bits, lost files, wrong clocks and restored backups. */
class DiskFaultTest {
  private static final int ORIGINAL_BYTES = 70_000;

  private final TestNetwork network = new TestNetwork();
  private TestPhone phone;
  private ReportId reportId;
  private Path reportPath;

  @BeforeEach
  void captureReport() throws IOException {
    phone = network.enrollPhone(1_000_000);
    reportId = phone.capture(1, ORIGINAL_BYTES);
    reportPath = TestPhone.getReportPath(reportId);
  }

  @AfterEach
  void closeNetwork() throws IOException {
    network.close();
  }

  private static TestPhone createRelay() throws IOException {
    return TestPhone.createRelay(TestPhone.BUFFER_BYTES);
  }

  @Test
  void captureOnFullDiskSpendsNoToken() throws IOException {
    long tokenBytes = phone.getStatus().tokenBytes();
    int failureCount = 0;
    for (long freeBytes = 0; phone.listProgress().size() == 1; freeBytes += 4096) {
      assertThat(phone.getStatus().tokenBytes()).isEqualTo(tokenBytes);
      assertThat(phone.listFiles()).noneMatch(path -> path.toString().contains("staging"));
      phone.disk.setCapacityBytes(phone.disk.getAllocatedBytes() + freeBytes);
      try {
        phone.capture(2, ORIGINAL_BYTES);
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("No space left");
        failureCount++;
      }
    }
    assertThat(failureCount).isGreaterThan(ORIGINAL_BYTES / 4096);
    assertThat(phone.verifyCompleteReports()).hasSize(2);
  }

  @Test
  void receptionOnFullDiskResumesOnceThereIsRoom() throws IOException {
    for (long freeBytes = 0; freeBytes < ORIGINAL_BYTES; freeBytes += 4096) {
      TestPhone relay = createRelay();
      relay.disk.setCapacityBytes(relay.disk.getAllocatedBytes() + freeBytes);
      assertThatThrownBy(() -> TestNetwork.meet(phone, relay)).hasMessageContaining("No space");
      assertThat(relay.verifyCompleteReports()).isEmpty();
      relay.disk.setCapacityBytes(Long.MAX_VALUE);
      TestNetwork.meet(phone, relay);
      assertThat(relay.verifyCompleteReports()).containsExactly(reportId);
    }
  }

  @Test
  void fullDiskStartsForwardsAndIsFreedByReceipt() throws IOException {
    phone.disk.setCapacityBytes(phone.disk.getAllocatedBytes());
    phone.kill();
    TestPhone courier = createRelay();
    TestNetwork.meet(phone, courier);
    network.upload(courier);
    TestNetwork.meet(phone, courier);
    assertThat(phone.verifyCompleteReports()).isEmpty();
    assertThat(phone.listProgress()).containsExactly(Progress.SAVED);
    assertThat(phone.getStatus().receiptBatchCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedChunkIsNotForwardedAndIsFetchedAgain(boolean isRelayed) throws IOException {
    TestPhone intactCopy = phone.copy();
    if (isRelayed) {
      phone = createRelay();
      TestNetwork.meet(intactCopy, phone);
    }
    phone.flipBit(reportPath, 2 * ChunkLayout.CHUNK_BYTES + 5);
    List<Integer> indexes = new ArrayList<>();
    TestNetwork.meet(
        phone,
        createRelay(),
        message -> !(message instanceof Message.Chunks chunks) || indexes.add(chunks.firstIndex()));
    assertThat(indexes).contains(0, 1).doesNotContain(2);

    phone.kill();
    phone.options.setPolicy(EmberPolicy.FACTORY);
    phone.clockMillis.addAndGet(Duration.ofDays(365).toMillis());
    TestNetwork.meet(phone, createRelay());
    assertThat(phone.getStatus().incompleteReportCount()).isOne();
    assertThat(phone.listProgress()).isEqualTo(isRelayed ? List.of() : List.of(Progress.DAMAGED));
    indexes.clear();
    TestNetwork.meet(
        phone,
        intactCopy,
        message -> !(message instanceof Message.Chunks chunks) || indexes.add(chunks.firstIndex()));
    assertThat(indexes).containsExactly(2);
    assertThat(phone.verifyCompleteReports()).containsExactly(reportId);
  }

  @Test
  void soleCopySurvivesAnyFlippedBitOutsideItsCiphertext() throws IOException {
    long ciphertextBytes =
        TestPhone.parseManifest(phone.createInspector().listReports().get(0)).sizeBytes();
    int fileBytes = phone.disk.readFile(reportPath).length;
    for (long position = fileBytes - 1L; position >= ciphertextBytes; position--) {
      if (position % 13 != 0 && position < fileBytes - 12) {
        continue;
      }
      TestPhone damaged = phone.copy();
      damaged.flipBit(reportPath, position);
      TestPhone relay = createRelay();
      TestNetwork.meet(damaged, relay);
      assertThat(relay.verifyCompleteReports()).as("byte " + position).containsExactly(reportId);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreadableFileIsKeptUntilCopyOrReceiptArrives(boolean isReceipted) throws IOException {
    TestPhone peer = phone.copy();
    for (int position = -100; position > -110; position--) {
      phone.flipBit(reportPath, position);
    }
    TestNetwork.meet(phone, createRelay());
    assertThat(phone.getStatus().unreadableReportCount()).isEqualTo(1);
    assertThat(phone.listFiles()).contains(Path.of(reportPath + ".unreadable"));

    if (isReceipted) {
      network.upload(peer);
    }
    TestNetwork.meet(phone, peer);
    assertThat(phone.listFiles()).doesNotContain(Path.of(reportPath + ".unreadable"));
    assertThat(phone.verifyCompleteReports()).hasSize(isReceipted ? 0 : 1);
    assertThat(phone.listProgress())
        .containsExactly(isReceipted ? Progress.SAVED : Progress.ONLY_ON_THIS_PHONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"settings", "secrets", "index", "state"})
  void flippedBitInSmallFileLosesNothing(String name) throws IOException {
    PhoneStatus expected = phone.getStatus();
    Random random = new Random(1);
    for (int i = 0; i < 30; i++) {
      TestPhone damaged = phone.copy();
      damaged.flipBit(ROOT.resolve(name), i < 10 ? i : random.nextInt());
      assertThat(damaged.getStatus()).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"secrets", "index", "state", "receipts/0"})
  void destroyedFileDeletesNoReport(String name) throws IOException {
    phone.kill();
    phone.disk.writeAtomically(ROOT.resolve(name), TestPhone.createOriginal(5, 3000));
    assertThat(phone.getStatus().hasLostSecrets()).isEqualTo(name.equals("secrets"));
    network.upload(phone);
    assertThat(network.listSavedReports()).containsExactly(reportId);
  }

  @Test
  void damagedReceiptBatchIsFetchedAgain() throws IOException {
    network.upload(phone);
    TestPhone relay = createRelay();
    TestNetwork.meet(phone, relay);
    relay.flipBit(ROOT.resolve("receipts/0"), 40);
    TestPhone next = createRelay();
    TestNetwork.meet(relay, next);
    assertThat(next.getStatus().refusalCounts()).isEmpty();
    assertThat(relay.getStatus().receiptBatchCount()).isZero();
    TestNetwork.meet(phone, relay);
    relay.kill();
    assertThat(relay.getStatus().receiptBatchCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {-200, -5, 5, 20_000})
  void wallClockWrongByYearsChangesNothing(int offsetYears) throws IOException {
    TestPhone relay = createRelay();
    TestNetwork.meet(
        phone,
        relay,
        message -> !(message instanceof Message.Chunks chunks) || chunks.firstIndex() < 2);
    Clock clock = Clock.offset(Clock.systemUTC(), Duration.ofDays(365L * offsetYears));
    for (TestPhone each : List.of(phone, relay)) {
      each.kill();
      each.options.setWallClock(clock);
    }
    TestNetwork.meet(relay, createRelay());
    assertThat(relay.getStatus().incompleteReportCount()).isEqualTo(1);
    phone.capture(2, 1);
    TestNetwork.meet(phone, relay);
    network.upload(relay);
    TestNetwork.meet(phone, relay);
    assertThat(phone.listProgress()).containsExactly(Progress.SAVED, Progress.SAVED);
  }

  @Test
  void restoredBackupSpendsTokensAgainAndBothReportsAreSaved() throws IOException {
    TestPhone restored = phone.copy();
    phone.capture(2, ORIGINAL_BYTES);
    restored.capture(3, ORIGINAL_BYTES);
    TestPhone courier = network.enrollPhone(0);
    for (int trip = 0; trip < 3; trip++) {
      TestNetwork.meet(phone, courier);
      TestNetwork.meet(restored, courier);
      network.upload(courier);
    }
    assertThat(courier.getStatus().refusalCounts()).containsKey("TOKEN_IN_USE");
    assertThat(phone.listProgress()).containsExactly(Progress.SAVED, Progress.SAVED);
    assertThat(restored.listProgress()).containsExactly(Progress.SAVED, Progress.SAVED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2000, 40_000})
  void allocatedDiskStaysWithinBuffer(int originalBytes) throws IOException {
    long bufferBytes = 300_000;
    TestPhone relay = TestPhone.createRelay(bufferBytes);
    long initialBytes = relay.disk.getAllocatedBytes();
    int offeredCount = (int) (bufferBytes / (originalBytes + 4096)) + 5;
    for (int seed = 10; seed < 10 + offeredCount; seed++) {
      if (phone.tryCapture(seed, originalBytes) instanceof CaptureOutcome.Refused) {
        phone = network.enrollPhone(1_000_000);
        phone.capture(seed, originalBytes);
      }
      TestNetwork.meet(phone, relay);
      assertThat(relay.disk.getAllocatedBytes() - initialBytes).isLessThanOrEqualTo(bufferBytes);
    }
    assertThat(relay.getStatus().relayedReportCount()).isLessThan(offeredCount);
    assertThat(relay.disk.getAllocatedBytes() - initialBytes)
        .isBetween(bufferBytes / 2, relay.getStatus().usedBytes() + 4096);
  }
}
