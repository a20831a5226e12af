package ember.core.reconciliation;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * The encoding of a rateless invertible Bloom lookup table: an endless sequence of cells, each the
 * XOR of its elements. An element is in cell {@code i} with probability {@code 1 / (1 + i / 2)}.
 */
public final class RatelessIblt {
  private static final int MANTISSA_BITS = 53;
  private static final double UNIT_SCALE = 1.0 / (1L << MANTISSA_BITS);
  private static final int BLOCK_SIZE = 64;

  private RatelessIblt() {}

  /** Returns the cells from {@code startIndex}, inclusive, to {@code endIndex}, exclusive. */
  public static long[] encodeCells(long[] elements, int startIndex, int endIndex) {
    long[] cells = new long[endIndex - startIndex];
    toggleElements(elements, cells, startIndex);
    return cells;
  }

  /** XORs each element into its cells, where {@code cells[0]} is cell {@code startIndex}. */
  static void toggleElements(long[] elements, long[] cells, int startIndex) {
    for (int start = 0; start < elements.length; start += BLOCK_SIZE) {
      int end = Math.min(elements.length, start + BLOCK_SIZE);
      toggleBlock(Arrays.copyOfRange(elements, start, end), cells, startIndex);
    }
  }

  /**
   * Advances all elements by one cell in each round. One element's steps depend on each other, and
   * each waits for a square root and a division; the steps of a round overlap.
   */
  private static void toggleBlock(long[] block, long[] cells, int startIndex) {
    int endIndex = startIndex + cells.length;
    int[] indexes = new int[block.length];
    int activeCount = endIndex > 0 ? block.length : 0;
    while (activeCount > 0) {
      for (int i = 0; i < activeCount; i++) {
        if (indexes[i] >= startIndex) {
          cells[indexes[i] - startIndex] ^= block[i];
        }
      }
      for (int i = 0; i < activeCount; i++) {
        indexes[i] = findNextIndex(block[i], indexes[i]);
      }
      int keptCount = 0;
      for (int i = 0; i < activeCount; i++) {
        int index = indexes[i];
        block[keptCount] = block[i];
        indexes[keptCount] = index;
        // Adds 1 if index < endIndex. A branch here would be unpredictable.
        keptCount += (index - endIndex) >>> (Integer.SIZE - 1);
      }
      activeCount = keptCount;
    }
  }

  static boolean isInCell(long element, int cellIndex) {
    int index = 0;
    while (index < cellIndex) {
      index = findNextIndex(element, index);
    }
    return index == cellIndex;
  }

  /**
   * Returns the element's next cell after {@code index}; the cast saturates instead of wrapping.
   */
  static int findNextIndex(long element, int index) {
    long random = HashCommon.murmurHash3(element + (index + 1L) * ElementHasher.SEED_INCREMENT);
    double uniform = ((random >>> (Long.SIZE - MANTISSA_BITS)) + 1) * UNIT_SCALE;
    return (int) (index + 1 + (index + 1.5) * (1 / Math.sqrt(uniform) - 1));
  }
}
