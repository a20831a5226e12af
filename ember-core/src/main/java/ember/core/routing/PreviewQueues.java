package ember.core.routing;

import ember.core.network.ReportKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.ToIntFunction;

/** A phone's previews by level, in order of arrival, so that ranking them needs no sort. */
final class PreviewQueues {
  private static final Comparator<HeldReport> ARRIVAL_ORDER =
      Comparator.comparingInt(PriorityLevel::getMeetingNumber);

  /** Nearly all of them are junk, and a courier takes whatever it is offered. */
  private static final int MAX_CONFLICTED_OFFERS = 1;

  private final List<List<HeldReport>> queues = new ArrayList<>();
  private long heldBytes;
  private int heldCount;
  private int deletedCount;

  PreviewQueues(Collection<HeldReport> reports) {
    for (int level = 0; level <= PriorityLevel.TOP; level++) {
      queues.add(new ArrayList<>());
    }
    for (HeldReport report : reports) {
      if (report.getSummary().kind() == ReportKind.PREVIEW && report.isAccepted()) {
        addPreview(report);
      }
    }
    for (List<HeldReport> queue : queues) {
      queue.sort(ARRIVAL_ORDER);
    }
  }

  void addPreview(HeldReport preview) {
    queues.get(PriorityLevel.getStateLevel(preview)).add(preview);
    heldBytes += preview.getSummary().priceBytes();
    heldCount++;
  }

  void recordDeletion(HeldReport preview) {
    heldBytes -= preview.getSummary().priceBytes();
    if (++deletedCount > --heldCount / 4) {
      deletedCount = 0;
      // Open iterators keep the old lists.
      queues.replaceAll(PreviewQueues::copyUndeleted);
    }
  }

  private static List<HeldReport> copyUndeleted(List<HeldReport> queue) {
    List<HeldReport> copy = new ArrayList<>(queue);
    copy.removeIf(HeldReport::isDeleted);
    return copy;
  }

  long getHeldBytes() {
    return heldBytes;
  }

  /**
   * Returns the previews to which {@code levels} gives a positive level, highest first, and then
   * the rest, newest first. The first conflicted preview is last, and the others are left out.
   */
  Iterator<HeldReport> rankPreviews(ToIntFunction<HeldReport> levels) {
    return new Ranking(new ArrayList<>(queues), levels);
  }

  private static final class Ranking implements Iterator<HeldReport> {
    private final List<List<HeldReport>> queues;
    private final ToIntFunction<HeldReport> levels;
    private final int[] remainingCounts = new int[PriorityLevel.TOP + 1];
    private final Deque<HeldReport> conflicted = new ArrayDeque<>(0);
    private int activeLevel = PriorityLevel.TOP;

    Ranking(List<List<HeldReport>> queues, ToIntFunction<HeldReport> levels) {
      this.queues = queues;
      this.levels = levels;
      Arrays.setAll(remainingCounts, level -> queues.get(level).size());
    }

    @Override
    public boolean hasNext() {
      for (int remainingCount : remainingCounts) {
        if (remainingCount > 0) {
          return true;
        }
      }
      return !conflicted.isEmpty();
    }

    @Override
    public HeldReport next() {
      for (int level = findNextQueue(); level >= 0; level = findNextQueue()) {
        HeldReport preview = peekQueue(level);
        remainingCounts[level]--;
        if (!preview.isConflicted()) {
          return preview;
        }
        if (conflicted.size() < MAX_CONFLICTED_OFFERS) {
          conflicted.add(preview);
        }
      }
      return conflicted.removeFirst();
    }

    /** Returns -1 if every queue is at its end. */
    private int findNextQueue() {
      for (; activeLevel > 0; activeLevel--) {
        if (remainingCounts[activeLevel] > 0 && levels.applyAsInt(peekQueue(activeLevel)) > 0) {
          return activeLevel;
        }
      }
      int newest = -1;
      for (int level = PriorityLevel.TOP; level >= 0; level--) {
        if (remainingCounts[level] > 0
            && (newest < 0 || ARRIVAL_ORDER.compare(peekQueue(level), peekQueue(newest)) > 0)) {
          newest = level;
        }
      }
      return newest;
    }

    private HeldReport peekQueue(int level) {
      return queues.get(level).get(remainingCounts[level] - 1);
    }
  }
}
