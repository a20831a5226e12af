package ember.archive.source;

import ember.server.task.DaemonThreads;
import ember.server.task.ParallelIo;
import ember.server.task.Progress;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs one task for each item, on enough threads to overlap the disk with decryption. */
public final class ParallelTasks {
  private static final int THREAD_COUNT =
      Math.max(4, Math.min(16, Runtime.getRuntime().availableProcessors()));

  private ParallelTasks() {}

  /**
   * Starts items in order. After a failure, starts no more, and throws once the rest have ended.
   */
  public static <T> void processAll(List<T> items, Progress progress, ParallelIo.Action<T> task)
      throws IOException {
    processAll(items, 1, progress, task);
  }

  static <T> void processAll(
      List<T> items, int minThreadCount, Progress progress, ParallelIo.Action<T> task)
      throws IOException {
    int threadCount = Math.min(Math.max(THREAD_COUNT, minThreadCount), items.size());
    AtomicInteger nextIndex = new AtomicInteger();
    AtomicInteger completedCount = new AtomicInteger();
    ThreadFactory threads = DaemonThreads.createFactory("ember-archive");
    new ParallelIo(worker -> threads.newThread(worker).start())
        .forEachItem(
            Collections.nCopies(threadCount, items),
            queue -> {
              try {
                int index;
                while ((index = nextIndex.getAndIncrement()) < queue.size()) {
                  task.runAction(queue.get(index));
                  progress.updateCounts(completedCount.incrementAndGet(), queue.size());
                }
              } finally {
                nextIndex.set(queue.size());
              }
            });
  }
}
