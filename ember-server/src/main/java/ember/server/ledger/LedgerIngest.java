package ember.server.ledger;

import ember.core.ingest.BatchRecord;
import ember.core.ingest.Ingest;
import ember.core.ingest.IngestStore;
import ember.core.network.NetworkProfile;
import ember.core.receipt.VerifiedBatch;
import ember.core.report.ReportId;
import ember.core.report.VerifiedManifest;
import ember.server.store.ObjectStore;
import ember.server.store.Spool;
import ember.server.store.UnconfirmedReadException;
import ember.server.task.ParallelIo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an {@link Ingest} over an object store that other servers may share. Thread-safe. */
public final class LedgerIngest implements IngestStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(LedgerIngest.class);

  /** Is told that the store has lost a batch, so it must have been restored from a backup. */
  public interface RestoreListener {
    void handleRestore(long lostBatchUnixMillis) throws IOException;
  }

  private final ObjectStore store;
  private final Spool spool;
  private final NetworkProfile profile;
  private final ParallelIo parallelIo;
  private final Ledger ledger;
  private final Ledger confirmedLedger;
  private final Set<VerifiedBatch> unconfirmedBatches = ConcurrentHashMap.newKeySet();
  private final Partials partials;
  private final RestoreListener restoreListener;
  private final LedgerFollower follower;
  private final Ingest ingest;

  /**
   * Starts with an empty index; {@link LedgerFollower#loadStore} fills it.
   *
   * @param ingestFactory creates the ingest over the given storage, with {@code streamId}
   */
  public LedgerIngest(
      ObjectStore store,
      Spool spool,
      NetworkProfile profile,
      ParallelIo parallelIo,
      RestoreListener restoreListener,
      long streamId,
      Function<IngestStore, Ingest> ingestFactory) {
    // A missed batch or partial costs only a repeated upload.
    this.store = store.allowStaleReads();
    this.parallelIo = parallelIo;
    this.spool = spool;
    this.profile = profile;
    this.restoreListener = restoreListener;
    ledger = new Ledger(this.store, profile, parallelIo);
    confirmedLedger = new Ledger(store, profile, parallelIo);
    partials = new Partials(this.store, spool, profile);
    ingest = ingestFactory.apply(this);
    follower = new LedgerFollower(ledger, partials, ingest, parallelIo, streamId);
  }

  public Ingest getIngest() {
    return ingest;
  }

  public LedgerFollower getFollower() {
    return follower;
  }

  @Override
  public Upload openUpload(VerifiedManifest manifest) {
    try {
      return new SpooledUpload(manifest, profile.getHasher(), spool.createFile(), store, partials);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean assembleReport(VerifiedManifest manifest) {
    try {
      return partials.assembleReport(manifest);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs in the background, since the caller's next batch must not wait for these requests. */
  @Override
  public void deletePartial(ReportId reportId) {
    parallelIo.executor().execute(() -> tryDeletePartial(reportId));
  }

  private void tryDeletePartial(ReportId reportId) {
    try {
      partials.deletePartial(reportId);
    } catch (IOException e) {
      LOGGER.warn("cannot delete the partial of report {}: {}", reportId, e.getMessage());
    }
  }

  @Override
  public void writeBatch(BatchRecord record, List<VerifiedManifest> manifests) {
    try {
      ledger.writeBatch(record, manifests.stream().map(VerifiedManifest::getPaidManifest).toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void handleUnknownBatch(VerifiedBatch batch) {
    try {
      follower.updateIndex();
      if (ingest.getReceiptLog().readBatch(batch.getId()) == null) {
        checkUnknownBatch(batch);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Checks again the batches whose absence the store could not confirm. */
  public void recheckUnknownBatches() throws IOException {
    for (VerifiedBatch batch : List.copyOf(unconfirmedBatches)) {
      if (!checkUnknownBatch(batch)) {
        return;
      }
      unconfirmedBatches.remove(batch);
    }
  }

  /** Raises the alert if the store lacks the batch. Returns false if that is not yet known. */
  private boolean checkUnknownBatch(VerifiedBatch batch) throws IOException {
    try {
      if (confirmedLedger.lacksValidBatch(batch.getId())) {
        raiseAlert(batch);
      }
      return true;
    } catch (UnconfirmedReadException e) {
      unconfirmedBatches.add(batch);
      return false;
    }
  }

  private void raiseAlert(VerifiedBatch batch) throws IOException {
    List<ReportId> lostIds =
        batch.getReportIds().stream()
            .filter(reportId -> ingest.getReceiptLog().findBatch(reportId) == null)
            .toList();
    LOGGER.error(
        "a phone holds the receipt {}, signed at {}, which the store lacks; was the store"
            + " restored from a backup? These receipted reports are missing: {}",
        Ledger.getBatchKey(batch.getId()),
        Instant.ofEpochMilli(batch.getServerTimeMillis()),
        lostIds);
    restoreListener.handleRestore(batch.getServerTimeMillis());
    ledger.writeAlert(batch);
  }
}
