package ember.archive.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import ember.core.report.ReportMetadata;
import java.io.ByteArrayOutputStream;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.LongSummaryStatistics;

/** Appends reports to the last {@link TextBlock}, and starts another when it is full. */
final class TextBlockWriter {
  /** Small enough for the CPU's cache, and large enough to amortize a query. */
  private static final int BLOCK_TEXT_BYTES = 128 * 1024;

  private final Connection connection;
  private final ByteArrayOutputStream entries = new ByteArrayOutputStream();
  private final ByteArrayOutputStream text = new ByteArrayOutputStream();
  private LongSummaryStatistics receiptKeys = new LongSummaryStatistics();
  private LongSummaryStatistics captureKeys = new LongSummaryStatistics();
  private long blockId;

  /** Writes in the open transaction of {@code connection}, which it does not own. */
  TextBlockWriter(Connection connection) throws SQLException {
    this.connection = connection;
    try (Statement query = connection.createStatement();
        ResultSet row = query.executeQuery("SELECT * FROM text_blocks ORDER BY id DESC LIMIT 1")) {
      if (row.next()) {
        blockId = row.getLong("id");
        receiptKeys.accept(row.getLong("min_receipt_key"));
        receiptKeys.accept(row.getLong("max_receipt_key"));
        captureKeys.accept(row.getLong("min_capture_key"));
        captureKeys.accept(row.getLong("max_capture_key"));
        entries.writeBytes(row.getBytes("entries"));
        text.writeBytes(row.getBytes("text"));
      }
    }
  }

  void addReport(long receiptKey, long captureKey, ReportMetadata metadata) throws SQLException {
    if (text.size() >= BLOCK_TEXT_BYTES) {
      flushBlock();
      blockId++;
      entries.reset();
      text.reset();
      receiptKeys = new LongSummaryStatistics();
      captureKeys = new LongSummaryStatistics();
    }
    text.writeBytes(SearchText.encodeMetadata(metadata).getBytes(ISO_8859_1));
    entries.writeBytes(TextBlock.encodeEntry(receiptKey, captureKey, text.size()));
    receiptKeys.accept(receiptKey);
    captureKeys.accept(captureKey);
  }

  /** Writes the last block. Call it before each commit. */
  void flushBlock() throws SQLException {
    if (entries.size() == 0) {
      return;
    }
    try (PreparedStatement insert =
        connection.prepareStatement("REPLACE INTO text_blocks VALUES (?, ?, ?, ?, ?, ?, ?)")) {
      IndexDatabase.bindValues(
              insert,
              blockId,
              receiptKeys.getMin(),
              receiptKeys.getMax(),
              captureKeys.getMin(),
              captureKeys.getMax(),
              entries.toByteArray(),
              text.toByteArray())
          .executeUpdate();
    }
  }
}
