package ember.server.benchmark;

import ember.core.crypto.BouncyCastleSignatures;
import ember.core.crypto.SigningKey;
import ember.core.ingest.BatchRecord;
import ember.core.network.NetworkKeys;
import ember.core.network.ReportKind;
import ember.core.receipt.BatchId;
import ember.core.receipt.BatchSigner;
import ember.core.receipt.VerifiedBatch;
import ember.core.report.ReportId;
import ember.core.report.ReportSummary;
import ember.server.ServerDirectory;
import ember.server.ledger.Ledger;
import ember.server.task.ParallelIo;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Times a server's start on a store of a million reports. The batches are real and signed. The
 * report files are empty, because a start lists them and reads none.
 */
public final class StartBenchmark {
  private static final int REPORT_COUNT = 1_000_000;

  /** A visit of a courier with 300 MB, and a report of 11 MB. */
  private static final int REPORTS_PER_BATCH = 27;

  private static final int TOKENS_PER_REPORT = 11;
  private static final long REPORT_BYTES = 11_000_000;
  private static final int STREAM_COUNT = 50;

  private StartBenchmark() {}

  public static void measureStart(BenchmarkNetwork network, double scale, int roundCount)
      throws IOException {
    int batchCount = (int) Math.ceil(REPORT_COUNT * scale / REPORTS_PER_BATCH);
    NetworkKeys keys = network.getKeys();
    BatchSigner signer =
        new BatchSigner(
            keys.profile(),
            SigningKey.fromPrivateKey(keys.receiptKey()),
            BouncyCastleSignatures.INSTANCE);
    try (ServerDirectory directory = ServerDirectory.open(network.getPath())) {
      ParallelIo.createDefault()
          .forEachItem(
              IntStream.range(0, batchCount).boxed().toList(),
              batchIndex -> storeBatch(directory, signer, batchIndex));
    }
    for (int round = 1; round <= roundCount; round++) {
      network.stopServer();
      long startNanos = System.nanoTime();
      network.startServer();
      network.recordMeasurement(
          "start", round, "launch to listening", (System.nanoTime() - startNanos) / 1e9, "s");
      String log = Files.readString(network.getPath().resolve("server.log"));
      if (!log.contains(" " + batchCount * REPORTS_PER_BATCH + " saved reports")) {
        throw new IOException("the server did not index every report: " + log);
      }
    }
    network.recordServerMemory("start", roundCount);
  }

  private static void storeBatch(ServerDirectory directory, BatchSigner signer, int batchIndex)
      throws IOException {
    SplittableRandom random = new SplittableRandom(batchIndex);
    SortedMap<ReportId, ReportSummary> reports = new TreeMap<>();
    while (reports.size() < REPORTS_PER_BATCH) {
      ReportId id =
          new ReportId(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
      LongList tokens = LongArrayList.wrap(random.longs(TOKENS_PER_REPORT).toArray());
      reports.put(id, new ReportSummary(id, REPORT_BYTES, REPORT_BYTES, ReportKind.NORMAL, tokens));
      Path file = directory.getPath().resolve("store").resolve(Ledger.getReportKey(id));
      Files.createDirectories(file.resolveSibling(""));
      Files.createFile(file);
    }
    BatchId id = new BatchId(batchIndex % STREAM_COUNT, batchIndex / STREAM_COUNT);
    VerifiedBatch batch = signer.signBatch(id, 0, reports.keySet(), List.of());
    new Ledger(directory.getStore(), directory.getProfile(), ParallelIo.SEQUENTIAL)
        .writeBatch(new BatchRecord(batch, List.copyOf(reports.values()), List.of(), 0), List.of());
  }
}
