package ember.core.report;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import ember.core.crypto.BlindRsa;
import ember.core.crypto.LabelledHasher;
import ember.core.crypto.Purpose;
import ember.core.crypto.Sha256;
import ember.core.crypto.SigningKey;
import ember.core.crypto.VerificationException;
import ember.core.network.NetworkProfile;
import ember.core.token.Token;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The fields of a manifest, not verified. Every field has a fixed length, so no padding can make a
 * report occupy more than its price.
 */
public record Manifest(
    long sizeBytes, ByteString merkleRoot, ByteString commitment, List<TokenKey> tokenKeys) {
  /** For each token, a payment holds the issuer's signature, then the token's on the report ID. */
  public static final int PAYMENT_BYTES_PER_TOKEN =
      BlindRsa.MODULUS_BYTES + SigningKey.SIGNATURE_BYTES;

  private static final int HEADER_BYTES = 1 + 8 + 2 * Sha256.HASH_BYTES + 1;
  private static final int TOKEN_KEY_BYTES = 1 + SigningKey.KEY_BYTES;

  /** The public part of a token that pays. */
  public record TokenKey(int denominationIndex, ByteString publicKey) {}

  /** Returns the manifest of a report that {@code tokens} pay for, in their order. */
  public static Manifest createForTokens(
      long sizeBytes, ByteString merkleRoot, ByteString commitment, List<Token> tokens) {
    List<TokenKey> tokenKeys = new ArrayList<>(tokens.size());
    for (Token token : tokens) {
      tokenKeys.add(new TokenKey(token.denominationIndex(), token.key().publicKey()));
    }
    return new Manifest(sizeBytes, merkleRoot, commitment, tokenKeys);
  }

  /** Returns {@link PaidManifest#getSizeBytes} for a report that {@code tokenCount} tokens pay. */
  public static int countPaidManifestBytes(int tokenCount) {
    return HEADER_BYTES + tokenCount * (TOKEN_KEY_BYTES + PAYMENT_BYTES_PER_TOKEN);
  }

  public static ReportId computeReportId(LabelledHasher hasher, ByteString encoded) {
    return ReportId.fromBytes(hasher.computeHash(Purpose.MANIFEST, encoded));
  }

  public static Manifest parse(ByteString encoded) throws VerificationException {
    if (encoded.size() < HEADER_BYTES || encoded.byteAt(0) != LabelledHasher.FORMAT_VERSION) {
      throw new VerificationException("manifest is truncated or has an unsupported version");
    }
    int tokenCount = Byte.toUnsignedInt(encoded.byteAt(HEADER_BYTES - 1));
    if (tokenCount == 0
        || tokenCount > NetworkProfile.MAX_TOKENS_PER_REPORT
        || encoded.size() != HEADER_BYTES + tokenCount * TOKEN_KEY_BYTES) {
      throw new VerificationException(
          "manifest of " + encoded.size() + " bytes declares " + tokenCount + " tokens");
    }
    List<TokenKey> tokenKeys = new ArrayList<>(tokenCount);
    for (int offset = HEADER_BYTES; offset < encoded.size(); offset += TOKEN_KEY_BYTES) {
      tokenKeys.add(
          new TokenKey(
              Byte.toUnsignedInt(encoded.byteAt(offset)),
              encoded.substring(offset + 1, offset + TOKEN_KEY_BYTES)));
    }
    return new Manifest(
        encoded.substring(1, 9).asReadOnlyByteBuffer().getLong(),
        encoded.substring(9, 41),
        encoded.substring(41, 73),
        tokenKeys);
  }

  public ByteString encode() {
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + tokenKeys.size() * TOKEN_KEY_BYTES);
    buffer.put(LabelledHasher.FORMAT_VERSION).putLong(sizeBytes);
    merkleRoot.copyTo(buffer);
    commitment.copyTo(buffer);
    buffer.put((byte) tokenKeys.size());
    for (TokenKey key : tokenKeys) {
      buffer.put((byte) key.denominationIndex());
      key.publicKey().copyTo(buffer);
    }
    return UnsafeByteOperations.unsafeWrap(buffer.array());
  }
}
