package ember.core.reconciliation;

import static org.assertj.core.api.Assertions.assertThat;

import ember.core.report.ReportId;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IbltDecoderTest {
  private static final int SHARED_COUNT = 2_000;

  private static long[] createElements(long seed, int elementCount) {
    return new Random(seed)
        .longs(elementCount, 0, 1L << 40)
        .map(ElementHasher::attachChecksum)
        .toArray();
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 1", "1, 0, 1", "0, 1, 1", "5, 5, 40", "1000, 0, 1500", "7500, 7500, 21000"})
  void recoversEachSideOfTheDifference(int localOnlyCount, int peerOnlyCount, int maxCellCount) {
    long[] all = createElements(1, localOnlyCount + SHARED_COUNT + peerOnlyCount);
    long[] local = Arrays.copyOf(all, localOnlyCount + SHARED_COUNT);
    long[] peer = Arrays.copyOfRange(all, localOnlyCount, all.length);
    IbltDecoder decoder = new IbltDecoder(local);

    for (int cellCount : new int[] {maxCellCount / 2, maxCellCount}) {
      int startIndex = decoder.getCapacity();
      decoder.extendCapacity(cellCount);
      decoder.addCells(RatelessIblt.encodeCells(peer, startIndex, cellCount));
    }

    assertThat(decoder.isComplete()).isTrue();
    assertThat(decoder.splitDifference())
        .isEqualTo(
            new SetDifference(
                new LongOpenHashSet(all, 0, localOnlyCount),
                new LongOpenHashSet(all, local.length, peerOnlyCount)));
  }

  @Test
  void elementMissingFromOneOfItsCellsDoesNotLoop() {
    long[] cells = RatelessIblt.encodeCells(createElements(1, 1), 0, 100);
    cells[0] = 0x1234;
    int lastIndex = cells.length - 1;
    while (cells[lastIndex] == 0) {
      lastIndex--;
    }
    cells[lastIndex] = 0;
    IbltDecoder decoder = new IbltDecoder(new long[0]);
    decoder.extendCapacity(cells.length);

    decoder.addCells(cells);

    assertThat(lastIndex).isGreaterThan(1);
    assertThat(decoder.isComplete()).isFalse();
  }

  /** The expected values come from a separate program written from docs/protocol.md. */
  @Test
  void matchesTheDocumentedExample() {
    ReportId id = new ReportId(0x0001020304050607L, 0x08090A0B0C0D0E0FL, 0, 0);
    long element = new ElementHasher(1).computeElements(List.of(id))[0];

    assertThat(element).isEqualTo(0x633218882D572AFEL);
    assertThat(IntStream.range(0, 100).filter(index -> RatelessIblt.isInCell(element, index)))
        .containsExactly(0, 3, 5, 17, 21, 31, 50, 75, 82, 87, 98);
  }

  @Test
  void elementsDependOnTheKey() {
    ReportId id = new ReportId(1, 2, 3, 4);

    assertThat(new ElementHasher(1).computeElements(List.of(id))[0])
        .isEqualTo(new ElementHasher(1).computeElements(List.of(id))[0])
        .isNotEqualTo(new ElementHasher(2).computeElements(List.of(id))[0]);
    assertThat(ElementHasher.hasValidChecksum(0)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0", "10", "1000", "30000"})
  void estimateIsUnbiased(int differenceSize) {
    int trialCount = 50;
    double sum = 0;
    for (int seed = 0; seed < trialCount; seed++) {
      long[] all = createElements(seed, SHARED_COUNT + differenceSize);
      sum +=
          DifferenceEstimator.estimateDifference(
              DifferenceEstimator.computeCounters(Arrays.copyOf(all, SHARED_COUNT)),
              DifferenceEstimator.computeCounters(all));
    }

    assertThat(sum / trialCount).isBetween(0.9 * differenceSize, 1.1 * differenceSize);
  }
}
