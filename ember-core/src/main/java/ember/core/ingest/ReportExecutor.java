package ember.core.ingest;

/** Runs the tasks that store complete reports. */
public interface ReportExecutor {
  /** Starts {@code task}, which stores {@code sizeBytes}. It may block to slow an upload down. */
  void submitTask(long sizeBytes, Runnable task);
}
