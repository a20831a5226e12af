package ember.core.reconciliation;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.ByteString;
import ember.core.crypto.RandomBytes;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Random cells never pass the checksum, so the input builds its cells from valid elements. */
class IbltDecoderFuzzTest {
  private static final int CELL_COUNT = 128;
  private static final long[] LOCAL_ELEMENTS =
      LongStream.range(0, 16).map(ElementHasher::attachChecksum).toArray();

  static Stream<byte[]> listSeeds() {
    return IntStream.range(0, 40)
        .mapToObj(seed -> RandomBytes.generate(new Random(seed), 2 * seed))
        .map(ByteString::toByteArray);
  }

  /** Each pair of bytes toggles one element: in all its cells, or in one arbitrary cell. */
  @MethodSource("listSeeds")
  @FuzzTest(maxDuration = "10m")
  void decodingEndsAndOnlyAConsistentResultIsComplete(byte[] bytes) {
    long[] cells = new long[CELL_COUNT];
    for (int i = 0; i + 1 < bytes.length; i += 2) {
      long element = ElementHasher.attachChecksum(bytes[i] & 0xFF);
      if (bytes[i + 1] < 0) {
        RatelessIblt.toggleElements(new long[] {element}, cells, 0);
      } else {
        cells[bytes[i + 1]] ^= element;
      }
    }
    IbltDecoder decoder = new IbltDecoder(LOCAL_ELEMENTS);
    for (int endIndex = 8; endIndex <= CELL_COUNT; endIndex *= 4) {
      int startIndex = decoder.getCapacity();
      decoder.extendCapacity(endIndex);
      decoder.addCells(Arrays.copyOfRange(cells, startIndex, endIndex));
    }

    SetDifference difference = decoder.splitDifference();
    long sum =
        Stream.of(difference.localOnly().toLongArray(), difference.peerOnly().toLongArray())
            .flatMapToLong(Arrays::stream)
            .reduce(RatelessIblt.encodeCells(LOCAL_ELEMENTS, 0, 1)[0], (a, b) -> a ^ b);
    assertThat(difference.localOnly().size() + difference.peerOnly().size())
        .isLessThanOrEqualTo(CELL_COUNT);
    assertThat(decoder.isComplete()).isEqualTo(sum == cells[0]);
  }
}
