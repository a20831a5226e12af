package ember.simulator.attack;

import com.google.protobuf.ByteString;
import ember.core.buffer.ReceiptStore;
import ember.core.crypto.LabelledHasher;
import ember.core.network.ReportKind;
import ember.core.report.Manifest;
import ember.core.report.ManifestSigner;
import ember.core.report.PaidManifest;
import ember.core.report.ReportId;
import ember.core.token.Token;
import ember.core.token.TokenTags;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A junk report and the tokens that pay for it. The payment is signed on first use. */
final class JunkReport {
  private final Manifest manifest;
  private final List<Token> tokens;
  private final ManifestSigner signer;
  private final HostileReport report;
  private final long firstTokenFingerprint;
  private volatile @Nullable PaidManifest paidManifest;

  @SuppressWarnings("NullAway.Init") // getPaidManifest is only called after construction.
  JunkReport(JunkFactory factory, long sizeBytes, ReportKind kind, List<Token> tokens, long salt) {
    LabelledHasher hasher = factory.profile().getHasher();
    ByteString commitment = new ReportId(0, 0, 0, salt).toByteString();
    JunkContent content = factory.content();
    this.manifest =
        Manifest.createForTokens(sizeBytes, content.getMerkleRoot(sizeBytes), commitment, tokens);
    this.tokens = tokens;
    this.signer = factory.signer();
    this.firstTokenFingerprint =
        tokens.isEmpty()
            ? 0
            : TokenTags.getFingerprint(
                TokenTags.computeTag(hasher, tokens.get(0).key().publicKey()));
    this.report =
        new HostileReport(
            Manifest.computeReportId(hasher, manifest.encode()),
            sizeBytes,
            kind,
            this::getPaidManifest,
            () -> content.openChunks(sizeBytes, false),
            HostileReport.ALL_CHUNKS);
  }

  HostileReport getReport() {
    return report;
  }

  List<Token> getTokens() {
    return tokens;
  }

  /** Returns whether a batch in {@code receipts} tags the first token. */
  boolean isTagged(ReceiptStore receipts) {
    return receipts.isTokenConflicted(firstTokenFingerprint);
  }

  PaidManifest getPaidManifest() {
    PaidManifest result = paidManifest;
    if (result == null) {
      // Signatures are deterministic, so two threads that race here compute equal values.
      result =
          signer.signManifest(
              manifest.sizeBytes(), manifest.merkleRoot(), manifest.commitment(), tokens);
      paidManifest = result;
    }
    return result;
  }

  ReportKind getKind() {
    return report.kind();
  }
}
