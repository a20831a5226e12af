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
import ember.server.task.ParallelIo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an {@link Ingest} over an object store that other servers may share. Thread-safe. */
public final class LedgerIngest implements IngestStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(LedgerIngest.class);

  private final ObjectStore store;
  private final Spool spool;
  private final NetworkProfile profile;
  private final ParallelIo parallelIo;
  private final Ledger ledger;
  private final Partials partials;
  private final RestoreDetector restoreDetector;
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
      RestoreDetector.Listener restoreListener,
      Executor restoreExecutor,
      long streamId,
      Function<IngestStore, Ingest> ingestFactory) {
    // A missed batch or partial costs only a repeated upload.
    this.store = store.allowStaleReads();
    this.parallelIo = parallelIo;
    this.spool = spool;
    this.profile = profile;
    ledger = new Ledger(this.store, profile, parallelIo);
    partials = new Partials(this.store, spool, profile);
    ingest = ingestFactory.apply(this);
    follower = new LedgerFollower(ledger, partials, ingest, parallelIo, streamId);
    restoreDetector =
        new RestoreDetector(
            new Ledger(store, profile, parallelIo),
            ingest.getReceiptLog(),
            restoreListener,
            restoreExecutor);
  }

  public RestoreDetector getRestoreDetector() {
    return restoreDetector;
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
  public AssemblyOutcome assembleReport(VerifiedManifest manifest) {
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
    restoreDetector.addUnknownBatch(batch);
  }
}
