package ember.core.reconciliation;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;

/**
 * Recovers the symmetric difference of a local set and the set behind a peer's cells. Whatever the
 * cells hold, it peels no more elements than it has received cells.
 */
public final class IbltDecoder {
  private final long[] localElements;
  private final LongSet difference = new LongOpenHashSet();

  /** The XOR of the local cells, the peer's cells so far, and the elements recovered so far. */
  private long[] cells = new long[0];

  private int receivedCellCount;
  private int peelCount;

  public IbltDecoder(long[] localElements) {
    this.localElements = localElements;
  }

  /** Prepares for {@code totalCellCount} cells in all. Takes one pass over the local set. */
  public void extendCapacity(int totalCellCount) {
    int startIndex = cells.length;
    long[] added = RatelessIblt.encodeCells(localElements, startIndex, totalCellCount);
    RatelessIblt.toggleElements(difference.toLongArray(), added, startIndex);
    cells = Arrays.copyOf(cells, totalCellCount);
    System.arraycopy(added, 0, cells, startIndex, added.length);
  }

  /** Takes the peer's next cells, up to the capacity, and peels what it can. */
  public void addCells(long[] peerCells) {
    IntArrayList candidates = new IntArrayList(peerCells.length);
    for (long cell : peerCells) {
      cells[receivedCellCount] ^= cell;
      candidates.add(receivedCellCount++);
    }
    // Inconsistent cells can make one element appear and disappear forever.
    while (!candidates.isEmpty() && peelCount < receivedCellCount) {
      int index = candidates.popInt();
      long element = cells[index];
      if (ElementHasher.hasValidChecksum(element) && RatelessIblt.isInCell(element, index)) {
        peelElement(element, candidates);
      }
    }
  }

  private void peelElement(long element, IntArrayList candidates) {
    peelCount++;
    // A sum that passed the checksum by chance is peeled a second time, which undoes the first.
    if (!difference.add(element)) {
      difference.remove(element);
    }
    for (int i = 0; i < cells.length; i = RatelessIblt.findNextIndex(element, i)) {
      cells[i] ^= element;
      if (i < receivedCellCount && ElementHasher.hasValidChecksum(cells[i])) {
        candidates.add(i);
      }
    }
  }

  public int getCapacity() {
    return cells.length;
  }

  /** Every element is in cell 0, so that cell empties last. */
  public boolean isComplete() {
    return receivedCellCount > 0 && cells[0] == 0;
  }

  /** Splits the elements recovered so far by the side that holds them. */
  public SetDifference splitDifference() {
    LongSet peerOnly = new LongOpenHashSet(difference);
    LongSet localOnly = new LongOpenHashSet();
    for (long element : localElements) {
      if (peerOnly.remove(element)) {
        localOnly.add(element);
      }
    }
    return new SetDifference(localOnly, peerOnly);
  }
}
