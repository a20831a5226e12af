package ember.server;

import static ember.server.ServerFixture.DATA;
import static ember.server.ServerFixture.PROFILE;
import static ember.server.ServerFixture.REPORTS;
import static ember.server.ServerFixture.createPhone;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import ember.core.ingest.BatchRecord;
import ember.core.ingest.ConflictLimiter;
import ember.core.meeting.Message;
import ember.core.meeting.RefusalReason;
import ember.core.range.RangeSet;
import ember.core.report.ReportId;
import ember.core.report.ReportSummary;
import ember.core.token.Token;
import ember.core.token.TokenTags;
import ember.server.load.SyntheticPhone;
import ember.server.load.SyntheticReport;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ConflictTest {
  private static final int JUNK_BYTES = 60_000;
  private static final int BUFFER_REPORT_COUNT = 5;
  private static final List<Token> TOKENS = REPORTS.issuePayment(JUNK_BYTES);
  private static final long BUFFER_BYTES =
      BUFFER_REPORT_COUNT * PROFILE.getPriceFormula().computePriceBytes(JUNK_BYTES, TOKENS.size());

  private final ServerFixture fixture = ServerFixture.createNetwork();
  private final SyntheticPhone courier = createPhone();
  private final String courierId = fixture.enrollCourier(courier, BUFFER_BYTES);
  private final SyntheticReport firstSpend = REPORTS.createReport(JUNK_BYTES, TOKENS);

  ConflictTest() throws IOException {
    fixture.visit(createPhone(firstSpend));
  }

  private static void addJunk(SyntheticPhone phone, int reportCount) {
    for (int i = 0; i < reportCount; i++) {
      phone.addReport(REPORTS.createReport(JUNK_BYTES, TOKENS));
    }
  }

  @Test
  void savesFlagsAndTagsBothSpendsOfOneToken() throws IOException {
    fixture.restartAfterPowerLoss(1);
    SyntheticReport secondSpend = REPORTS.createReport(JUNK_BYTES, TOKENS);
    SyntheticReport unrelated = REPORTS.createReport(JUNK_BYTES);
    SyntheticPhone phone = createPhone(secondSpend, unrelated);

    fixture.visit(phone);

    fixture.assertSavedExactly(List.of(firstSpend, secondSpend, unrelated));
    assertThat(findConflictingReports(fixture.readRecords()))
        .containsExactlyInAnyOrder(firstSpend.id(), secondSpend.id());
    assertThat(listReceivedTags(phone)).containsExactlyInAnyOrderElementsOf(computeTags(TOKENS));
  }

  @Test
  void tagsFirstSpendsOnceOneTokenWasSpentTwice() throws IOException {
    addJunk(courier, 1);
    fixture.visit(courier);
    fixture.restartAfterPowerLoss(1);
    List<Token> tokens = REPORTS.issuePayment(JUNK_BYTES);
    courier.addReport(REPORTS.createReport(JUNK_BYTES, tokens));

    fixture.visit(courier);

    assertThat(listReceivedTags(courier)).containsAll(computeTags(tokens));
    assertThat(fixture.readRecords())
        .flatMap(BatchRecord::getDoubleSpendTags)
        .containsExactlyInAnyOrderElementsOf(computeTags(TOKENS));

    fixture.restartAfterPowerLoss(2);
    courier.addReport(REPORTS.createReport(JUNK_BYTES, tokens));
    fixture.visit(courier);

    assertThat(fixture.readRecords())
        .flatMap(BatchRecord::getDoubleSpendTags)
        .containsAll(computeTags(tokens));
  }

  private static List<ByteString> listReceivedTags(SyntheticPhone phone) {
    return phone.getBatches().stream().flatMap(batch -> batch.getConflictTags().stream()).toList();
  }

  private static List<ByteString> computeTags(List<Token> tokens) {
    return tokens.stream()
        .map(token -> TokenTags.computeTag(PROFILE.getHasher(), token.key().publicKey()))
        .toList();
  }

  @Test
  void honestCourierEmptiesTenBuffersOfJunk() throws IOException {
    for (int trip = 0; trip < 10; trip++) {
      addJunk(courier, BUFFER_REPORT_COUNT);
      fixture.visit(courier);
      assertThat(courier.countHeldReports()).isZero();
      fixture.elapsedMillis += ConflictLimiter.REFILL_MILLIS;
    }
  }

  @Test
  void limitsSeizedCourierByTimeAndNotByConnection() throws IOException {
    addJunk(courier, 4 * BUFFER_REPORT_COUNT);
    for (int connection = 0; connection < 20; connection++) {
      fixture.visit(courier);
    }
    assertThat(courier.getDeliveries()).hasSize(BUFFER_REPORT_COUNT);

    fixture.elapsedMillis += 100 * ConflictLimiter.REFILL_MILLIS;
    fixture.visit(courier);
    assertThat(courier.getDeliveries()).hasSize(2 * BUFFER_REPORT_COUNT);
  }

  @Test
  void delayedJunkDoesNotStarveHonestReportInShortVisits() throws IOException {
    addJunk(courier, 3 * BUFFER_REPORT_COUNT);
    fixture.visit(courier);
    SyntheticReport honest = REPORTS.createReport(1);
    courier.addReport(honest);

    fixture.visit(courier, 1);

    assertThat(fixture.listReceiptedIds()).contains(honest.id());
  }

  @Test
  void chargesConflictingPartialsThatNeverComplete() throws IOException {
    for (int i = 0; i < 4 * BUFFER_REPORT_COUNT; i++) {
      courier.addChunks(REPORTS.createReport(JUNK_BYTES, TOKENS), RangeSet.of(0, 3));
    }

    long storedBytes = fixture.visit(courier).getReceivedChunkBytes();

    assertThat(storedBytes).isBetween(BUFFER_BYTES / 2, BUFFER_BYTES + JUNK_BYTES);
  }

  @Test
  void revokedCourierSharesAllowanceOfNonCouriers() throws IOException {
    SyntheticPhone nonCourier = createPhone();
    addJunk(nonCourier, (int) ConflictLimiter.SHARED_REPORT_COUNT + 3);
    fixture.visit(nonCourier);
    assertThat(nonCourier.countHeldReports()).isEqualTo(3);
    addJunk(courier, 1);
    fixture.visit(courier);
    assertThat(courier.countHeldReports()).isZero();

    fixture.directory.openMembership().revokeInvitations(List.of(courierId));
    addJunk(courier, 1);
    courier.addReport(REPORTS.createReport(JUNK_BYTES));
    assertThat(fixture.visit(courier).getRefusalCount(RefusalReason.CONFLICT_LIMIT)).isOne();
    assertThat(courier.countHeldReports()).isOne();

    fixture.elapsedMillis += ConflictLimiter.REFILL_MILLIS;
    fixture.visit(courier);
    assertThat(courier.countHeldReports()).isZero();
  }

  @Test
  void secondServerGivesNoSecondAllowance() throws IOException {
    ServerFixture otherServer = new ServerFixture(fixture.disk, DATA);
    addJunk(courier, 3 * BUFFER_REPORT_COUNT);

    fixture.visit(courier);
    otherServer.visit(courier);

    assertThat(courier.getDeliveries()).hasSize(BUFFER_REPORT_COUNT);
  }

  @Test
  void secondReceiptOfOneReportIsNoConflict() throws IOException {
    ServerFixture otherServer = new ServerFixture(fixture.disk, DATA);
    SyntheticReport report = REPORTS.createReport(JUNK_BYTES);
    try (VirtualLink first = fixture.connect(createPhone(report));
        VirtualLink second = otherServer.connect(createPhone(report))) {
      first.exchangeMessages(Integer.MAX_VALUE);
      second.exchangeMessages(Integer.MAX_VALUE);
    }
    SyntheticReport later = REPORTS.createReport(1);

    fixture.restartAfterPowerLoss(1);
    fixture.visit(createPhone(later));

    assertThat(fixture.listReceiptedIds()).filteredOn(report.id()::equals).hasSize(2);
    fixture.assertSavedExactly(List.of(firstSpend, report, later));
    assertThat(fixture.server.getIngest().countSavedReports()).isEqualTo(3);
    assertThat(fixture.readRecords()).flatMap(r -> r.batch().getConflictTags()).isEmpty();
  }

  @Test
  void restartGivesNoSecondAllowance() throws IOException {
    addJunk(courier, 4 * BUFFER_REPORT_COUNT);
    for (int restart = 0; restart < 3; restart++) {
      fixture.visit(courier);
      fixture.restartAfterPowerLoss(restart);
    }
    // The real time between the runs refills a fraction, which admits one report into debt.
    assertThat(courier.getDeliveries().size())
        .isBetween(BUFFER_REPORT_COUNT, BUFFER_REPORT_COUNT + 1);

    fixture.elapsedMillis += 2 * ConflictLimiter.REFILL_MILLIS;
    fixture.visit(courier);
    assertThat(courier.getDeliveries()).hasSizeGreaterThanOrEqualTo(2 * BUFFER_REPORT_COUNT);
  }

  @Test
  void manifestWithoutChunksClaimsNoToken() throws IOException {
    List<Token> tokens = REPORTS.issuePayment(JUNK_BYTES);
    try (VirtualLink link =
        fixture.connect(createPhone(REPORTS.createReport(JUNK_BYTES, tokens)))) {
      do {
        VirtualLink.passMessage(link.server(), link.phone());
      } while (!(VirtualLink.passMessage(link.phone(), link.server()) instanceof Message.Manifest));
    }

    fixture.visit(createPhone(REPORTS.createReport(JUNK_BYTES, tokens)));

    assertThat(fixture.readRecords()).flatMap(r -> r.batch().getConflictTags()).isEmpty();
    assertThat(fixture.directory.getStore().listNames("partials")).isEmpty();
  }

  /** Returns the reports of {@code records} that share a token with another of them. */
  private static Set<ReportId> findConflictingReports(Collection<BatchRecord> records) {
    Map<Long, ReportId> firstSpenders = new HashMap<>();
    Set<ReportId> conflicting = new HashSet<>();
    for (BatchRecord record : records) {
      for (ReportSummary report : record.reports()) {
        for (long token : report.tokenFingerprints().toLongArray()) {
          ReportId first = firstSpenders.putIfAbsent(token, report.id());
          if (first != null && !first.equals(report.id())) {
            conflicting.add(first);
            conflicting.add(report.id());
          }
        }
      }
    }
    return conflicting;
  }
}
