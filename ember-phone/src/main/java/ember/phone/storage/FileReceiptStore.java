package ember.phone.storage;

import ember.core.buffer.ReceiptStore;
import ember.core.crypto.SignedStatement;
import ember.core.receipt.BatchId;
import ember.core.receipt.BatchInventory;
import ember.core.receipt.BatchOutline;
import ember.core.receipt.VerifiedBatch;
import ember.core.report.ReportId;
import ember.phone.storage.ReceiptSegments.Location;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Receipt batches in append-only segments, indexed in memory. Not thread-safe. */
public final class FileReceiptStore implements ReceiptStore, Closeable {
  private static final int SEGMENTS_PER_LIMIT = 8;

  private final ReceiptSegments segments;
  private final ReportIdHasher hasher;
  private final List<BatchId> idsByOrdinal = new ArrayList<>();
  private final Map<BatchId, Location> locations = new HashMap<>();
  private final LongSet conflictedTokens = new LongOpenHashSet();
  private final ReceiptHashTable index = new ReceiptHashTable();
  private BatchRanges batches = new BatchRanges();
  private long maxSegmentBytes = Long.MAX_VALUE;
  private long sizeBytes;

  FileReceiptStore(PhoneDirectory directory, ReportIdHasher hasher) throws IOException {
    this.hasher = hasher;
    segments =
        new ReceiptSegments(directory.disk(), directory.resolve(PhoneDirectory.RECEIPTS), hasher);
    loadIndex();
  }

  private void loadIndex() throws IOException {
    idsByOrdinal.clear();
    locations.clear();
    conflictedTokens.clear();
    index.clear();
    batches = segments.readDroppedBatches();
    segments.loadBatches(this::indexBatch);
    sizeBytes = segments.computeAllocatedBytes();
  }

  private void indexBatch(BatchSummary batch, Location location) {
    for (long idHash : batch.idHashes()) {
      index.addEntry(idHash, idsByOrdinal.size());
    }
    for (long fingerprint : batch.tokenFingerprints()) {
      conflictedTokens.add(fingerprint);
    }
    idsByOrdinal.add(batch.id());
    locations.put(batch.id(), location);
    batches.addBatch(batch.id());
  }

  @Override
  public BatchInventory getInventory() {
    return batches.getInventory();
  }

  @Override
  public @Nullable SignedStatement readBatch(BatchId id) {
    Location location = locations.get(id);
    byte[] payload =
        location == null || location.segment().isReduced() ? null : readRecord(id, location);
    return payload == null ? null : ReceiptSegment.decodeStatement(payload);
  }

  /** Takes a damaged batch out of the inventory, so that a peer sends it again. */
  private byte @Nullable [] readRecord(BatchId id, Location location) {
    try {
      byte[] payload = segments.readRecord(location);
      if (payload == null) {
        locations.remove(id);
        batches.removeBatch(id);
      }
      return payload;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public @Nullable BatchId findBatch(ReportId reportId) {
    long idHash = hasher.hashId(reportId);
    int ordinal = index.findOrdinal(idHash, found -> isListed(idsByOrdinal.get(found), idHash));
    return ordinal == ReceiptHashTable.NOT_FOUND ? null : idsByOrdinal.get(ordinal);
  }

  private boolean isListed(BatchId batchId, long idHash) {
    Location location = locations.get(batchId);
    if (location == null) {
      return false;
    }
    byte[] payload = readRecord(batchId, location);
    BatchSummary batch =
        payload == null ? null : location.segment().summarizeRecord(payload, hasher);
    return batch != null && batch.containsIdHash(idHash);
  }

  @Override
  public void addBatch(VerifiedBatch batch) {
    try {
      byte[] payload = batch.getStatement().encode().toByteArray();
      Location location = segments.appendStatement(payload, maxSegmentBytes);
      indexBatch(BatchSummary.of(BatchOutline.of(batch), hasher), location);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      sizeBytes = segments.computeAllocatedBytes();
    }
  }

  @Override
  public void trimToSize(long maxBytes) {
    maxSegmentBytes = maxBytes / SEGMENTS_PER_LIMIT;
    if (sizeBytes <= maxBytes) {
      return;
    }
    try (Closeable reload = this::loadIndex) {
      boolean hasAged = true;
      while (hasAged && segments.computeAllocatedBytes() > maxBytes) {
        hasAged = segments.ageOldestSegment(maxBytes / 2);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean isTokenConflicted(long tokenFingerprint) {
    return conflictedTokens.contains(tokenFingerprint);
  }

  public int getBatchCount() {
    return locations.size();
  }

  @Override
  public long getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public long computeAddedBytes(VerifiedBatch batch) {
    return ReceiptSegments.roundUpToBlock(
        (long) Records.HEADER_BYTES + batch.getStatement().getSizeBytes());
  }

  @Override
  public void close() throws IOException {
    segments.close();
  }
}
