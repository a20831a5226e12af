package ember.archive.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.exceptionfactory.jagged.bech32.Bech32;
import com.google.protobuf.ByteString;
import ember.archive.StoreFixture;
import ember.archive.TestStore;
import ember.archive.bag.BagReader;
import ember.archive.export.DateFilter.TimeField;
import ember.archive.source.Unsealer;
import ember.core.crypto.RandomBytes;
import ember.core.crypto.Sha256;
import ember.core.receipt.BatchId;
import ember.core.report.ReportId;
import ember.core.report.ReportMetadata;
import ember.server.KeyFile;
import ember.server.task.Progress;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.zip.ZipFile;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.Test;

class ExportTest extends StoreFixture {
  private static final List<String> AWKWARD_NAMES =
      List.of(
          "شارع النصر.jpg",
          "👩‍👧 e\u0301.png",
          "same.jpg",
          "same.jpg",
          "../../escape.jpg",
          "a\nb%0A|c\u2028 ",
          "ش".repeat(500) + ".mp4",
          "");

  @Test
  void exportsEachReceiptedOriginalOnce() throws Exception {
    ByteString original = RandomBytes.generate(new Random(1), 300_000);
    ReportId id = store.addReport(TestStore.createMetadata("clip.mp4", ""), original);
    store.signConflictBatch(DAY_2);
    store.signBatch(DAY_3);
    store.addReport("no receipt yet.txt", "x");

    assertThat(exportBag()).isEqualTo(new ExportResult(1, 300_000, 1, 0, List.of()));
    assertThat(getOriginal(id, "clip.mp4")).hasBinaryContent(original.toByteArray());
    assertThat(Files.readString(bag.resolve("data/index.csv"))).contains(DAY_2);
    assertThat(verifyBag().findings()).isEmpty();
  }

  @Test
  void exportsAwkwardNames() throws Exception {
    List<ReportId> ids = addAwkwardNames();

    assertThat(exportBag().addedCount()).isEqualTo(AWKWARD_NAMES.size());
    for (int i = 0; i < 4; i++) {
      assertThat(getOriginal(ids.get(i), AWKWARD_NAMES.get(i))).hasContent("content " + i);
    }
    assertThat(verifyBag().findings()).isEmpty();
    assertThat(verifyBag().verifiedCount()).isEqualTo(AWKWARD_NAMES.size());
  }

  @Test
  void bagitPythonAcceptsAnIncrementalBag() throws Exception {
    String validator = System.getenv("EMBER_BAGIT");
    assumeTrue(validator != null, "EMBER_BAGIT does not name bagit.py");
    addAwkwardNames();
    exportBag();
    addAwkwardNames();
    exportBag();

    ProcessBuilder validation =
        new ProcessBuilder(validator, "--validate", bag.toString())
            .redirectError(directory.resolve("bagit.log").toFile());
    assertThat(validation.start().waitFor())
        .as(Files.readString(directory.resolve("bagit.log")))
        .isZero();
    TestStore.flipLastByte(bag.resolve("data/index.csv"));
    assertThat(validation.start().waitFor()).isEqualTo(1);
  }

  @Test
  void unsealsEverySizeAroundAnAgeChunkBoundary() throws Exception {
    int oneChunkBytes = 184 + 65_536 + 16;
    Path probe = store.getCiphertextPath(store.addReport("a.txt", "x".repeat(65_000)));
    int boundary = 65_000 + oneChunkBytes - (int) Files.size(probe);
    List<Long> ciphertextSizes = new ArrayList<>();
    for (int sizeBytes = boundary - 20; sizeBytes < boundary + 20; sizeBytes++) {
      ReportId id = store.addReport("a.txt", "x".repeat(sizeBytes));
      ciphertextSizes.add(Files.size(store.getCiphertextPath(id)));
    }
    store.signBatch(DAY_2);
    assertThat(ciphertextSizes).contains((long) oneChunkBytes);

    Unsealer unsealer = store.openSource().createUnsealer();
    for (ReportId id : store.getDirectory().openLedger().listReportIds()) {
      assertThat(
              unsealer
                  .unsealReport(new BatchId(7, 0), id, OutputStream.nullOutputStream())
                  .originalSizeBytes())
          .isBetween(64_800L, 65_200L);
    }
  }

  @Test
  void secondExportReadsOnlyNewReports() throws Exception {
    ReportId first = store.addReport("first.txt", "1");
    ReportId junk = store.addCiphertext(new byte[9], ByteString.copyFrom(new byte[32]));
    store.signBatch(DAY_2);
    exportBag();
    Files.delete(store.getCiphertextPath(first));
    Files.delete(store.getCiphertextPath(junk));
    store.addReport("second.txt", "22");
    store.signBatch(DAY_3);

    assertThat(exportBag()).isEqualTo(new ExportResult(1, 2, 2, 1, List.of()));
    assertThat(verifyBag().findings()).isEmpty();
  }

  @Test
  void restoresFilesThatTheBagLost() throws Exception {
    ReportId id = store.addReport("a.txt", "a");
    store.signBatch(DAY_2);
    exportBag();
    Files.delete(getOriginal(id, "a.txt"));
    Files.write(bag.resolve("data/receipts/0000000000000007-0"), new byte[0]);

    assertThat(exportBag().addedCount()).isEqualTo(1);
    assertThat(verifyBag().findings()).isEmpty();
  }

  @Test
  void completesAnInterruptedExport() throws Exception {
    addAwkwardNames();
    Progress interruption =
        (completedCount, totalCount) -> {
          throw new IllegalStateException("interrupted");
        };
    assertThatThrownBy(
            () -> BagExporter.exportBag(store.openSource(), bag, DateFilter.ALL, interruption))
        .hasMessageContaining("interrupted");
    Files.writeString(bag.resolve(".staging/partial"), "left by a killed process");

    assertThat(exportBag().totalCount()).isEqualTo(AWKWARD_NAMES.size());
    assertThat(verifyBag().findings()).isEmpty();
  }

  @Test
  void filtersByReceiptOrCaptureTime() throws Exception {
    ReportId early = store.addReport("early.txt", "1");
    store.signBatch("2027-01-02T23:59:59.999Z");
    ReportId old =
        store.addReport(
            new ReportMetadata("old.txt", 0, "", "", "", null), ByteString.copyFromUtf8("2"));
    store.addReport("late.txt", "3");
    store.signBatch("2027-01-03T00:00:00Z");

    assertThat(exportBag(DateFilter.parse(TimeField.RECEIPT, "", "2027-01-02")).totalCount())
        .isEqualTo(1);
    assertThat(getOriginal(early, "early.txt")).exists();
    assertThat(exportBag(DateFilter.parse(TimeField.CAPTURE, "", "1999-01-01T00:00Z")).totalCount())
        .isEqualTo(2);
    assertThat(getOriginal(old, "old.txt")).exists();
    assertThat(verifyBag().findings()).isEmpty();
    assertThat(verifyBag().omittedCount()).isEqualTo(1);
  }

  @Test
  void damagedReportIsNamedAndDoesNotStopTheExport() throws Exception {
    ReportId damaged = store.addReport("damaged.txt", "1");
    store.addReport("intact.txt", "2");
    store.signBatch(DAY_2);
    TestStore.flipLastByte(store.getCiphertextPath(damaged));

    ExportResult result = exportBag();
    assertThat(result.totalCount()).isEqualTo(1);
    assertThat(result.junkCount()).isZero();
    assertThat(result.damage()).singleElement().asString().contains(damaged.toString(), "Merkle");

    TestStore.flipLastByte(store.getCiphertextPath(damaged));
    assertThat(exportBag().totalCount()).isEqualTo(2);
  }

  @Test
  void refusesAForeignDirectoryAndAWrongOrAbsentKey() throws Exception {
    Files.createDirectory(bag);
    Files.writeString(bag.resolve("notes.txt"), "mine");
    assertThatThrownBy(this::exportBag).hasMessageContaining("neither empty nor an Ember bag");

    Path key = KeyFile.DECRYPTION.getPath(store.getDirectory().getPath());
    Files.writeString(key, Bech32.getEncoder().encode("AGE-SECRET-KEY-", new byte[32]));
    assertThatThrownBy(this::exportBag).hasMessageContaining("another network");
    Files.delete(key);
    assertThatThrownBy(this::exportBag).hasMessageContaining("where the decryption key is");
  }

  @Test
  void uwaziZipListsEachAttachmentAndHasNoFormulas() throws Exception {
    store.addReport(
        new ReportMetadata(
            "=cmd.jpg", 0, "=1+1;@SUM(A1)\r\n\0\n\u3000\n\n -2", "\t+3", "a-b", null),
        ByteString.copyFromUtf8("formula"));
    store.signBatch("2027-01-01T00:00:00Z");
    store.addCiphertext(new byte[9], ByteString.copyFrom(new byte[32]));
    addAwkwardNames();
    Path file = directory.resolve("uwazi.zip");
    UwaziExporter.exportZip(store.openSource(), file, DateFilter.ALL, Progress.NONE);

    try (ZipFile zip = new ZipFile(file.toFile())) {
      List<CSVRecord> rows =
          CSVFormat.RFC4180
              .builder()
              .setHeader()
              .get()
              .parse(new InputStreamReader(zip.getInputStream(zip.getEntry("import.csv")), UTF_8))
              .getRecords();
      assertThat(rows).hasSize(AWKWARD_NAMES.size() + 1).hasSize(zip.size() - 1);
      for (CSVRecord row : rows) {
        assertThat(row.get("title")).isNotBlank();
        assertThat(row.get("attachments")).doesNotContain("|", "/");
        ByteString content =
            ByteString.readFrom(zip.getInputStream(zip.getEntry(row.get("attachments"))));
        assertThat(Sha256.computeHash(content)).isEqualTo(ByteString.fromHex(row.get("sha256")));
      }
      assertThat(rows.get(0).toMap())
          .containsEntry("title", "_cmd.jpg")
          .containsEntry("note", "'=1+1;'@SUM(A1)\n' -2")
          .containsEntry("location", "'\t'+3")
          .containsEntry("pseudonym", "a-b");
    }
    assertThatThrownBy(
            () -> UwaziExporter.exportZip(store.openSource(), file, DateFilter.ALL, Progress.NONE))
        .hasMessageContaining("must be a new file");
  }

  private List<ReportId> addAwkwardNames() throws IOException {
    List<ReportId> ids = new ArrayList<>();
    for (String name : AWKWARD_NAMES) {
      ids.add(store.addReport(name, "content " + ids.size()));
    }
    store.signBatch(DAY_2);
    return ids;
  }

  private Path getOriginal(ReportId id, String name) throws IOException {
    return new BagReader(bag).resolvePath("data/originals/" + id + "/" + name);
  }
}
