package ember.archive.index;

import static ember.archive.index.IndexDatabase.SEQUENCE_BITS;

import com.google.protobuf.ByteString;
import ember.archive.export.DateFilter.TimeField;
import ember.core.receipt.BatchId;
import ember.core.receipt.VerifiedBatch;
import ember.core.report.ReportId;
import ember.core.report.ReportMetadata;
import ember.core.token.TokenTags;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Adds to the index in transactions. One thread of one process uses it. */
final class IndexWriter implements AutoCloseable {
  private static final int CACHE_KIBIBYTES = 128 * 1024;

  private final Connection connection;
  private final Map<String, PreparedStatement> statements = new HashMap<>();
  private final TextBlockWriter textBlocks;

  IndexWriter(IndexDatabase database) throws SQLException {
    connection = database.openConnection();
    prepareStatement("PRAGMA cache_size = -" + CACHE_KIBIBYTES).execute();
    connection.setAutoCommit(false);
    textBlocks = new TextBlockWriter(connection);
  }

  List<BatchId> listBatchIds() throws SQLException {
    return IndexDatabase.readRows(
        prepareStatement("SELECT stream, number FROM batches"),
        row -> new BatchId(row.getLong(1), row.getInt(2)));
  }

  boolean hasReport(ReportId id) throws SQLException {
    String sql = "SELECT 1 FROM reports WHERE id = ?1 UNION ALL SELECT 1 FROM junk WHERE id = ?1";
    return !IndexDatabase.readRows(prepareStatement(sql, (Object) encodeId(id)), row -> 1)
        .isEmpty();
  }

  void addReport(IndexedReport report) throws SQLException {
    ReportMetadata metadata = report.metadata();
    long receiptKey = allocateKey(TimeField.RECEIPT, report.receiptTimeMillis());
    long captureKey = allocateKey(TimeField.CAPTURE, metadata.captureTimeMillis());
    textBlocks.addReport(receiptKey, captureKey, metadata);
    prepareStatement(
            "INSERT INTO reports VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)",
            receiptKey,
            captureKey,
            encodeId(report.id()),
            report.batchId().streamId(),
            report.batchId().number(),
            report.receiptTimeMillis(),
            report.sizeBytes(),
            report.originalHash().toByteArray(),
            metadata.encode().toByteArray())
        .executeUpdate();
    int previewCount = metadata.previewOf() == null ? 0 : 1;
    addArrivals(
        report.receiptTimeMillis(),
        new Arrivals(1 - previewCount, previewCount, 0, 0, report.sizeBytes()));
  }

  void addJunk(ReportId id, long receiptTimeMillis) throws SQLException {
    prepareStatement("INSERT INTO junk VALUES (?)", (Object) encodeId(id)).executeUpdate();
    addArrivals(receiptTimeMillis, new Arrivals(0, 0, 1, 0, 0));
  }

  /** Marks a batch as done, once all of its reports have been added. */
  void addBatch(VerifiedBatch batch, long conflictCount, List<ByteString> doubleSpendTags)
      throws SQLException {
    BatchId id = batch.getId();
    prepareStatement("INSERT INTO batches VALUES (?, ?)", id.streamId(), id.number())
        .executeUpdate();
    for (ByteString tag : doubleSpendTags) {
      prepareStatement("INSERT OR IGNORE INTO conflicts VALUES (?)", TokenTags.getFingerprint(tag))
          .executeUpdate();
    }
    addArrivals(batch.getServerTimeMillis(), new Arrivals(0, 0, 0, conflictCount, 0));
  }

  void commitTransaction() throws SQLException {
    textBlocks.flushBlock();
    connection.commit();
  }

  /** Rolls back an open transaction. */
  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private long allocateKey(TimeField field, long timeMillis) throws SQLException {
    String column = IndexDatabase.getKeyColumn(field);
    long first = TimeUnit.MILLISECONDS.toSeconds(timeMillis) << SEQUENCE_BITS;
    String sql = "SELECT max(" + column + ") FROM reports WHERE " + column + " < ?";
    long previous =
        IndexDatabase.readRows(
                prepareStatement(sql, first + (1 << SEQUENCE_BITS)), row -> row.getLong(1))
            .get(0);
    return Math.max(first, previous + 1);
  }

  private void addArrivals(long timeMillis, Arrivals arrivals) throws SQLException {
    prepareStatement(
            """
            INSERT INTO arrivals VALUES (?1, ?2, ?3, ?4, ?5, ?6) ON CONFLICT DO UPDATE SET
              originals = originals + ?2, previews = previews + ?3, junk = junk + ?4,
              conflicts = conflicts + ?5, size_bytes = size_bytes + ?6
            """,
            TimeUnit.MILLISECONDS.toHours(timeMillis),
            arrivals.originalCount(),
            arrivals.previewCount(),
            arrivals.junkCount(),
            arrivals.conflictCount(),
            arrivals.sizeBytes())
        .executeUpdate();
  }

  private PreparedStatement prepareStatement(String sql, Object... values) throws SQLException {
    PreparedStatement statement = statements.get(sql);
    if (statement == null) {
      statement = connection.prepareStatement(sql);
      statements.put(sql, statement);
    }
    return IndexDatabase.bindValues(statement, values);
  }

  private static byte[] encodeId(ReportId id) {
    return id.toByteString().toByteArray();
  }
}
