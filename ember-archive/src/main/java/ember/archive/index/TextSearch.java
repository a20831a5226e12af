package ember.archive.index;

import ember.archive.export.DateFilter.TimeField;
import ember.archive.source.ParallelTasks;
import ember.server.task.Progress;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/**
 * One scan of the text blocks for the latest matches. It reads each block at most once, the latest
 * first, and stops when no other can hold a later match. No query costs more than that one pass,
 * whereas a trigram index slows down with each common trigram (journal/archive.md).
 */
final class TextSearch {
  private static final int MAX_THREAD_COUNT = 8;

  private record BlockBound(long id, long maxKey) {}

  private final IndexDatabase database;
  private final TimeField field;
  private final List<String> terms;
  private final long endKey;
  private final int maxCount;
  private final NavigableSet<Long> matchedKeys = new TreeSet<>();

  /** Rises to the earliest matched key once there are {@link #maxCount}. */
  private volatile long startKey;

  /** {@code startKey} is inclusive and {@code endKey} is exclusive. */
  TextSearch(
      IndexDatabase database,
      TimeField field,
      List<String> terms,
      long startKey,
      long endKey,
      int maxCount) {
    this.database = database;
    this.field = field;
    this.terms = terms;
    this.startKey = startKey;
    this.endKey = endKey;
    this.maxCount = maxCount;
  }

  /** Returns the highest keys of the reports that contain every term. */
  List<Long> findKeys() throws IOException {
    String sql =
        "SELECT id, max_KEY FROM text_blocks WHERE max_KEY >= ? AND min_KEY < ? ORDER BY 2 DESC";
    Queue<BlockBound> blocks =
        new ConcurrentLinkedQueue<>(
            database.runQuery(
                sql.replace("KEY", IndexDatabase.getKeyColumn(field)),
                row -> new BlockBound(row.getLong(1), row.getLong(2)),
                startKey,
                endKey));
    int threadCount = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
    ParallelTasks.processAll(
        IntStream.range(0, Math.min(threadCount, blocks.size())).boxed().toList(),
        Progress.NONE,
        threadIndex -> scanBlocks(blocks));
    return List.copyOf(matchedKeys);
  }

  private void scanBlocks(Queue<BlockBound> blocks) throws IOException {
    String[] orderedTerms = terms.toArray(String[]::new);
    try (Connection connection = database.openConnection();
        PreparedStatement query =
            connection.prepareStatement("SELECT entries, text FROM text_blocks WHERE id = ?")) {
      BlockBound block;
      while ((block = blocks.poll()) != null && block.maxKey() >= startKey) {
        IndexDatabase.readRows(IndexDatabase.bindValues(query, block.id()), TextBlock::new)
            .get(0)
            .findMatches(field, orderedTerms, key -> key >= startKey && key < endKey, this::addKey);
      }
    } catch (SQLException e) {
      throw database.describeFailure(e);
    }
  }

  private synchronized void addKey(long key) {
    matchedKeys.add(key);
    if (matchedKeys.size() > maxCount) {
      matchedKeys.pollFirst();
    }
    if (matchedKeys.size() == maxCount) {
      startKey = matchedKeys.first();
    }
  }
}
