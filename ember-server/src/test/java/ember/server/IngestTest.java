package ember.server;

import static ember.server.ServerFixture.CHUNK_BYTES;
import static ember.server.ServerFixture.DATA;
import static ember.server.ServerFixture.REPORTS;
import static ember.server.ServerFixture.createPhone;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import ember.core.chunk.ChunkLayout;
import ember.core.chunk.ProvenChunk;
import ember.core.ingest.BatchRecord;
import ember.core.meeting.Message;
import ember.core.meeting.ProtocolViolationException;
import ember.core.range.RangeSet;
import ember.core.report.ReportId;
import ember.server.load.SyntheticPhone;
import ember.server.load.SyntheticReport;
import ember.server.store.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IngestTest {
  private final ServerFixture fixture = ServerFixture.createNetwork();
  private final SyntheticReport report = REPORTS.createReport(20 * CHUNK_BYTES - 5);

  IngestTest() throws IOException {}

  @Test
  void receiptsOneVisitWithOneBatch() throws IOException {
    List<SyntheticReport> reports =
        List.of(report, REPORTS.createReport(1), REPORTS.createReport(CHUNK_BYTES));
    SyntheticPhone phone = createPhone(reports.toArray(SyntheticReport[]::new));

    fixture.visit(phone);

    assertThat(phone.countHeldReports()).isZero();
    assertThat(phone.getBatches()).hasSize(1);
    fixture.assertSavedExactly(reports);
    BatchRecord record = fixture.readRecords().get(0);
    assertThat(fixture.directory.openLedger().readManifests(record.batch().getId()))
        .containsExactlyElementsOf(
            reports.stream()
                .sorted(Comparator.comparing(SyntheticReport::id))
                .map(SyntheticReport::paidManifest)
                .toList());
  }

  @Test
  void fillsBatchesForLongVisit() throws IOException {
    SyntheticPhone phone = createPhone();
    IntStream.range(0, 500)
        .parallel()
        .mapToObj(i -> REPORTS.createReport(1))
        .toList()
        .forEach(phone::addReport);

    try (VirtualLink link = fixture.connect(phone)) {
      while (!link.server().isFinished()) {
        link.exchangeMessages(1);
        fixture.elapsedMillis += 550;
      }
    }

    assertThat(phone.getBatches()).map(b -> b.getReportIds().size()).containsExactly(480, 20);
  }

  @Test
  void signsOnTimerOnlyWhileSeveralVisitsUpload() throws IOException {
    for (int visitCount = 1; visitCount <= 4; visitCount++) {
      assertThat(fixture.readRecords()).isEmpty();
      fixture.connect(createPhone(REPORTS.createReport(1), report)).exchangeMessages(1);
      fixture.elapsedMillis += 1_000;
      fixture.server.getIngest().checkBatchTimer();
    }

    assertThat(fixture.listReceiptedIds()).hasSize(4);
  }

  @Test
  void answersSavedReportWithoutFetchingIt() throws IOException {
    fixture.visit(createPhone(report));
    fixture.restartAfterPowerLoss(1);
    SyntheticPhone latePhone = createPhone(report);

    assertThat(fixture.visit(latePhone).getReceivedChunkBytes()).isZero();

    assertThat(latePhone.countHeldReports()).isZero();
    assertThat(fixture.listReceiptedIds()).containsExactly(report.id());
  }

  @Test
  void savesReportFromVisitsOfOneChunkAcrossPowerLosses() throws IOException {
    SyntheticPhone phone = createPhone(report);

    for (int visit = 0; visit < 20; visit++) {
      fixture.visit(phone, 1);
      fixture.restartAfterPowerLoss(visit);
    }

    fixture.assertSavedExactly(List.of(report));
    assertThat(fixture.directory.getStore().listNames("partials")).isEmpty();
  }

  @Test
  void assemblesPartialsOfSeveralCouriersOnSeveralServers() throws IOException {
    ServerFixture otherServer = new ServerFixture(fixture.disk, DATA);
    SyntheticPhone first = createPhone();
    first.addChunks(report, RangeSet.of(0, 4).union(RangeSet.of(15, 20)));
    SyntheticPhone second = createPhone();
    second.addChunks(report, RangeSet.of(2, 17));

    fixture.visit(first);
    long resumedBytes = otherServer.visit(second).getReceivedChunkBytes();
    fixture.visit(first);

    assertThat(resumedBytes).isBetween(11L * CHUNK_BYTES, 12L * CHUNK_BYTES - 1);
    assertThat(first.countHeldReports() + second.countHeldReports()).isZero();
    fixture.assertSavedExactly(List.of(report));
  }

  @Test
  void visitResumesWithoutListingFloodOfPartials() throws IOException {
    SyntheticPhone phone = createPhone(report);
    fixture.visit(phone, 5);
    ObjectStore store = fixture.directory.getStore();
    for (int index = 0; index < 600; index++) {
      store.putObject("partials/" + new ReportId(0, 0, 0, index) + ".0-1", new byte[0]);
    }
    fixture.startServer();
    // A listing would delete this, as the partial of a report that has its receipt.
    SyntheticReport saved = REPORTS.createReport(1);
    fixture.visit(createPhone(saved));
    store.putObject("partials/" + saved.id() + ".0-1", new byte[1]);

    assertThat(fixture.visit(phone).getReceivedChunkBytes()).isLessThan(16L * CHUNK_BYTES);

    fixture.assertSavedExactly(List.of(report, saved));
    assertThat(store.listNames("partials", saved.id().toString())).hasSize(1);
  }

  @Test
  void stalledTransferDoesNotBlockCourier() throws IOException {
    try (VirtualLink stalled = fixture.connect(createPhone(report))) {
      stalled.exchangeMessages(3);
      SyntheticPhone courier = createPhone(report);

      fixture.visit(courier);

      assertThat(courier.countHeldReports()).isZero();
    }
    fixture.assertSavedExactly(List.of(report));
    assertThat(fixture.directory.getStore().listNames("partials")).isEmpty();
  }

  @Test
  void completesFragmentedPartialInOneVisit() throws IOException {
    for (int index = 1; index < 20; index += 2) {
      SyntheticPhone hostile = createPhone();
      hostile.addChunks(report, RangeSet.of(index, index + 1));
      fixture.visit(hostile);
    }

    fixture.visit(createPhone(report));

    fixture.assertSavedExactly(List.of(report));
  }

  @Test
  void storesOverlappingConcurrentPartialsOnce() throws IOException {
    List<VirtualLink> links = new ArrayList<>();
    for (int chunkCount = 5; chunkCount > 0; chunkCount--) {
      links.add(fixture.connect(createPhone(report)));
      links.get(links.size() - 1).exchangeMessages(chunkCount);
    }

    links.forEach(VirtualLink::close);

    assertThat(fixture.directory.getStore().listNames("partials"))
        .containsExactlyInAnyOrder(report.id() + ".0-5", report.id() + ".manifest");
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 5 * ChunkLayout.CHUNK_BYTES})
  void fetchesDamagedPartialAgain(int damagedSizeBytes) throws IOException {
    SyntheticPhone phone = createPhone(report);
    fixture.visit(phone, 5);
    String key = "partials/" + report.id() + ".0-5";
    fixture.directory.getStore().putObject(key, new byte[damagedSizeBytes]);

    assertThatThrownBy(() -> fixture.visit(phone)).hasMessageContaining("damaged");
    assertThat(fixture.readRecords()).isEmpty();
    fixture.visit(phone);

    fixture.assertSavedExactly(List.of(report));
  }

  @Test
  void reportsPartialThatAnotherServerDeletedAsMissing() throws IOException {
    SyntheticPhone phone = createPhone(report);
    fixture.visit(phone, 5);
    ServerFixture otherServer = new ServerFixture(fixture.disk, DATA);

    try (VirtualLink link = fixture.connect(phone)) {
      link.exchangeMessages(1);
      otherServer.visit(createPhone(report));

      assertThatThrownBy(() -> link.exchangeMessages(20))
          .hasMessageContaining("has chunks that the store did not return")
          .hasMessageNotContaining("damaged");
    }
    fixture.visit(phone);

    assertThat(phone.countHeldReports()).isZero();
    fixture.assertSavedExactly(List.of(report));
  }

  @Test
  void fetchesUnreadablePartialAgain() throws IOException {
    SyntheticPhone phone = createPhone(report);
    fixture.visit(phone, 5);
    fixture.disk.failReads(path -> path.toString().endsWith(".0-5"));

    assertThatThrownBy(() -> fixture.visit(phone)).hasMessageContaining("damaged");
    fixture.visit(phone);

    fixture.assertSavedExactly(List.of(report));
  }

  @Test
  void storesNothingOfCorruptChunk() throws IOException {
    try (VirtualLink link = fixture.connect(createPhone(report))) {
      link.exchangeMessages(2);
      Message.Chunks chunks = (Message.Chunks) link.phone().pollMessage(1);
      ProvenChunk corrupt =
          new ProvenChunk(
              ((ProvenChunk) chunks.payload()).proof(), ByteString.copyFrom(new byte[CHUNK_BYTES]));

      assertThatThrownBy(() -> link.server().receiveMessage(new Message.Chunks(0, 2, 1, corrupt)))
          .isInstanceOf(ProtocolViolationException.class);
    }
    fixture.visit(createPhone(report));

    fixture.assertSavedExactly(List.of(report));
  }

  @Test
  void issuesNoReceiptWhileDiskIsFullAndRecoversWithoutRestart() throws IOException {
    SyntheticPhone phone = createPhone(report);
    // The report fits; its batch does not.
    fixture.disk.setCapacityBytes(fixture.disk.getAllocatedBytes() + 20 * CHUNK_BYTES);

    assertThatThrownBy(() -> fixture.visit(phone)).isInstanceOf(UncheckedIOException.class);
    assertThat(fixture.directory.openLedger().listReportIds()).containsExactly(report.id());
    assertThat(phone.getBatches()).isEmpty();
    fixture.disk.setCapacityBytes(Long.MAX_VALUE);
    fixture.visit(phone);

    assertThat(phone.getBatches()).map(batch -> batch.getId().number()).containsExactly(0);
    fixture.assertSavedExactly(List.of(report));
  }
}
