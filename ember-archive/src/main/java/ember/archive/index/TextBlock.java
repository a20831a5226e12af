package ember.archive.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import ember.archive.export.DateFilter.TimeField;
import java.nio.ByteBuffer;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * A row of {@code text_blocks}: the concatenated {@link SearchText} of consecutive reports, and for
 * each an entry with its receipt key, its capture key and the offset at which its text ends.
 */
final class TextBlock {
  static final int ENTRY_BYTES = 2 * Long.BYTES + Integer.BYTES;

  private final ByteBuffer entries;
  private final String text;

  TextBlock(ResultSet row) throws SQLException {
    entries = ByteBuffer.wrap(row.getBytes("entries"));
    text = new String(row.getBytes("text"), ISO_8859_1);
  }

  static byte[] encodeEntry(long receiptKey, long captureKey, int endOffset) {
    return ByteBuffer.allocate(ENTRY_BYTES)
        .putLong(receiptKey)
        .putLong(captureKey)
        .putInt(endOffset)
        .array();
  }

  /**
   * Passes to {@code consumer} the key of each report that {@code keyFilter} accepts and that
   * contains every term. A missing term skips to its next occurrence, and moves to the front of
   * {@code terms}, so the time depends on the most selective terms and not on their number.
   */
  void findMatches(
      TimeField field, String[] terms, LongPredicate keyFilter, LongConsumer consumer) {
    int keyOffset = field == TimeField.RECEIPT ? 0 : Long.BYTES;
    int startOffset = 0;
    int earliestMatchOffset = 0;
    for (int position = 0; position < entries.limit(); position += ENTRY_BYTES) {
      int endOffset = entries.getInt(position + 2 * Long.BYTES);
      long key = entries.getLong(position + keyOffset);
      if (earliestMatchOffset < endOffset && keyFilter.test(key)) {
        earliestMatchOffset = findMissingTerm(terms, startOffset, endOffset);
        if (earliestMatchOffset < endOffset) {
          consumer.accept(key);
        }
      }
      startOffset = endOffset;
    }
  }

  /** Returns the next occurrence of a term that the range lacks, or 0 if it has all of them. */
  private int findMissingTerm(String[] terms, int startOffset, int endOffset) {
    for (int index = 0; index < terms.length; index++) {
      String term = terms[index];
      // Each report's text starts with a marker, so no occurrence spans two reports.
      int offset = text.indexOf(term, startOffset);
      if (offset < 0 || offset >= endOffset) {
        System.arraycopy(terms, 0, terms, 1, index);
        terms[0] = term;
        return offset < 0 ? text.length() : offset;
      }
    }
    return 0;
  }
}
