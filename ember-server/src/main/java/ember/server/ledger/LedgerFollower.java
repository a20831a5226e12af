package ember.server.ledger;

import ember.core.chunk.ChunkLayout;
import ember.core.ingest.BatchRecord;
import ember.core.ingest.Ingest;
import ember.core.range.RangeSet;
import ember.core.receipt.BatchId;
import ember.core.report.ReportId;
import ember.core.report.VerifiedManifest;
import ember.server.store.DamagedObjectException;
import ember.server.task.ParallelIo;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one server's index in step with what all servers have stored. Thread-safe. */
public final class LedgerFollower {
  private static final Logger LOGGER = LoggerFactory.getLogger(LedgerFollower.class);

  /** Bounds how many decoded batches are in memory at once during the start. */
  private static final int BATCHES_PER_ROUND = 512;

  /** More than this take several S3 requests to list. Hostile phones can create many more. */
  private static final int MAX_PROMPTLY_LISTED_OBJECTS = 1_000;

  private final Ledger ledger;
  private final Partials partials;
  private final Ingest ingest;
  private final ParallelIo parallelIo;
  private final long ownStreamId;
  private final Map<Long, Integer> nextNumbers = new ConcurrentHashMap<>();

  /** The manifests of the partials that the previous update listed. */
  private Map<ReportId, VerifiedManifest> partialManifests = Map.of();

  private final Object partialsLock = new Object();
  private volatile int partialObjectCount;

  LedgerFollower(
      Ledger ledger, Partials partials, Ingest ingest, ParallelIo parallelIo, long ownStreamId) {
    this.ledger = ledger;
    this.partials = partials;
    this.ingest = ingest;
    this.parallelIo = parallelIo;
    this.ownStreamId = ownStreamId;
  }

  /**
   * Indexes the whole store. A batch that is damaged, or lists a report that the store lacks, is
   * never served, and its reports are taken again from any phone that offers them.
   */
  public synchronized void loadStore() throws IOException {
    // A report is stored before its batch, so this order of listings shows no false gap.
    List<BatchId> batchIds = ledger.listBatchIds();
    Set<ReportId> storedIds = new ObjectOpenHashSet<>(ledger.listReportIds());
    for (BatchId batchId : batchIds) {
      nextNumbers.put(batchId.streamId(), batchId.number() + 1);
    }
    for (int start = 0; start < batchIds.size(); start += BATCHES_PER_ROUND) {
      List<BatchId> round =
          batchIds.subList(start, Math.min(batchIds.size(), start + BATCHES_PER_ROUND));
      for (Optional<BatchRecord> record :
          parallelIo.mapItems(round, batchId -> loadRecord(batchId, storedIds))) {
        record.ifPresent(ingest::loadRecord);
      }
    }
    updatePartials();
  }

  private Optional<BatchRecord> loadRecord(BatchId batchId, Set<ReportId> storedIds)
      throws IOException {
    Optional<BatchRecord> record = readUndamagedRecord(batchId);
    if (record.isEmpty()) {
      return record;
    }
    List<ReportId> lostIds = new ArrayList<>(record.get().batch().getReportIds());
    lostIds.removeIf(storedIds::contains);
    if (!lostIds.isEmpty()) {
      LOGGER.error(
          "{} is withheld because these receipted reports are missing from the store: {}",
          Ledger.getBatchKey(batchId),
          lostIds);
      return Optional.empty();
    }
    if (batchId.number() + 1 == nextNumbers.getOrDefault(batchId.streamId(), 0)) {
      confirmDurable(record.get());
    }
    return record;
  }

  private Optional<BatchRecord> readUndamagedRecord(BatchId batchId) throws IOException {
    try {
      return Optional.of(ledger.readRecord(batchId));
    } catch (DamagedObjectException e) {
      LOGGER.error(e.getMessage());
      return Optional.empty();
    }
  }

  /**
   * A stream's last batch can be readable while its write is unfinished or has failed. Writing it
   * again ensures that no phone sees a receipt that a power loss could take from the store.
   */
  private void confirmDurable(BatchRecord record) throws IOException {
    ledger.writeRecord(record);
  }

  /**
   * Indexes the batches that other servers have stored since the last call, and their partials if
   * those are few. A meeting waits for this, so its time must not depend on a flood of partials.
   */
  public synchronized void updateIndex() throws IOException {
    List<Long> streamIds = new ArrayList<>(ledger.listStreamIds());
    streamIds.removeIf(streamId -> streamId == ownStreamId);
    parallelIo.forEachItem(streamIds, this::indexNewRecords);
    if (partialObjectCount <= MAX_PROMPTLY_LISTED_OBJECTS) {
      updatePartials();
    }
  }

  /** Indexes the partials if {@link #updateIndex} leaves them out. */
  public void updateManyPartials() throws IOException {
    if (partialObjectCount > MAX_PROMPTLY_LISTED_OBJECTS) {
      updatePartials();
    }
  }

  private void indexNewRecords(long streamId) throws IOException {
    List<BatchRecord> records = new ArrayList<>();
    int number = nextNumbers.getOrDefault(streamId, 0);
    try {
      for (; ; number++) {
        readUndamagedRecord(new BatchId(streamId, number)).ifPresent(records::add);
      }
    } catch (NoSuchFileException endOfStream) {
      if (!records.isEmpty()) {
        confirmDurable(records.get(records.size() - 1));
      }
    }
    records.forEach(ingest::addForeignRecord);
    nextNumbers.put(streamId, number);
  }

  private void updatePartials() throws IOException {
    synchronized (partialsLock) {
      Partials.Listing listing = partials.listPartials();
      partialObjectCount = listing.objectCount();
      indexPartials(listing.chunks());
    }
  }

  private void indexPartials(SortedMap<ReportId, RangeSet> chunks) throws IOException {
    List<ReportId> unknownIds = new ArrayList<>(chunks.keySet());
    unknownIds.removeIf(partialManifests::containsKey);
    Map<ReportId, VerifiedManifest> manifests = new ConcurrentHashMap<>(partialManifests);
    manifests.keySet().retainAll(chunks.keySet());
    parallelIo.forEachItem(
        unknownIds,
        reportId -> {
          VerifiedManifest manifest =
              isReceipted(reportId) ? null : partials.findManifest(reportId);
          if (manifest != null) {
            manifests.put(reportId, manifest);
          }
        });
    partialManifests = manifests;
    chunks.forEach(
        (reportId, storedChunks) -> {
          VerifiedManifest manifest = manifests.get(reportId);
          if (manifest != null) {
            RangeSet allChunks = ChunkLayout.getAllChunks(manifest.getSummary().sizeBytes());
            ingest.addPartial(manifest, storedChunks.intersect(allChunks));
          }
        });
    parallelIo.forEachItem(
        chunks.keySet().stream().filter(this::isReceipted).toList(), partials::deletePartial);
  }

  private boolean isReceipted(ReportId reportId) {
    return ingest.getReceiptLog().findBatch(reportId) != null;
  }
}
