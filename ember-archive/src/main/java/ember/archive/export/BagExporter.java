package ember.archive.export;

import com.google.protobuf.ByteString;
import ember.archive.bag.BagFileException;
import ember.archive.bag.BagIndex;
import ember.archive.bag.BagLayout;
import ember.archive.bag.BagReader;
import ember.archive.bag.BagReader.BagReport;
import ember.archive.source.ArchiveSource;
import ember.archive.source.ParallelTasks;
import ember.archive.source.Receipts;
import ember.archive.source.UnsealedReport;
import ember.archive.source.Unsealer;
import ember.core.crypto.BouncyCastleSignatures;
import ember.core.crypto.Sha256;
import ember.core.crypto.VerificationException;
import ember.core.network.NetworkProfile;
import ember.core.receipt.BatchId;
import ember.core.receipt.ProfileReceiptVerifier;
import ember.core.receipt.ReceiptVerifier;
import ember.core.receipt.VerifiedBatch;
import ember.core.report.ReportId;
import ember.disk.Disk;
import ember.disk.LocalDisk;
import ember.server.task.Progress;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Exports receipted reports as a BagIt bag. An export to an existing bag adds to it and removes
 * nothing, and one that was interrupted resumes from its last checkpoint.
 */
public final class BagExporter {
  static final String STAGING_DIRECTORY = ".staging";

  private static final long CHECKPOINT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final String JUNK_REASON = "junk";

  private final Disk disk;
  private final NetworkProfile profile;
  private final BagReader bag;
  private final BagWriter writer;
  private final ReportExtractor extractor;
  private final Map<ReportId, BagReport> reports = new ConcurrentHashMap<>();
  private final Map<BatchId, VerifiedBatch> batches = new ConcurrentHashMap<>();
  private long checkpointNanos = System.nanoTime();

  private BagExporter(Disk disk, NetworkProfile profile, BagReader bag, ReportExtractor extractor) {
    this.disk = disk;
    this.profile = profile;
    this.bag = bag;
    this.writer = new BagWriter(disk, bag);
    this.extractor = extractor;
  }

  /** {@code directory} must be absent, empty or a bag of the same network. */
  public static ExportResult exportBag(
      ArchiveSource source, Path directory, DateFilter filter, Progress progress)
      throws IOException {
    Disk disk = new LocalDisk();
    Unsealer unsealer = source.createUnsealer();
    disk.createDirectories(directory);
    BagReader bag = new BagReader(directory);
    if (!bag.hasFile(BagLayout.LOCK)
        && !bag.hasFile(BagLayout.PROFILE)
        && !disk.listNames(directory).isEmpty()) {
      throw new IOException(directory + " is neither empty nor an Ember bag");
    }
    try (Closeable lock = disk.tryLockFile(bag.resolvePath(BagLayout.LOCK))) {
      if (lock == null) {
        throw new IOException("another export is writing to " + directory);
      }
      ReportExtractor extractor = new ReportExtractor(disk, source, unsealer, filter);
      return new BagExporter(disk, source.getProfile(), bag, extractor).runExport(source, progress);
    }
  }

  private ExportResult runExport(ArchiveSource source, Progress progress) throws IOException {
    writeProfile();
    Path staging = bag.resolvePath(STAGING_DIRECTORY);
    disk.createDirectory(staging);
    for (String name : disk.listNames(staging)) {
      disk.delete(staging.resolve(name));
    }
    loadEarlierExport();
    source.processAll(extractor.listCandidates(), progress, this::exportReport);
    Map<ReportId, VerifiedBatch> receipts = Receipts.mapEarliestBatches(batches.values());
    List<BagReport> indexed =
        reports.values().stream().filter(report -> receipts.containsKey(report.id())).toList();
    writer.writeText(BagLayout.INDEX, text -> BagIndex.writeIndex(text, indexed, receipts));
    writer.writeText(BagLayout.OMITTED, text -> writeOmissions(text, receipts));
    writer.finishBag();
    disk.delete(staging);
    return extractor.createResult(reports.size());
  }

  private void writeProfile() throws IOException {
    try {
      if (!NetworkProfile.parse(bag.readRecord(BagLayout.PROFILE))
          .encode()
          .equals(profile.encode())) {
        throw new IOException(bag.resolvePath("") + " is a bag of another network");
      }
      writer.keepFile(BagLayout.PROFILE, Sha256.computeHash(profile.encode()));
    } catch (BagFileException | VerificationException e) {
      writer.writeFile(BagLayout.PROFILE, profile.encode());
    }
  }

  /** Rereads the records but not the originals. What is invalid or missing is exported again. */
  private void loadEarlierExport() throws IOException {
    Map<String, ByteString> listed = bag.readChecksums(BagLayout.PAYLOAD_CHECKSUMS);
    ReceiptVerifier verifier = new ProfileReceiptVerifier(profile, BouncyCastleSignatures.INSTANCE);
    ParallelTasks.processAll(
        List.copyOf(listed.keySet()),
        Progress.NONE,
        path -> {
          ReportId id = BagLayout.findReportId(path);
          boolean isBatch = path.startsWith(BagLayout.RECEIPTS);
          if (id != null || isBatch) {
            writer.keepFile(path, Objects.requireNonNull(listed.get(path)));
          }
          try {
            if (isBatch) {
              VerifiedBatch batch = bag.readBatch(path, verifier);
              batches.put(batch.getId(), batch);
            } else if (id != null && path.equals(BagLayout.getManifestPath(id))) {
              reports.put(id, bag.readReport(id, profile.getHasher(), listed));
            }
          } catch (BagFileException | VerificationException e) {
            // Stays listed, so that verification names it unless this export replaces it.
          }
        });
    bag.readOmissions().entrySet().stream()
        .filter(entry -> entry.getValue().equals(JUNK_REASON))
        .forEach(entry -> extractor.getJunkIds().add(entry.getKey()));
  }

  private void exportReport(ReportId id) throws IOException {
    addBatch(extractor.getBatch(id));
    if (reports.containsKey(id) || extractor.getJunkIds().contains(id)) {
      return;
    }
    Path staged = bag.resolvePath(STAGING_DIRECTORY + "/" + id);
    UnsealedReport report = extractor.extractOriginal(id, staged);
    if (report != null) {
      String path = BagLayout.getContentPath(id, report.metadata());
      writer.moveFile(staged, path, report.originalHash());
      writer.writeFile(BagLayout.getSaltPath(id), report.salt());
      writer.writeFile(BagLayout.getMetadataPath(id), report.encodedMetadata());
      writer.writeFile(BagLayout.getManifestPath(id), report.encodedManifest());
      reports.put(id, new BagReport(id, report.metadata(), path, report.originalHash()));
      writeCheckpointIfDue();
    }
  }

  private void addBatch(VerifiedBatch batch) throws IOException {
    if (batches.putIfAbsent(batch.getId(), batch) == null) {

      writer.writeFile(BagLayout.getBatchPath(batch.getId()), batch.getStatement().encode());
    }
  }

  private synchronized void writeCheckpointIfDue() throws IOException {
    if (System.nanoTime() - checkpointNanos > CHECKPOINT_NANOS) {
      writer.writeChecksums();
      checkpointNanos = System.nanoTime();
    }
  }

  private void writeOmissions(Writer text, Map<ReportId, VerifiedBatch> receipts)
      throws IOException {
    text.write("report_id,reason\r\n");
    for (ReportId id : new TreeSet<>(receipts.keySet())) {
      if (extractor.getJunkIds().contains(id)) {
        text.write(id + "," + JUNK_REASON + "\r\n");
      } else if (!reports.containsKey(id)) {
        text.write(id + (extractor.isDamaged(id) ? ",damaged" : ",filtered") + "\r\n");
      }
    }
  }
}
