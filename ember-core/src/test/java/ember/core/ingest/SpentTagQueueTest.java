package ember.core.ingest;

import static ember.core.ingest.SpentTagQueue.MAX_DAILY_TAG_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import ember.core.network.ReportKind;
import ember.core.report.ReportId;
import ember.core.report.ReportSummary;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SpentTagQueueTest {
  private long elapsedMillis;
  private final SpentTagQueue queue = new SpentTagQueue(() -> elapsedMillis);

  /** Adds reports of two tokens each, and returns the number of tags that were queued. */
  private int addReports(int reportCount, ReportKind kind) {
    ReportSummary report =
        new ReportSummary(new ReportId(1, 0, 0, 0), 1, 1, kind, LongList.of(1, 2));
    for (int i = 0; i < reportCount; i++) {
      queue.addReport(report, () -> List.of(ByteString.EMPTY, ByteString.EMPTY));
    }
    return queue.drainTags(Integer.MAX_VALUE).size();
  }

  @Test
  void tagsOnlyFullReportsAndOnlyAfterDoubleSpend() {
    assertThat(addReports(1, ReportKind.NORMAL)).isZero();

    queue.enableTagging();

    assertThat(addReports(1, ReportKind.NORMAL)).isEqualTo(2);
    assertThat(addReports(1, ReportKind.URGENT)).isEqualTo(2);
    assertThat(addReports(1, ReportKind.PREVIEW)).isZero();
  }

  @Test
  void limitsTagsInEachDay() {
    queue.enableTagging();
    assertThat(addReports(MAX_DAILY_TAG_COUNT, ReportKind.NORMAL)).isEqualTo(MAX_DAILY_TAG_COUNT);

    elapsedMillis += TimeUnit.DAYS.toMillis(1) - 1;
    assertThat(addReports(1, ReportKind.NORMAL)).isZero();

    elapsedMillis++;
    assertThat(addReports(1, ReportKind.NORMAL)).isEqualTo(2);
  }
}
