package ember.server.ledger;

import ember.core.ingest.BatchRecord;
import ember.core.network.NetworkProfile;
import ember.core.receipt.BatchId;
import ember.core.receipt.VerifiedBatch;
import ember.core.report.PaidManifest;
import ember.core.report.ReportId;
import ember.server.store.DamagedObjectException;
import ember.server.store.ObjectStore;
import ember.server.store.StoreDirectories;
import ember.server.store.StoreProto;
import ember.server.store.StoredMessages;
import ember.server.task.ParallelIo;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * The saved reports and receipt batches in a store. It caches nothing and needs no secret key, and
 * it may be read while servers write. A report is saved if a batch here lists it; two batches may
 * list the same report. Thread-safe.
 */
public final class Ledger {
  private static final Pattern STREAM_NAME = Pattern.compile("[0-9a-f]{16}");
  private static final Pattern BATCH_NAME = Pattern.compile("[01][0-9]{9}\\.batch");
  private static final int REPORT_NAME_LENGTH = 2 * ReportId.SIZE_BYTES + ".age".length();

  private final ObjectStore store;
  private final BatchCodec codec;
  private final ParallelIo parallelIo;

  public Ledger(ObjectStore store, NetworkProfile profile, ParallelIo parallelIo) {
    this.store = store;
    this.codec = new BatchCodec(profile);
    this.parallelIo = parallelIo;
  }

  /** Returns the key of a report's ciphertext, which is a plain age file. */
  public static String getReportKey(ReportId reportId) {
    String hex = reportId.toString();
    return "reports/" + hex.substring(0, 2) + "/" + hex + ".age";
  }

  static String getBatchKey(BatchId id) {
    return StoreDirectories.RECEIPTS + "/" + formatBatchId(id, "/") + ".batch";
  }

  private static String getManifestsKey(BatchId id) {
    return "manifests/" + formatBatchId(id, "/") + ".list";
  }

  private static String formatBatchId(BatchId id, String separator) {
    return String.format(Locale.ROOT, "%016x%s%010d", id.streamId(), separator, id.number());
  }

  List<Long> listStreamIds() throws IOException {
    return store.listNames(StoreDirectories.RECEIPTS).stream()
        .filter(STREAM_NAME.asMatchPredicate())
        .sorted()
        .map(HexFormat::fromHexDigitsToLong)
        .toList();
  }

  /** Lists every batch, by stream and then by number. */
  public List<BatchId> listBatchIds() throws IOException {
    return parallelIo.mapItems(listStreamIds(), this::listStream).stream()
        .flatMap(List::stream)
        .toList();
  }

  private List<BatchId> listStream(long streamId) throws IOException {
    return store
        .listNames(StoreDirectories.RECEIPTS + "/" + HexFormat.of().toHexDigits(streamId))
        .stream()
        .filter(BATCH_NAME.asMatchPredicate())
        .sorted()
        .map(name -> new BatchId(streamId, Integer.parseInt(name, 0, 10, 10)))
        .toList();
  }

  /**
   * Reads a batch and verifies its signature.
   *
   * @throws NoSuchFileException if it is absent
   * @throws DamagedObjectException if it is invalid
   */
  public BatchRecord readRecord(BatchId id) throws IOException {
    String key = getBatchKey(id);
    BatchRecord record =
        codec.decodeRecord(key, StoredMessages.readMessage(store, key, StoreProto.Batch.parser()));
    if (!record.batch().getId().equals(id)) {
      throw new DamagedObjectException(key, "it holds " + record.batch().getId());
    }
    return record;
  }

  boolean lacksValidBatch(BatchId id) throws IOException {
    try {
      readRecord(id);
      return false;
    } catch (NoSuchFileException | DamagedObjectException e) {
      return true;
    }
  }

  /** Returns the unverified manifests of a batch, in the order of its report IDs. */
  public List<PaidManifest> readManifests(BatchId id) throws IOException {
    return StoredMessages.readMessage(store, getManifestsKey(id), StoreProto.ManifestList.parser())
        .getManifestsList()
        .stream()
        .map(BatchCodec::decodeManifest)
        .toList();
  }

  /** Opens the unverified ciphertext. Throws {@link NoSuchFileException} if it is absent. */
  public InputStream openReport(ReportId reportId) throws IOException {
    return store.openObject(getReportKey(reportId));
  }

  /** Lists the stored ciphertexts, some of which may have no receipt yet. */
  public List<ReportId> listReportIds() throws IOException {
    return parallelIo.mapItems(store.listNames("reports"), this::listShard).stream()
        .flatMap(List::stream)
        .toList();
  }

  private List<ReportId> listShard(String shardName) throws IOException {
    List<ReportId> reportIds = new ArrayList<>();
    if (shardName.length() == 2) {
      for (String name : store.listNames("reports/" + shardName)) {
        if (name.length() == REPORT_NAME_LENGTH && name.startsWith(shardName)) {
          reportIds.add(ReportId.fromHex(name.substring(0, 2 * ReportId.SIZE_BYTES)));
        }
      }
    }
    return reportIds;
  }

  /** Returns the batches that phones have shown and this store lacks: evidence of a restore. */
  public List<VerifiedBatch> listAlerts() throws IOException {
    List<VerifiedBatch> batches = new ArrayList<>();
    for (String name : store.listNames("alerts")) {
      String key = "alerts/" + name;
      batches.add(
          codec.decodeBatch(
              key, StoredMessages.readMessage(store, key, StoreProto.Batch.parser())));
    }
    return batches;
  }

  /** The batch goes last, since it is what makes its reports saved. */
  public void writeBatch(BatchRecord record, List<PaidManifest> manifests) throws IOException {
    StoreProto.ManifestList list =
        StoreProto.ManifestList.newBuilder()
            .addAllManifests(manifests.stream().map(BatchCodec::encodeManifest).toList())
            .build();
    String manifestsKey = getManifestsKey(record.batch().getId());
    store.putInOrderAndSync(
        List.of(
            new ObjectStore.Entry(manifestsKey, StoredMessages.encodeMessage(list)),
            createEntry(record)));
  }

  void writeRecord(BatchRecord record) throws IOException {
    store.putInOrderAndSync(List.of(createEntry(record)));
  }

  private static ObjectStore.Entry createEntry(BatchRecord record) {
    return new ObjectStore.Entry(
        getBatchKey(record.batch().getId()),
        StoredMessages.encodeMessage(BatchCodec.encodeRecord(record)));
  }

  void writeAlert(VerifiedBatch batch) throws IOException {
    StoredMessages.putMessage(
        store,
        "alerts/" + formatBatchId(batch.getId(), "-") + ".batch",
        BatchCodec.encodeRecord(new BatchRecord(batch, List.of(), List.of(), 0)));
  }
}
