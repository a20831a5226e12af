package ember.archive.index;

import static ember.archive.index.IndexDatabase.SEQUENCE_BITS;

import com.google.protobuf.ByteString;
import ember.archive.export.DateFilter;
import ember.core.receipt.BatchId;
import ember.core.report.ReportId;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Queries the index, also while it is being written. Thread-safe. */
public final class IndexReader {
  private static final Pattern ID_OR_HASH = Pattern.compile("\\p{XDigit}{64}");
  private static final int MAX_QUERY_LENGTH = 200;

  private final IndexDatabase database;

  /** A search result. Its sort key is the {@code beforeKey} that continues after it. */
  public record Match(long sortKey, IndexedReport report) {}

  public IndexReader(IndexDatabase database) {
    this.database = database;
  }

  /**
   * Returns reports, the latest first by the filter's time, which is compared in whole seconds.
   *
   * @param query words and quoted phrases that must each occur within the note, file name, location
   *     or pseudonym; or a report's ID or SHA-256
   * @throws IllegalArgumentException if the query is too long
   */
  public List<Match> searchReports(
      String query, ReportSelection selection, DateFilter filter, long beforeKey, int maxCount)
      throws IOException {
    if (query.length() > MAX_QUERY_LENGTH) {
      throw new IllegalArgumentException(
          "the query has " + query.length() + " characters; the limit is " + MAX_QUERY_LENGTH);
    }
    long startKey = convertToKey(filter.start());
    long endKey = Math.min(beforeKey, convertToKey(filter.end()));
    String keyColumn = IndexDatabase.getKeyColumn(filter.field());
    List<String> terms = SearchText.parseTerms(query, selection);
    List<Long> keys = new ArrayList<>();
    if (terms.isEmpty()) {
      String sql = "SELECT KEY FROM reports WHERE KEY >= ? AND KEY < ? ORDER BY KEY DESC LIMIT ?";
      keys.addAll(readKeys(sql, keyColumn, startKey, endKey, maxCount));
    } else {
      keys.addAll(
          new TextSearch(database, filter.field(), terms, startKey, endKey, maxCount).findKeys());
    }
    if (ID_OR_HASH.matcher(query).matches()) {
      // The unary plus keeps SQLite from walking the index of the key instead.
      String sql =
          "SELECT KEY FROM reports WHERE (id = ?4 OR original_hash = ?4)"
              + " AND +KEY >= ?1 AND +KEY < ?2 ORDER BY +KEY DESC LIMIT ?3";
      keys.addAll(
          readKeys(sql, keyColumn, startKey, endKey, maxCount, HexFormat.of().parseHex(query)));
    }
    return database.runQuery(
        "SELECT * FROM reports WHERE %1$s IN %2$s ORDER BY %1$s DESC LIMIT %3$s"
            .formatted(keyColumn, formatParameterList(keys.size()), maxCount),
        row -> new Match(row.getLong(keyColumn), mapReport(row)),
        keys.toArray());
  }

  private List<Long> readKeys(String sql, String keyColumn, Object... values) throws IOException {
    return database.runQuery(sql.replace("KEY", keyColumn), row -> row.getLong(1), values);
  }

  /** Returns those of {@code ids} that the index has. */
  public List<ReportId> filterSavedIds(List<ReportId> ids) throws IOException {
    return database.runQuery(
        "SELECT id FROM reports WHERE id IN " + formatParameterList(ids.size()),
        IndexReader::readId,
        ids.stream().map(id -> id.toByteString().toByteArray()).toArray());
  }

  public @Nullable IndexedReport findReport(ReportId id) throws IOException {
    Object key = id.toByteString().toByteArray();
    List<IndexedReport> rows =
        database.runQuery("SELECT * FROM reports WHERE id = ?", IndexReader::mapReport, key);
    return rows.isEmpty() ? null : rows.get(0);
  }

  /** Returns whether a receipt batch names any of these tokens as spent twice. */
  public boolean hasConflict(LongList tokenFingerprints) throws IOException {
    String sql =
        "SELECT 1 FROM conflicts WHERE fingerprint IN "
            + formatParameterList(tokenFingerprints.size());
    return !database.runQuery(sql, row -> 1, tokenFingerprints.toArray()).isEmpty();
  }

  /** Returns the arrivals of each hour that has a receipt, by its start. */
  public NavigableMap<Instant, Arrivals> readHourlyArrivals() throws IOException {
    NavigableMap<Instant, Arrivals> hours = new TreeMap<>();
    database
        .runQuery(
            "SELECT * FROM arrivals",
            row ->
                Map.entry(
                    Instant.ofEpochSecond(TimeUnit.HOURS.toSeconds(row.getLong("hour"))),
                    new Arrivals(
                        row.getLong("originals"),
                        row.getLong("previews"),
                        row.getLong("junk"),
                        row.getLong("conflicts"),
                        row.getLong("size_bytes"))))
        .forEach(entry -> hours.put(entry.getKey(), entry.getValue()));
    return hours;
  }

  private static String formatParameterList(int parameterCount) {
    return "(" + String.join(",", Collections.nCopies(parameterCount, "?")) + ")";
  }

  private static long convertToKey(Instant time) {
    long seconds = Math.max(0, Math.min(Long.MAX_VALUE >> SEQUENCE_BITS, time.getEpochSecond()));
    return seconds << SEQUENCE_BITS;
  }

  private static IndexedReport mapReport(ResultSet row) throws SQLException {
    return new IndexedReport(
        readId(row),
        new BatchId(row.getLong("stream"), row.getInt("number")),
        row.getLong("receipt_millis"),
        row.getLong("size_bytes"),
        ByteString.copyFrom(row.getBytes("original_hash")),
        IndexDatabase.readMetadata(row));
  }

  private static ReportId readId(ResultSet row) throws SQLException {
    return ReportId.fromBytes(ByteString.copyFrom(row.getBytes("id")));
  }
}
