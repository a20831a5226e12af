package ember.archive.source;

import com.google.protobuf.ByteString;
import ember.core.crypto.VerificationException;
import ember.core.ingest.BatchRecord;
import ember.core.network.NetworkProfile;
import ember.core.receipt.BatchId;
import ember.core.receipt.VerifiedBatch;
import ember.core.report.Manifest;
import ember.core.report.PaidManifest;
import ember.core.report.ReportId;
import ember.server.KeyFile;
import ember.server.ServerDirectory;
import ember.server.ledger.Ledger;
import ember.server.store.DamagedObjectException;
import ember.server.task.ParallelIo;
import ember.server.task.Progress;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * Reads a server's store and separates damage, which concerns one object, from an {@link
 * IOException}, which ends the operation. It never writes. Thread-safe.
 */
public final class ArchiveSource {
  private static final int CACHED_MANIFEST_LISTS = 64;

  private final ServerDirectory directory;
  private final Ledger ledger;

  /** The store keeps manifests by batch, and reports are mostly read in the order of batches. */
  private final Map<BatchId, Map<ReportId, ByteString>> manifestCache =
      Collections.synchronizedMap(
          new LinkedHashMap<>() {
            @Override
            protected boolean removeEldestEntry(
                Map.Entry<BatchId, Map<ReportId, ByteString>> eldest) {
              return size() > CACHED_MANIFEST_LISTS;
            }
          });

  /** Does not own {@code directory}. */
  public ArchiveSource(ServerDirectory directory) {
    this.directory = directory;
    this.ledger = directory.openLedger();
  }

  public NetworkProfile getProfile() {
    return directory.getProfile();
  }

  public Ledger getLedger() {
    return ledger;
  }

  public Unsealer createUnsealer() throws IOException {
    if (!directory.hasKey(KeyFile.DECRYPTION)) {
      throw new IOException(
          KeyFile.DECRYPTION.getPath(directory.getPath())
              + " is missing; run this command where the decryption key is");
    }
    return new Unsealer(this, directory.readKey(KeyFile.DECRYPTION).toStringUtf8());
  }

  /** Runs tasks that read the store, as {@link ParallelTasks#processAll} does. */
  public <T> void processAll(List<T> items, Progress progress, ParallelIo.Action<T> task)
      throws IOException {
    ParallelTasks.processAll(items, directory.getStore().getMinConcurrentReads(), progress, task);
  }

  /** Returns the valid batches, and describes each invalid one to the thread-safe consumer. */
  public Collection<VerifiedBatch> readAllBatches(Consumer<String> damageConsumer)
      throws IOException {
    Queue<VerifiedBatch> batches = new ConcurrentLinkedQueue<>();
    processAll(
        ledger.listBatchIds(),
        Progress.NONE,
        id -> {
          try {
            batches.add(readRecord(id).batch());
          } catch (DamageException e) {
            damageConsumer.accept("batch " + Receipts.formatBatchId(id) + ": " + e.getMessage());
          }
        });
    return batches;
  }

  public BatchRecord readRecord(BatchId id) throws IOException, DamageException {
    try {
      return ledger.readRecord(id);
    } catch (DamagedObjectException | NoSuchFileException e) {
      throw new DamageException(String.valueOf(e.getMessage()));
    }
  }

  /** Returns the manifests of a batch by the IDs that they hash to. */
  public Map<ReportId, PaidManifest> readManifests(BatchId batchId)
      throws IOException, DamageException {
    Map<ReportId, PaidManifest> manifests = new HashMap<>();
    try {
      for (PaidManifest paid : ledger.readManifests(batchId)) {
        manifests.put(Manifest.computeReportId(getProfile().getHasher(), paid.manifest()), paid);
      }
    } catch (DamagedObjectException e) {
      throw new DamageException(String.valueOf(e.getMessage()));
    } catch (NoSuchFileException e) {
      throw new DamageException("the batch's manifest list is missing");
    }
    return manifests;
  }

  /** Checks a stored ciphertext against its manifest, without decrypting it. */
  public void verifyCiphertext(ReportId id, Manifest manifest) throws IOException, DamageException {
    try (InputStream input = openCiphertext(id)) {
      new StoredCiphertext(input, manifest, getProfile().getHasher()).verifyRemainder();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  Manifest readManifest(BatchId batchId, ReportId id) throws IOException, DamageException {
    Map<ReportId, ByteString> cached = manifestCache.get(batchId);
    if (cached == null || !cached.containsKey(id)) {
      cached = new HashMap<>();
      for (Map.Entry<ReportId, PaidManifest> entry : readManifests(batchId).entrySet()) {
        cached.put(entry.getKey(), entry.getValue().manifest());
      }
      manifestCache.put(batchId, cached);
    }
    try {
      return Manifest.parse(cached.getOrDefault(id, ByteString.EMPTY));
    } catch (VerificationException e) {
      throw new DamageException("its manifest is missing or changed");
    }
  }

  InputStream openCiphertext(ReportId id) throws IOException, DamageException {
    try {
      return ledger.openReport(id);
    } catch (NoSuchFileException e) {
      throw new DamageException(Ledger.getReportKey(id) + " is missing");
    }
  }
}
