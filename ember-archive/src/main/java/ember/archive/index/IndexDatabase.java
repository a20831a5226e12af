package ember.archive.index;

import com.google.protobuf.ByteString;
import ember.archive.export.DateFilter.TimeField;
import ember.core.crypto.VerificationException;
import ember.core.report.ReportMetadata;
import ember.disk.Disk;
import ember.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.sqlite.SQLiteConfig;

/** The SQLite file of the index. A report has one unique sort key for each of its times. */
public final class IndexDatabase {
  /** A sort key is the Unix time in seconds, then this many bits that make it unique. */
  static final int SEQUENCE_BITS = 24;

  private static final String SCHEMA =
      """
      CREATE TABLE IF NOT EXISTS batches (
        stream INTEGER, number INTEGER, PRIMARY KEY (stream, number)) WITHOUT ROWID;
      CREATE TABLE IF NOT EXISTS reports (
        receipt_key INTEGER PRIMARY KEY, capture_key INTEGER UNIQUE, id BLOB UNIQUE,
        stream INTEGER, number INTEGER, receipt_millis INTEGER, size_bytes INTEGER,
        original_hash BLOB, metadata BLOB);
      CREATE INDEX IF NOT EXISTS reports_by_hash ON reports (original_hash);
      CREATE TABLE IF NOT EXISTS text_blocks (
        id INTEGER PRIMARY KEY, min_receipt_key INTEGER, max_receipt_key INTEGER,
        min_capture_key INTEGER, max_capture_key INTEGER, entries BLOB, text BLOB);
      CREATE TABLE IF NOT EXISTS junk (id BLOB PRIMARY KEY) WITHOUT ROWID;
      CREATE TABLE IF NOT EXISTS conflicts (fingerprint INTEGER PRIMARY KEY);
      CREATE TABLE IF NOT EXISTS arrivals (
        hour INTEGER PRIMARY KEY, originals INTEGER, previews INTEGER, junk INTEGER,
        conflicts INTEGER, size_bytes INTEGER);
      """;

  private final Path file;

  /** Converts the current row. */
  interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException;
  }

  /** Creates the index in {@code directory} if it is absent, from that of version 1 if possible. */
  public IndexDatabase(Path directory) throws IOException {
    file = directory.resolve("index-v2.db");
    Disk disk = new LocalDisk();
    disk.createDirectories(directory);
    Path oldFile = directory.resolve("index-v1.db");
    if (disk.exists(oldFile) && !disk.exists(file)) {
      convertVersion1(oldFile);
      disk.rename(oldFile, file);
    }
    if (!disk.exists(file)) {
      // SQLite would create it with mode 0644. It gives its other files the mode of this one.
      disk.openFile(file, Disk.Mode.CREATE).close();
    }
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("PRAGMA journal_mode = WAL");
      statement.executeUpdate(SCHEMA);
    } catch (SQLException e) {
      throw describeFailure(e);
    }
  }

  /** Replaces the full-text tables by text blocks, and decrypts no report. It may be repeated. */
  private static void convertVersion1(Path oldFile) throws IOException {
    try (Connection connection = openConnection(oldFile);
        Statement statement = connection.createStatement()) {
      // Empties the write-ahead log, which would not follow the renamed file.
      statement.executeUpdate("PRAGMA journal_mode = DELETE; PRAGMA synchronous = FULL");
      connection.setAutoCommit(false);
      statement.executeUpdate(
          """
          DROP TABLE IF EXISTS receipt_text;
          DROP TABLE IF EXISTS capture_text;
          DROP TABLE IF EXISTS text_blocks;
          """
              + SCHEMA);
      TextBlockWriter blocks = new TextBlockWriter(connection);
      try (ResultSet row = statement.executeQuery("SELECT * FROM reports ORDER BY receipt_key")) {
        while (row.next()) {
          blocks.addReport(
              row.getLong("receipt_key"), row.getLong("capture_key"), readMetadata(row));
        }
      }
      blocks.flushBlock();
      connection.commit();
    } catch (SQLException e) {
      throw describeFailure(oldFile, e);
    }
  }

  Connection openConnection() throws SQLException {
    return openConnection(file);
  }

  private static Connection openConnection(Path file) throws SQLException {
    SQLiteConfig config = new SQLiteConfig();
    config.setSynchronous(SQLiteConfig.SynchronousMode.NORMAL);
    config.setBusyTimeout(10_000);
    config.setGetGeneratedKeys(false);
    return config.createConnection("jdbc:sqlite:" + file.toUri());
  }

  <T> List<T> runQuery(String sql, RowMapper<T> mapper, Object... values) throws IOException {
    try (Connection connection = openConnection();
        PreparedStatement statement = connection.prepareStatement(sql)) {
      return readRows(bindValues(statement, values), mapper);
    } catch (SQLException e) {
      throw describeFailure(e);
    }
  }

  IOException describeFailure(SQLException cause) {
    return describeFailure(file, cause);
  }

  private static IOException describeFailure(Path file, SQLException cause) {
    return new IOException(
        "the index " + file + " failed (deleting it rebuilds it): " + cause.getMessage(), cause);
  }

  static String getKeyColumn(TimeField field) {
    return field.name().toLowerCase(Locale.ROOT) + "_key";
  }

  static ReportMetadata readMetadata(ResultSet row) throws SQLException {
    try {
      return ReportMetadata.parse(ByteString.copyFrom(row.getBytes("metadata")));
    } catch (VerificationException e) {
      throw new SQLException(e);
    }
  }

  static PreparedStatement bindValues(PreparedStatement statement, Object... values)
      throws SQLException {
    for (int i = 0; i < values.length; i++) {
      statement.setObject(i + 1, values[i]);
    }
    return statement;
  }

  static <T> List<T> readRows(PreparedStatement query, RowMapper<T> mapper) throws SQLException {
    List<T> rows = new ArrayList<>();
    try (ResultSet result = query.executeQuery()) {
      while (result.next()) {
        rows.add(mapper.mapRow(result));
      }
    }
    return rows;
  }
}
