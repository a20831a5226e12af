package ember.archive.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import ember.archive.export.DateFilter;
import ember.archive.export.DateFilter.TimeField;
import ember.core.receipt.BatchId;
import ember.core.report.ReportId;
import ember.core.report.ReportMetadata;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares paged searches over several text blocks with a filter over the list of reports. */
class SearchTest {
  private static final int REPORT_COUNT = 600;
  private static final int PAGE_SIZE = 40;
  private static final String ALPHABET = "abcجس中";

  private final Random random = new Random(1);
  private final List<IndexedReport> reports = new ArrayList<>();
  private IndexDatabase database;

  @TempDir Path directory;

  @BeforeEach
  void fillIndex() throws IOException, SQLException {
    database = new IndexDatabase(directory);
    while (reports.size() < REPORT_COUNT) {
      try (IndexWriter writer = new IndexWriter(database)) {
        for (int i = 0; i < REPORT_COUNT / 6; i++) {
          reports.add(createReport(reports.size()));
          writer.addReport(reports.get(reports.size() - 1));
        }
        writer.commitTransaction();
      }
    }
    assertThat(database.runQuery("SELECT id FROM text_blocks", row -> 1)).hasSizeGreaterThan(3);
  }

  @Test
  void pagesListExactlyTheMatchesInOrder() throws IOException {
    checkRandomSearches(60);
  }

  @Test
  void indexFilesArePrivateToOwner() throws IOException, SQLException {
    try (IndexWriter writer = new IndexWriter(database)) {
      writer.addReport(createReport(REPORT_COUNT));
      for (String name : List.of("index-v2.db", "index-v2.db-wal", "index-v2.db-shm")) {
        assertThat(Files.getPosixFilePermissions(directory.resolve(name)))
            .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      }
    }
  }

  @Test
  void indexOfVersion1IsConverted() throws IOException, SQLException {
    try (Connection connection = database.openConnection();
        Statement statement = connection.createStatement()) {
      statement.executeUpdate(
          """
          DROP TABLE text_blocks;
          DROP INDEX reports_by_hash;
          CREATE VIRTUAL TABLE receipt_text
            USING fts5(text, content='', columnsize=0, tokenize='trigram');
          """);
    }
    Files.move(directory.resolve("index-v2.db"), directory.resolve("index-v1.db"));

    database = new IndexDatabase(directory);

    assertThat(directory.toFile().list()).containsExactly("index-v2.db");
    checkRandomSearches(10);
  }

  private void checkRandomSearches(int searchCount) throws IOException {
    int matchCount = 0;
    for (int i = 0; i < searchCount; i++) {
      List<String> words = Stream.generate(this::createWord).limit(1 + random.nextInt(4)).toList();
      TimeField field = random.nextBoolean() ? TimeField.RECEIPT : TimeField.CAPTURE;
      ToLongFunction<IndexedReport> getMillis =
          field == TimeField.RECEIPT
              ? IndexedReport::receiptTimeMillis
              : report -> report.metadata().captureTimeMillis();
      Instant start = Instant.ofEpochSecond(random.nextInt(REPORT_COUNT / 3));
      Instant end = start.plusSeconds(1 + random.nextInt(2 * REPORT_COUNT));
      List<IndexedReport> expected =
          reports.stream()
              .filter(report -> words.stream().allMatch(report.metadata().note()::contains))
              .filter(report -> getMillis.applyAsLong(report) >= start.toEpochMilli())
              .filter(report -> getMillis.applyAsLong(report) < end.toEpochMilli())
              .sorted(Comparator.comparingLong(getMillis).reversed())
              .toList();

      assertThat(readAllPages(String.join(" ", words), new DateFilter(field, start, end)))
          .as("%s by %s", words, field)
          .isEqualTo(expected);
      matchCount += expected.size();
    }
    assertThat(matchCount).isGreaterThan(PAGE_SIZE * searchCount / 2);
  }

  private List<IndexedReport> readAllPages(String query, DateFilter filter) throws IOException {
    List<IndexedReport> found = new ArrayList<>();
    long beforeKey = Long.MAX_VALUE;
    List<IndexReader.Match> page;
    do {
      page =
          new IndexReader(database)
              .searchReports(query, ReportSelection.ALL, filter, beforeKey, PAGE_SIZE);
      for (IndexReader.Match match : page) {
        found.add(match.report());
        beforeKey = match.sortKey();
      }
    } while (page.size() == PAGE_SIZE);
    return found;
  }

  /** The capture times are a permutation of the receipt times. The location fills the blocks. */
  private IndexedReport createReport(int index) {
    String note =
        Stream.generate(this::createWord)
            .limit(random.nextInt(30))
            .collect(Collectors.joining(" "));
    long captureMillis = 1000L * (index * 7 % REPORT_COUNT);
    return new IndexedReport(
        new ReportId(index, 0, 0, 0),
        new BatchId(1, index),
        1000L * index,
        1,
        ByteString.copyFrom(new byte[32]),
        new ReportMetadata("", captureMillis, note, "-".repeat(800), "", null));
  }

  private String createWord() {
    return random
        .ints(1 + random.nextInt(3), 0, ALPHABET.length())
        .mapToObj(index -> ALPHABET.substring(index, index + 1))
        .collect(Collectors.joining());
  }
}
