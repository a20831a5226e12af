package ember.core.report;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import ember.core.crypto.LabelledHasher;
import ember.core.crypto.Purpose;
import ember.core.crypto.Signer;
import ember.core.network.NetworkProfile;
import ember.core.token.Token;
import java.nio.ByteBuffer;
import java.util.List;

/** Builds a manifest and pays for it. Thread-safe. */
public final class ManifestSigner {
  private final LabelledHasher hasher;
  private final Signer signer;

  public ManifestSigner(NetworkProfile profile, Signer signer) {
    this.hasher = profile.getHasher();
    this.signer = signer;
  }

  /** Does not check that {@code tokens} cover the price; a {@link ManifestVerifier} does. */
  public PaidManifest signManifest(
      long sizeBytes, ByteString merkleRoot, ByteString commitment, List<Token> tokens) {
    ByteString manifest =
        Manifest.createForTokens(sizeBytes, merkleRoot, commitment, tokens).encode();
    ByteString message =
        hasher.labelMessage(
            Purpose.PAYMENT, Manifest.computeReportId(hasher, manifest).toByteString());
    ByteBuffer payment = ByteBuffer.allocate(tokens.size() * Manifest.PAYMENT_BYTES_PER_TOKEN);
    for (Token token : tokens) {
      token.issuerSignature().copyTo(payment);
      signer.signMessage(token.key(), message).copyTo(payment);
    }
    return new PaidManifest(manifest, UnsafeByteOperations.unsafeWrap(payment.array()));
  }
}
