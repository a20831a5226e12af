package ember.testbed.run;

import com.sun.management.UnixOperatingSystemMXBean;
import ember.server.process.ProcFiles;
import ember.simulator.scenario.Capture;
import ember.simulator.scenario.Role;
import ember.simulator.scenario.Scenario;
import ember.simulator.scenario.ScenarioPhone;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;

/** Refuses a run that this machine cannot hold, and names the scale at which it would fit. */
final class ResourceCheck {
  private static final long PHONE_MEMORY_BYTES = 50L << 20;
  private static final long RUNNER_AND_SERVER_MEMORY_BYTES = 512L << 20;
  private static final int PHONE_DESCRIPTOR_COUNT = 5;

  /** A phone's threads, and the runner's thread that waits for its process, with some slack. */
  private static final int PHONE_THREAD_COUNT = 17;

  private static final int RUNNER_DESCRIPTOR_COUNT = 256;

  /** The tokens, the settings and the history of a phone, which no byte scale shrinks. */
  private static final long PHONE_FIXED_DISK_BYTES = 512 * 1024;

  private ResourceCheck() {}

  record Limits(long memoryBytes, long diskBytes, long descriptorCount, long threadCount) {}

  static Limits measureLimits(Path outputDirectory) throws IOException {
    Path existing = outputDirectory;
    while (!Files.exists(existing) && existing.getParent() != null) {
      existing = existing.getParent();
    }
    if (!(ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean os)) {
      throw new IOException("the testbed needs a Unix system");
    }
    return new Limits(
        Math.min(os.getTotalMemorySize(), readAvailableMemoryBytes()),
        Files.getFileStore(existing).getUsableSpace(),
        os.getMaxFileDescriptorCount(),
        readFreeThreadCount());
  }

  /** Each thread takes a process ID. The fourth field of loadavg is "running/existing". */
  private static long readFreeThreadCount() throws IOException {
    Path limitFile = Path.of("/proc/sys/kernel/pid_max");
    if (!Files.exists(limitFile)) {
      return Long.MAX_VALUE;
    }
    String existingCount = Files.readString(Path.of("/proc/loadavg")).split("[ /]", -1)[4];
    return Long.parseLong(Files.readAllLines(limitFile).get(0)) - Long.parseLong(existingCount);
  }

  /** Java's own figure for free memory leaves out the page cache, which the kernel gives up. */
  private static long readAvailableMemoryBytes() throws IOException {
    return ProcFiles.readSizeBytes(Path.of("/proc/meminfo"), "MemAvailable").orElse(Long.MAX_VALUE);
  }

  /** {@code scenario} is already scaled. Throws if one of the {@code limits} is too low. */
  static void checkResources(Scenario scenario, TestbedOptions options, Limits limits)
      throws IOException {
    long shardCount = options.shard.hosts().size();
    long phoneCount = (scenario.phones().size() + shardCount - 1) / shardCount;
    checkPhoneCount(
        scenario,
        phoneCount,
        (limits.memoryBytes() - RUNNER_AND_SERVER_MEMORY_BYTES) / PHONE_MEMORY_BYTES,
        formatGigabytes(limits.memoryBytes()) + " of free memory");
    checkPhoneCount(
        scenario,
        phoneCount,
        (limits.descriptorCount() - RUNNER_DESCRIPTOR_COUNT) / PHONE_DESCRIPTOR_COUNT,
        "a limit of " + limits.descriptorCount() + " open files (ulimit -n)");
    checkPhoneCount(
        scenario,
        phoneCount,
        limits.threadCount() / PHONE_THREAD_COUNT,
        limits.threadCount() + " free process IDs (kernel.pid_max)");
    checkPhoneCount(
        scenario,
        phoneCount,
        limits.diskBytes() / PHONE_FIXED_DISK_BYTES / 2,
        formatGigabytes(limits.diskBytes()) + " of free disk");
    long scalableLimitBytes = limits.diskBytes() - phoneCount * PHONE_FIXED_DISK_BYTES;
    double scalableBytes = estimateScalableDiskBytes(scenario, options);
    if (scalableBytes > scalableLimitBytes) {
      BigDecimal scale =
          BigDecimal.valueOf(options.byteScale * scalableLimitBytes / scalableBytes)
              .round(new MathContext(2, RoundingMode.DOWN));
      throw new IOException(
          "the run can take %s of disk, but %s is free; --byte-scale %s would fit"
              .formatted(
                  formatGigabytes((long) scalableBytes),
                  formatGigabytes(limits.diskBytes()),
                  scale.toPlainString()));
    }
  }

  private static void checkPhoneCount(
      Scenario scenario, long phoneCount, long maxPhoneCount, String limit) throws IOException {
    if (phoneCount > maxPhoneCount) {
      long fittingCount = Math.max(1, maxPhoneCount);
      throw new IOException(
          "%d phone processes do not fit in %s; %d phones would fit, or this scenario on %d machines"
              .formatted(
                  phoneCount,
                  limit,
                  Math.max(0, maxPhoneCount),
                  (scenario.phones().size() + fittingCount - 1) / fittingCount));
    }
  }

  /** A buffer fills only as far as evidence and paid junk exist, and its meetings can carry. */
  private static double estimateScalableDiskBytes(Scenario scenario, TestbedOptions options) {
    double capturedBytes = scenario.captures().stream().mapToDouble(Capture::sizeBytes).sum();
    double junkBytes =
        scenario.phones().stream()
            .filter(phone -> phone.role() == Role.HOSTILE)
            .mapToDouble(ScenarioPhone::quotaBytes)
            .sum();
    double[] intakeBytes = new double[scenario.phones().size()];
    for (int index = 0; index < scenario.meetings().size(); index++) {
      if (!scenario.meetings().isServerVisit(index)) {
        intakeBytes[scenario.meetings().getPhoneA(index)] +=
            (double) scenario.meetings().getCapacityBytes(index);
        intakeBytes[scenario.meetings().getPhoneB(index)] +=
            (double) scenario.meetings().getCapacityBytes(index);
      }
    }
    scenario
        .captures()
        .forEach(capture -> intakeBytes[capture.phoneIndex()] += (double) capture.sizeBytes());
    double totalBytes = 0;
    for (int index = 0; index < intakeBytes.length; index++) {
      if (options.shard.isLocal(scenario, index)) {
        double bufferBytes = (double) scenario.phones().get(index).bufferBytes();
        totalBytes +=
            Math.min(bufferBytes, Math.min(intakeBytes[index], capturedBytes + junkBytes));
      }
    }
    if (options.shard.isFirst()
        && options.store == null
        && options.externalServerDirectory == null) {
      totalBytes += capturedBytes + junkBytes;
    }
    return totalBytes + (options.keepsOriginals ? capturedBytes / options.shard.hosts().size() : 0);
  }

  private static String formatGigabytes(long byteCount) {
    return String.format(Locale.ROOT, "%.1f GB", byteCount / 1e9);
  }
}
