package ember.archive;

import com.google.protobuf.ByteString;
import ember.archive.source.ArchiveSource;
import ember.core.chunk.MerkleTreeBuilder;
import ember.core.chunk.NodeWriter;
import ember.core.crypto.BouncyCastleSignatures;
import ember.core.crypto.SigningKey;
import ember.core.crypto.VerificationException;
import ember.core.ingest.BatchRecord;
import ember.core.ingest.ConflictCharge;
import ember.core.network.NetworkKeys;
import ember.core.network.NetworkProfile;
import ember.core.network.ProfileBuilder;
import ember.core.receipt.BatchId;
import ember.core.receipt.BatchSigner;
import ember.core.report.ManifestSigner;
import ember.core.report.ProfileManifestVerifier;
import ember.core.report.ReportId;
import ember.core.report.ReportMetadata;
import ember.core.report.VerifiedManifest;
import ember.core.token.PendingToken;
import ember.core.token.Token;
import ember.core.token.TokenIssuer;
import ember.disk.LocalDisk;
import ember.phone.seal.SealedReport;
import ember.phone.seal.Sealer;
import ember.server.ServerDirectory;
import ember.server.ledger.Ledger;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** A real server directory that a test fills without meetings. One token pays for every report. */
public final class TestStore implements AutoCloseable {
  public static final NetworkKeys KEYS =
      NetworkKeys.generate(new ProfileBuilder(), new SecureRandom());
  public static final NetworkProfile PROFILE = KEYS.profile();
  public static final long CAPTURE_MILLIS = Instant.parse("2027-01-01T12:00:00Z").toEpochMilli();
  private static final Token TOKEN = issueLargeToken();

  private final ServerDirectory directory;
  private final Map<ReportId, VerifiedManifest> pending = new ConcurrentSkipListMap<>();
  private int batchCount;

  public TestStore(Path path) throws IOException {
    ServerDirectory.initializeNetwork(new LocalDisk(), path, KEYS);
    directory = ServerDirectory.open(path);
  }

  public static ReportMetadata createMetadata(String fileName, String note) {
    return new ReportMetadata(fileName, CAPTURE_MILLIS, note, "", "", null);
  }

  public ServerDirectory getDirectory() {
    return directory;
  }

  public ArchiveSource openSource() {
    return new ArchiveSource(directory);
  }

  public Path getObjectPath(String key) {
    return directory.getPath().resolve("store").resolve(key);
  }

  public Path getCiphertextPath(ReportId id) {
    return getObjectPath(Ledger.getReportKey(id));
  }

  public ReportId addReport(String fileName, String content) throws IOException {
    return addReport(createMetadata(fileName, ""), ByteString.copyFromUtf8(content));
  }

  public ReportId addReport(ReportMetadata metadata, ByteString original) throws IOException {
    ByteArrayOutputStream ciphertext = new ByteArrayOutputStream();
    SealedReport sealed =
        new Sealer(PROFILE, new SecureRandom())
            .sealReport(original.newInput(), metadata, ciphertext, NodeWriter.DISCARD);
    return addCiphertext(ciphertext.toByteArray(), sealed.commitment());
  }

  /** Stores and pays for any bytes. They have no receipt until {@link #signBatch}. */
  public ReportId addCiphertext(byte[] ciphertext, ByteString commitment) throws IOException {
    MerkleTreeBuilder tree = new MerkleTreeBuilder(PROFILE.getHasher(), NodeWriter.DISCARD);
    tree.addBytes(ciphertext, 0, ciphertext.length);
    VerifiedManifest manifest;
    try {
      manifest =
          new ProfileManifestVerifier(PROFILE, BouncyCastleSignatures.INSTANCE)
              .verifyManifest(
                  new ManifestSigner(PROFILE, BouncyCastleSignatures.INSTANCE)
                      .signManifest(
                          ciphertext.length, tree.finishTree(), commitment, List.of(TOKEN)));
    } catch (VerificationException e) {
      throw new AssertionError(e);
    }
    ReportId id = manifest.getSummary().id();
    Files.createDirectories(getCiphertextPath(id).getParent());
    Files.write(getCiphertextPath(id), ciphertext);
    pending.put(id, manifest);
    return id;
  }

  /** Receipts the reports that were added since the previous batch. */
  public BatchId signBatch(String time) throws IOException {
    BatchId id = writeBatch(time, false);
    pending.clear();
    return id;
  }

  /** Receipts them as double spends, and leaves them for the next batch to receipt again. */
  public void signConflictBatch(String time) throws IOException {
    writeBatch(time, true);
  }

  public static void flipLastByte(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[content.length - 1] ^= 1;
    Files.write(file, content);
  }

  @Override
  public void close() throws IOException {
    directory.close();
  }

  private BatchId writeBatch(String time, boolean isConflict) throws IOException {
    BatchId id = new BatchId(7, batchCount++);
    List<VerifiedManifest> manifests = List.copyOf(pending.values());
    BatchSigner signer =
        new BatchSigner(
            PROFILE, SigningKey.fromPrivateKey(KEYS.receiptKey()), BouncyCastleSignatures.INSTANCE);
    List<ByteString> tags = isConflict ? manifests.get(0).getTokenTags() : List.of();
    BatchRecord record =
        new BatchRecord(
            signer.signBatch(id, Instant.parse(time).toEpochMilli(), pending.keySet(), tags),
            manifests.stream().map(VerifiedManifest::getSummary).toList(),
            isConflict
                ? List.of(new ConflictCharge(ByteString.EMPTY, 1, manifests.size()))
                : List.of(),
            0);
    directory
        .openLedger()
        .writeBatch(record, manifests.stream().map(VerifiedManifest::getPaidManifest).toList());
    return id;
  }

  private static Token issueLargeToken() {
    int index = 4;
    PendingToken pending = PendingToken.generate(PROFILE, index, new SecureRandom());
    try {
      return pending.unblindToken(
          PROFILE,
          new TokenIssuer(PROFILE, KEYS.issuingKeys())
              .signBlindedToken(index, pending.blindedMessage()));
    } catch (VerificationException e) {
      throw new AssertionError(e);
    }
  }
}
