package ember.core.buffer;

import ember.core.report.ReportId;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * A Bloom filter of report IDs, with both bits of an ID in one word. IDs that were ground to
 * collide only make it answer true more often.
 */
final class IdFilter {
  /** At most about 5% of the IDs that were not added pass. */
  private static final int IDS_PER_WORD = 8;

  private final long[] words;
  private int addedCount;

  IdFilter(int minCapacity) {
    words = new long[HashCommon.nextPowerOfTwo(1 + minCapacity / IDS_PER_WORD)];
  }

  void addId(ReportId id) {
    words[getWordIndex(id)] |= getMask(id);
    addedCount++;
  }

  /** Returns true for every ID that was added. */
  boolean mayContain(ReportId id) {
    long mask = getMask(id);
    return (words[getWordIndex(id)] & mask) == mask;
  }

  boolean isFull() {
    return addedCount >= IDS_PER_WORD * words.length;
  }

  private int getWordIndex(ReportId id) {
    return (int) id.word0() & (words.length - 1);
  }

  /** A shift uses the low 6 bits of its distance. */
  private static long getMask(ReportId id) {
    return 1L << id.word1() | 1L << id.word2();
  }
}
