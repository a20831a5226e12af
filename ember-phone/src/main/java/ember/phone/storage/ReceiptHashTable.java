package ember.phone.storage;

import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Maps report IDs to the batches that may list them, in 8 bytes a slot: 32 bits of the ID's hash
 * and the batch's ordinal. A library map would need the whole ID, since hashes can repeat.
 */
final class ReceiptHashTable {
  static final int NOT_FOUND = -1;
  private static final double MAX_LOAD = 0.8;

  private long[] slots = new long[64];
  private int entryCount;

  void clear() {
    Arrays.fill(slots, 0);
    entryCount = 0;
  }

  void addEntry(long idHash, int batchOrdinal) {
    if (++entryCount > slots.length * MAX_LOAD) {
      long[] oldSlots = slots;
      slots = new long[2 * oldSlots.length];
      for (long entry : oldSlots) {
        if (entry != 0) {
          insertEntry(entry);
        }
      }
    }
    insertEntry((idHash << Integer.SIZE) | (batchOrdinal + 1L));
  }

  /** Returns the first candidate batch that {@code isListed} confirms, or {@link #NOT_FOUND}. */
  int findOrdinal(long idHash, IntPredicate isListed) {
    int hash = (int) idHash;
    int mask = slots.length - 1;
    for (int i = hash & mask; slots[i] != 0; i = (i + 1) & mask) {
      int ordinal = (int) slots[i] - 1;
      if (getHash(slots[i]) == hash && isListed.test(ordinal)) {
        return ordinal;
      }
    }
    return NOT_FOUND;
  }

  private void insertEntry(long entry) {
    int mask = slots.length - 1;
    int i = getHash(entry) & mask;
    while (slots[i] != 0) {
      i = (i + 1) & mask;
    }
    slots[i] = entry;
  }

  private static int getHash(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }
}
