package ember.server.benchmark;

import ember.link.EndReason;
import ember.link.HostPort;
import ember.link.LinkTimeouts;
import ember.link.MeetingOutcome;
import ember.server.ServerDirectory;
import ember.server.StoreMigration;
import ember.server.cluster.GarageCluster;
import ember.server.ledger.Ledger;
import ember.server.load.ReportFactory;
import ember.server.load.SyntheticPhone;
import ember.server.load.SyntheticReport;
import ember.server.store.S3Settings;
import ember.server.task.ParallelIo;
import ember.server.task.Progress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Uploads from many phones at once to a server process. The first round warms the JVMs up and is
 * not reported. Every round checks each receipt against the stored bytes.
 */
public final class UploadBenchmark {
  private static final int COURIER_COUNT = 20;
  private static final int PHONE_COUNT = 1_000;
  private static final int PREVIEW_COUNT = 300_000;
  private static final int MIN_REPORT_BYTES = 2_000_000;

  /** 300 MB for each courier. */
  private static final int COURIER_REPORT_COUNT = 27 * COURIER_COUNT;

  private final BenchmarkNetwork network;
  private final ReportFactory factory;
  private final double scale;
  private final int roundCount;
  private final Random random = new Random(1);

  /** {@code scale} multiplies the number of reports. */
  public UploadBenchmark(BenchmarkNetwork network, double scale, int roundCount) {
    this.network = network;
    this.factory = network.createReportFactory();
    this.scale = scale;
    this.roundCount = roundCount;
  }

  /** 20 couriers against the disk and the CPU, then 1,000 phones with as many bytes. */
  public void measureLocalStore() throws IOException {
    HostPort server = network.startServer();
    for (int round = 0; round <= roundCount; round++) {
      List<SyntheticReport> reports =
          createReports(COURIER_REPORT_COUNT, BenchmarkNetwork.MAX_REPORT_BYTES);
      double diskSeconds = Rooflines.measureDisk(reports, COURIER_COUNT, network.getPath());
      double cpuSeconds = Rooflines.measureHashAndCipher(reports, COURIER_COUNT);
      recordRate("couriers", round, "disk roofline", reports, diskSeconds);
      recordRate("couriers", round, "hash and cipher roofline", reports, cpuSeconds);
      double seconds = uploadReports("couriers", round, server, reports, COURIER_COUNT);
      recordMeasurement(
          "couriers",
          round,
          "share of roofline",
          100 * Math.max(diskSeconds, cpuSeconds) / seconds,
          "%");

      List<SyntheticReport> singles =
          createReports(PHONE_COUNT, BenchmarkNetwork.MAX_REPORT_BYTES / 2);
      double phoneSeconds = uploadReports("phones", round, server, singles, singles.size());
      double ratio = (countBytes(singles) / phoneSeconds) / (countBytes(reports) / seconds);
      recordMeasurement("phones", round, "share of couriers' rate", 100 * ratio, "%");
    }
    network.recordServerMemory("phones", roundCount);
  }

  /** 20 couriers against a plain S3 client, on a new Garage cluster. */
  public void measureGarage(String garageProgram, int firstPort) throws IOException {
    Path path = network.getPath();
    try (GarageCluster garage =
        new GarageCluster(garageProgram, path.resolve("garage"), firstPort)) {
      S3Settings settings = garage.startCluster();
      StoreMigration.moveToBucket(path, settings, Progress.NONE);
      HostPort server = network.startServer();
      for (int round = 0; round <= roundCount; round++) {
        // Garage stores a repeated block once, so each side gets its own reports. It also frees
        // deleted blocks late, so a round is a quarter of the local one.
        int reportCount = COURIER_REPORT_COUNT / 4;
        List<SyntheticReport> plain = createReports(reportCount, BenchmarkNetwork.MAX_REPORT_BYTES);
        List<SyntheticReport> reports =
            createReports(reportCount, BenchmarkNetwork.MAX_REPORT_BYTES);
        double plainSeconds = Rooflines.measurePlainS3(plain, COURIER_COUNT, settings);
        recordRate("garage", round, "plain S3 client", plain, plainSeconds);
        double seconds = uploadReports("garage", round, server, reports, COURIER_COUNT);
        double ratio = (countBytes(reports) / seconds) / (countBytes(plain) / plainSeconds);
        recordMeasurement("garage", round, "share of plain client", 100 * ratio, "%");
      }
      network.stopServer();
    }
  }

  /** Runs once, on a server that is not warmed up: issuing the tokens takes most of the time. */
  public void measurePreviews() throws IOException {
    List<SyntheticReport> previews =
        createReports(IntStream.generate(() -> ReportFactory.PREVIEW_BYTES), PREVIEW_COUNT);
    double seconds = uploadReports("previews", 1, network.startServer(), previews, COURIER_COUNT);
    recordMeasurement(
        "previews", 1, "durable and receipted", previews.size() / seconds, "reports/s");
    network.recordServerMemory("previews", 1);
  }

  private List<SyntheticReport> createReports(int fullCount, int maxSizeBytes) {
    return createReports(random.ints(MIN_REPORT_BYTES, maxSizeBytes), fullCount);
  }

  private List<SyntheticReport> createReports(IntStream sizes, int fullCount) {
    int[] sizesBytes = sizes.limit((long) Math.ceil(fullCount * scale)).toArray();
    return Arrays.stream(sizesBytes).parallel().mapToObj(factory::createReport).toList();
  }

  /** Returns the seconds from the first connection to the last receipt. */
  private double uploadReports(
      String benchmarkCase,
      int round,
      HostPort server,
      List<SyntheticReport> reports,
      int phoneCount)
      throws IOException {
    List<SyntheticPhone> phones = Stream.generate(network::createPhone).limit(phoneCount).toList();
    for (int index = 0; index < reports.size(); index++) {
      phones.get(index % phoneCount).addReport(reports.get(index));
    }
    DoubleAdder visitSeconds = new DoubleAdder();
    double seconds =
        Stopwatch.measureSeconds(
            phones, phoneCount, phone -> visitSeconds.add(uploadAll(phone, server)));
    checkAndDeleteReports(reports);
    recordRate(benchmarkCase, round, "ingest", reports, seconds);
    Latencies latencies =
        new Latencies(phones.stream().flatMap(phone -> phone.getDeliveries().stream()).toList());
    recordMeasurement(
        benchmarkCase, round, "last byte to receipt, p99", latencies.getPercentileSeconds(99), "s");
    recordMeasurement(benchmarkCase, round, "visit, mean", visitSeconds.sum() / phoneCount, "s");
    return seconds;
  }

  /** Returns the seconds that the visit took, which include its wait for a fetch slot. */
  private static double uploadAll(SyntheticPhone phone, HostPort server) throws IOException {
    long startNanos = System.nanoTime();
    MeetingOutcome outcome = phone.uploadReports(server, LinkTimeouts.DEFAULT);
    if (outcome.reason() != EndReason.FINISHED || phone.countHeldReports() > 0) {
      throw new IOException(
          "an upload left " + phone.countHeldReports() + " reports behind: " + outcome.detail());
    }
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private void checkAndDeleteReports(List<SyntheticReport> reports) throws IOException {
    try (ServerDirectory directory = ServerDirectory.open(network.getPath())) {
      Ledger ledger = directory.openLedger();
      ParallelIo.createDefault()
          .forEachItem(
              reports,
              report -> {
                if (!report.isStoredIn(ledger)) {
                  throw new IOException("the receipted report " + report.id() + " is not stored");
                }
                directory.getStore().deleteObject(Ledger.getReportKey(report.id()));
              });
    }
  }

  private static double countBytes(List<SyntheticReport> reports) {
    return reports.stream().mapToDouble(report -> report.content().size()).sum();
  }

  private void recordRate(
      String benchmarkCase, int round, String name, List<SyntheticReport> reports, double seconds) {
    recordMeasurement(benchmarkCase, round, name, countBytes(reports) / 1e6 / seconds, "MB/s");
  }

  private void recordMeasurement(
      String benchmarkCase, int round, String name, double value, String unit) {
    if (round > 0) {
      network.recordMeasurement(benchmarkCase, round, name, value, unit);
    }
  }
}
