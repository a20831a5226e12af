package ember.simulator.model;

import ember.core.report.ReportId;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A multimap from a uniformly distributed key to indexes, such as those of batches, for one writer
 * and many readers. Every offer of every meeting probes it, and a probe costs one cache miss where
 * a map of boxed keys costs four.
 */
final class IndexTable {
  /** Pairs of a key and its index plus 1, by linear probing. An empty pair holds zeros. */
  private volatile AtomicLongArray slots = new AtomicLongArray(1024);

  private int entryCount;

  /** Folds a hash to 64 bits, which do not collide among the reports of one run. */
  static long computeKey(ReportId id) {
    return id.word0() ^ id.word1() ^ id.word2() ^ id.word3();
  }

  void addEntry(long key, int index) {
    AtomicLongArray table = slots;
    if (++entryCount > table.length() / 4) {
      AtomicLongArray larger = new AtomicLongArray(2 * table.length());
      for (int slot = 0; slot < table.length(); slot += 2) {
        if (table.get(slot + 1) != 0) {
          insertPair(larger, table.get(slot), table.get(slot + 1));
        }
      }
      table = larger;
      slots = larger;
    }
    insertPair(table, key, index + 1L);
  }

  /** Returns an index of {@code key} that is among {@code heldIndexes}, or -1. */
  int findHeldIndex(long key, BitSet heldIndexes) {
    AtomicLongArray table = slots;
    int mask = table.length() - 2;
    int firstIndex = -1;
    for (int slot = (int) key & mask; table.get(slot + 1) != 0; slot = (slot + 2) & mask) {
      int index = (int) table.get(slot + 1) - 1;
      // The smallest index does not depend on when the table grew.
      if (table.get(slot) == key
          && heldIndexes.get(index)
          && (firstIndex < 0 || index < firstIndex)) {
        firstIndex = index;
      }
    }
    return firstIndex;
  }

  boolean containsKey(long key) {
    AtomicLongArray table = slots;
    int mask = table.length() - 2;
    for (int slot = (int) key & mask; table.get(slot + 1) != 0; slot = (slot + 2) & mask) {
      if (table.get(slot) == key) {
        return true;
      }
    }
    return false;
  }

  private static void insertPair(AtomicLongArray table, long key, long value) {
    int mask = table.length() - 2;
    int slot = (int) key & mask;
    while (table.get(slot + 1) != 0) {
      slot = (slot + 2) & mask;
    }
    table.set(slot, key);
    table.set(slot + 1, value);
  }
}
