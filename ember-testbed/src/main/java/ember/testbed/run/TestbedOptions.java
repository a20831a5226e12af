package ember.testbed.run;

import ember.server.store.S3Settings;
import ember.simulator.baseline.Policies;
import ember.testbed.control.Originals;
import ember.testbed.control.StoreRetry;
import ember.testbed.shard.ShardPlan;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The options of one run. Set the fields before the run starts. */
public final class TestbedOptions {
  public String policy = Policies.DEFAULT_NAME;

  /** Multiplies report sizes, buffers, quotas and link rates. */
  public double byteScale = 1;

  /** Scenario seconds for each real second inside a window, at most. */
  public double speed = Double.POSITIVE_INFINITY;

  public boolean hasPreviews = true;
  public boolean keepsOriginals;

  /** Whether the phones' directories outlive a run without violations. */
  public boolean keepsPhones;

  /** How many events run at once. A meeting keeps about one core busy. */
  public int jobCount = 2 * Runtime.getRuntime().availableProcessors();

  /** Whether to refuse a run whose worst case exceeds this machine's memory, disk or file limit. */
  public boolean checksResources = true;

  public ShardPlan shard = ShardPlan.SINGLE;

  /** Whether to continue the interrupted run in the output directory. */
  public boolean resumes;

  /** The server's store, or null for its data directory. */
  public @Nullable S3Settings store;

  /**
   * The data directory of a new network whose servers are already running, or null to start a
   * server. Only the first shard reads it.
   */
  public @Nullable Path externalServerDirectory;

  /** The files to capture, or null for random ones. */
  public @Nullable Originals originals;

  /** Added after the testbed's own options, so they override them. */
  public List<String> phoneJvmOptions = List.of();

  public String nodeClassPath = System.getProperty("java.class.path");

  StoreRetry createStoreRetry(RunListener listener) {
    return new StoreRetry(store != null || externalServerDirectory != null, listener::showNotice);
  }

  void checkRanges() {
    if (store != null && externalServerDirectory != null) {
      throw new IllegalArgumentException("external servers have their own store; omit --store");
    }
    Policies.getFactory(policy);
    if (!(byteScale > 0) || Double.isInfinite(byteScale)) {
      throw new IllegalArgumentException("the byte scale must be above 0, not " + byteScale);
    }
    if (!(speed > 0)) {
      throw new IllegalArgumentException("the speed must be above 0, not " + speed);
    }
    if (jobCount < 1) {
      throw new IllegalArgumentException("the job count must be at least 1, not " + jobCount);
    }
  }
}
