package ember.core.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import ember.core.network.ReportKind;
import ember.core.range.RangeSet;
import ember.core.report.ReportId;
import ember.core.report.ReportSummary;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EntryIndexTest {
  private final Random random = new Random(1);

  @Test
  void everyViewMatchesAListAfterRandomChanges() {
    EntryIndex index = new EntryIndex();
    List<BufferEntry> expected = new ArrayList<>();
    for (int step = 1; step <= 3_000; step++) {
      int action = expected.isEmpty() ? 0 : random.nextInt(4);
      if (action < 2) {
        BufferEntry entry = createEntry();
        index.addEntry(entry);
        expected.add(entry);
      } else if (action == 2) {
        BufferEntry entry = expected.remove(random.nextInt(expected.size()));
        index.removeEntry(entry);
        assertThat(index.findEntry(entry.getId())).isNull();
      } else {
        BufferEntry entry = expected.get(random.nextInt(expected.size()));
        entry.setChunks(drawChunks());
        index.updateCompleteness(entry);
      }
      if (step < 100 || step % 100 == 0) {
        assertViews(index, expected);
      }
    }
  }

  private static void assertViews(EntryIndex index, List<BufferEntry> expected) {
    assertThat(expected).allMatch(entry -> index.findEntry(entry.getId()) == entry);
    assertThat(index.getFullReports())
        .isEqualTo(
            expected.stream().filter(entry -> entry.summary.kind() != ReportKind.PREVIEW).toList());
    assertThat(index.listCompleteIds().stream().sorted().toList())
        .isEqualTo(
            expected.stream()
                .filter(BufferEntry::isComplete)
                .map(BufferEntry::getId)
                .sorted()
                .toList());
  }

  private BufferEntry createEntry() {
    ReportId id = new ReportId(random.nextLong(), random.nextLong(), random.nextLong(), 0);
    ReportKind kind = random.nextBoolean() ? ReportKind.PREVIEW : ReportKind.NORMAL;
    return new BufferEntry(
        new StoredReport(
            new ReportSummary(id, 1, 1, kind, LongList.of()),
            drawChunks(),
            false,
            new ReportState(false, false, 0, 0, 0)));
  }

  private RangeSet drawChunks() {
    return random.nextBoolean() ? RangeSet.of(0, 1) : RangeSet.EMPTY;
  }
}
