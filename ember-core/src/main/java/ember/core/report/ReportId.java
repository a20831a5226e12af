package ember.core.report;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.encoders.Hex;

/** The hash of a report's manifest, as four big-endian words. Sorts as unsigned bytes. */
public record ReportId(long word0, long word1, long word2, long word3)
    implements Comparable<ReportId> {
  public static final int SIZE_BYTES = 32;

  /** Reads the next 32 bytes of {@code buffer}. */
  public static ReportId readFrom(ByteBuffer buffer) {
    return new ReportId(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong());
  }

  /** Throws {@link IllegalArgumentException} unless {@code bytes} holds exactly 32 bytes. */
  public static ReportId fromBytes(ByteString bytes) {
    if (bytes.size() != SIZE_BYTES) {
      throw new IllegalArgumentException("a report ID has 32 bytes, not " + bytes.size());
    }
    return readFrom(bytes.asReadOnlyByteBuffer());
  }

  /** Throws {@link IllegalArgumentException} unless {@code hex} is 64 hexadecimal digits. */
  public static ReportId fromHex(String hex) {
    try {
      return fromBytes(ByteString.copyFrom(Hex.decode(hex)));
    } catch (DecoderException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "'" + hex + "' is not a report ID of 64 hexadecimal digits", e);
    }
  }

  public void writeTo(ByteBuffer buffer) {
    buffer.putLong(word0).putLong(word1).putLong(word2).putLong(word3);
  }

  public ByteString toByteString() {
    ByteBuffer buffer = ByteBuffer.allocate(SIZE_BYTES);
    writeTo(buffer);
    return UnsafeByteOperations.unsafeWrap(buffer.array());
  }

  // A record's generated methods go through method handles, which are slow until compiled.
  @Override
  public boolean equals(Object other) {
    return other instanceof ReportId id
        && word0 == id.word0
        && word1 == id.word1
        && word2 == id.word2
        && word3 == id.word3;
  }

  @Override
  public int hashCode() {
    int hash = 31 * Long.hashCode(word0) + Long.hashCode(word1);
    return 31 * (31 * hash + Long.hashCode(word2)) + Long.hashCode(word3);
  }

  @Override
  public int compareTo(ReportId other) {
    if (word0 != other.word0) {
      return Long.compareUnsigned(word0, other.word0);
    }
    if (word1 != other.word1) {
      return Long.compareUnsigned(word1, other.word1);
    }
    if (word2 != other.word2) {
      return Long.compareUnsigned(word2, other.word2);
    }
    return Long.compareUnsigned(word3, other.word3);
  }

  /** Returns 64 lowercase hexadecimal digits. */
  @Override
  public String toString() {
    return Hex.toHexString(toByteString().toByteArray());
  }
}
