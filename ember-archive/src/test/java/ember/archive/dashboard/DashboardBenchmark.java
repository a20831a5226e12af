package ember.archive.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import ember.archive.TestStore;
import ember.archive.source.FileNames;
import ember.archive.source.ParallelTasks;
import ember.core.receipt.ReceiptFormat;
import ember.core.report.ReportId;
import ember.core.report.ReportMetadata;
import ember.link.HostPort;
import ember.server.task.Progress;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times indexing and pages over a store of real sealed reports. Run it by name (docs/archive.md).
 */
class DashboardBenchmark {
  private static final int REPORT_COUNT = Integer.getInteger("reports", 1_000_000);
  private static final int REQUEST_COUNT = 21;
  private static final long SPAN_MILLIS = Duration.ofDays(21).toMillis();
  private static final List<String> PATHS =
      List.of(
          "/",
          "/?time=capture&until=2027-01-05",
          "/?q=north",
          "/?q=north&time=capture&since=2027-01-10&until=2027-01-12",
          "/?q=needle",
          "/?q=absent",
          // Each word is in half of the notes, and no note has both.
          "/?q=north+south",
          "/?q=north+south&time=capture",
          "/?q=north+word7+word19",
          "/?q=north+south+word+img+jpg+word1+word2+.jpg+img_+ord+wor&time=capture",
          "/?q=word1+word2+word3+word4+word5+word6+word7+word8+word9&time=capture",
          "/?q=word11+word12+word13+word14+word15&time=capture",
          "/?q=%22word1+word1+word1+word1+word1+word1%22&time=capture",
          "/?q=word9999+word9998&time=capture",
          "/?q=north+x&time=capture",
          "/?q=img&time=capture&until=2027-01-03",
          "/?q=" + FileNames.encodePercent("الشمال الجنوب") + "&time=capture",
          "/?q=" + "0".repeat(64),
          "/?kind=previews&time=capture",
          "/network",
          "/metrics");

  private final HttpClient client = HttpClient.newHttpClient();

  @TempDir Path directory;

  @Test
  void measurePages() throws Exception {
    try (TestStore store = new TestStore(directory)) {
      ReportId id = fillStore(store);
      long startNanos = System.nanoTime();
      try (Dashboard dashboard =
          Dashboard.startDashboard(store.getDirectory(), HostPort.parse(":0"))) {
        dashboard.pollStore();
        System.out.printf(
            "indexed %d reports in %.1f s%n", REPORT_COUNT, (System.nanoTime() - startNanos) / 1e9);
        assertThat(fetchPage(dashboard, "/metrics"))
            .contains("originals_total " + (REPORT_COUNT + 1) + "\n");
        assertThat(fetchPage(dashboard, "/?q=needle")).contains(id.toString());
        for (String path : PATHS) {
          measurePage(dashboard, path);
        }
        measurePage(dashboard, "/reports/" + id);
      }
    }
  }

  /** Returns the oldest report, the only one with the word "needle". */
  private static ReportId fillStore(TestStore store) throws IOException {
    ReportId needle = store.addReport("needle.txt", "x");
    store.signBatch(Instant.ofEpochMilli(TestStore.CAPTURE_MILLIS).toString());
    for (int start = 0; start < REPORT_COUNT; start += ReceiptFormat.MAX_REPORT_IDS) {
      int end = Math.min(REPORT_COUNT, start + ReceiptFormat.MAX_REPORT_IDS);
      long elapsedMillis = SPAN_MILLIS * end / REPORT_COUNT;
      ParallelTasks.processAll(
          IntStream.range(start, end).boxed().toList(),
          Progress.NONE,
          index ->
              store.addReport(createMetadata(index, elapsedMillis), ByteString.copyFromUtf8("x")));
      store.signBatch(Instant.ofEpochMilli(TestStore.CAPTURE_MILLIS + elapsedMillis).toString());
    }
    return needle;
  }

  /** Word frequencies are skewed: the k-th word is about k times rarer than the first. */
  private static ReportMetadata createMetadata(int index, long elapsedMillis) {
    SplittableRandom random = new SplittableRandom(index);
    StringJoiner note = new StringJoiner(" ").add(random.nextBoolean() ? "north" : "south");
    for (int i = 0; i < 8; i++) {
      note.add("word" + (int) Math.pow(10_000, random.nextDouble()));
    }
    note.add(random.nextBoolean() ? "دخان فوق الجسر في الشمال" : "دخان فوق الجسر في الجنوب");
    long captureMillis = TestStore.CAPTURE_MILLIS + random.nextLong(elapsedMillis);
    return new ReportMetadata(
        "IMG_" + index + ".jpg", captureMillis, note.toString(), "", "", null);
  }

  private void measurePage(Dashboard dashboard, String path) throws Exception {
    double[] millis = new double[REQUEST_COUNT];
    for (int i = 0; i < REQUEST_COUNT; i++) {
      long startNanos = System.nanoTime();
      fetchPage(dashboard, path);
      millis[i] = (System.nanoTime() - startNanos) / 1e6;
    }
    Arrays.sort(millis);
    System.out.printf(
        "median %6.1f ms, max %6.1f ms  %s%n",
        millis[REQUEST_COUNT / 2], millis[REQUEST_COUNT - 1], path);
  }

  private String fetchPage(Dashboard dashboard, String path) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(dashboard.getBaseUrl() + path))
            .header("Authorization", "Bearer " + dashboard.getToken())
            .build();
    HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).isEqualTo(200);
    return response.body();
  }
}
