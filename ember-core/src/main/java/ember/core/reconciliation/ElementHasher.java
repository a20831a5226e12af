package ember.core.reconciliation;

import ember.core.report.ReportId;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.List;
import org.bouncycastle.crypto.macs.SipHash;
import org.bouncycastle.crypto.params.KeyParameter;

/**
 * Maps report IDs to the 64-bit elements of one reconciliation: 40 bits of keyed hash, then a
 * 24-bit checksum of those. A collision hides one report for one meeting; the next has a new key.
 */
public final class ElementHasher {
  /** 2^64 divided by the golden ratio. */
  static final long SEED_INCREMENT = 0x9E3779B97F4A7C15L;

  private static final int CHECKSUM_BITS = 24;
  private static final long CHECKSUM_MASK = (1L << CHECKSUM_BITS) - 1;

  /** The first half of the SipHash key: "ember" and the format version, in ASCII. */
  private static final long KEY_LABEL = 0x656D626572207631L;

  private static final int PREFIX_BYTES = 2 * Long.BYTES;
  private static final int BLOCK_SIZE = 64;

  private final SipHash sipHash = new SipHash();
  private final long[] words = new long[2 * BLOCK_SIZE];
  private final byte[] blockBytes = new byte[BLOCK_SIZE * PREFIX_BYTES];

  public ElementHasher(long key) {
    sipHash.init(
        new KeyParameter(
            ByteBuffer.allocate(2 * Long.BYTES).putLong(KEY_LABEL).putLong(key).array()));
  }

  /**
   * Returns the element of each ID, in order. It hashes an ID's first 16 bytes, which already
   * resist a second preimage.
   */
  public long[] computeElements(List<ReportId> reportIds) {
    long[] elements = new long[reportIds.size()];
    for (int start = 0; start < elements.length; start += BLOCK_SIZE) {
      hashBlock(reportIds, elements, start, Math.min(BLOCK_SIZE, elements.length - start));
    }
    return elements;
  }

  /** Reads every ID of the block before it hashes one, so that their cache misses overlap. */
  private void hashBlock(List<ReportId> reportIds, long[] elements, int start, int count) {
    for (int i = 0; i < count; i++) {
      ReportId reportId = reportIds.get(start + i);
      words[2 * i] = reportId.word0();
      words[2 * i + 1] = reportId.word1();
    }
    ByteBuffer.wrap(blockBytes).asLongBuffer().put(words, 0, 2 * count);
    for (int i = 0; i < count; i++) {
      sipHash.update(blockBytes, i * PREFIX_BYTES, PREFIX_BYTES);
      elements[start + i] = attachChecksum(sipHash.doFinal() >>> CHECKSUM_BITS);
    }
  }

  /** Returns the low 32 bits of the element's hash, which is how a difference names it. */
  public static int getShortHash(long element) {
    return (int) (element >>> CHECKSUM_BITS);
  }

  /** Returns false for all but one in 2^24 XOR sums of several elements, and for zero. */
  static boolean hasValidChecksum(long cell) {
    return attachChecksum(cell >>> CHECKSUM_BITS) == cell;
  }

  static long attachChecksum(long hash) {
    return hash << CHECKSUM_BITS | (HashCommon.murmurHash3(hash + SEED_INCREMENT) & CHECKSUM_MASK);
  }
}
