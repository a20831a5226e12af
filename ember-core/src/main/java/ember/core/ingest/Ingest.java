package ember.core.ingest;

import com.google.protobuf.ByteString;
import ember.core.meeting.Meeting;
import ember.core.meeting.MeetingStatistics;
import ember.core.meeting.OfferSource;
import ember.core.range.RangeSet;
import ember.core.receipt.BatchSigner;
import ember.core.receipt.ReceiptLog;
import ember.core.receipt.ReceiptVerifier;
import ember.core.report.ManifestVerifier;
import ember.core.report.VerifiedManifest;
import ember.core.request.RequestLog;
import java.util.function.LongSupplier;

/**
 * One run of one server. It takes every paid report, and issues a receipt only once the report and
 * the batch are durable. It keeps nothing that the store lacks, so it may be dropped at any point
 * and rebuilt with {@link #loadRecord} and {@link #addPartial}. Thread-safe.
 */
public final class Ingest {
  private final ManifestVerifier manifestVerifier;
  private final ReceiptVerifier receiptVerifier;
  private final CourierRegistry couriers;
  private final ReceiptIndex receipts;
  private final Assemblies assemblies;
  private final BatchWriter batchWriter;
  private final ReportSaver saver;
  private final LongSupplier unixMillis;

  // Separate, so that no number of other phones delays a courier's fetches.
  private final FetchScheduler courierFetches;
  private final FetchScheduler phoneFetches;

  /**
   * Starts with an empty index.
   *
   * @param streamId drawn at random for this run, so that no batch number is ever used twice
   */
  public Ingest(
      IngestStore store,
      CourierRegistry couriers,
      ManifestVerifier manifestVerifier,
      ReceiptVerifier receiptVerifier,
      BatchSigner signer,
      long streamId,
      IngestEnvironment environment) {
    this.manifestVerifier = manifestVerifier;
    this.receiptVerifier = receiptVerifier;
    this.couriers = couriers;
    unixMillis = environment.unixMillis();
    receipts = new ReceiptIndex(store);
    assemblies =
        new Assemblies(
            receipts,
            new ConflictLimiter(couriers, environment.elapsedMillis()),
            new BatchSchedule(environment.elapsedMillis()));
    batchWriter = new BatchWriter(assemblies, store, signer, environment, streamId);
    saver = new ReportSaver(assemblies, store, batchWriter, environment.reportExecutor());
    courierFetches = new FetchScheduler(environment.fetchSlotCount(), environment.elapsedMillis());
    phoneFetches = new FetchScheduler(environment.fetchSlotCount(), environment.elapsedMillis());
  }

  /**
   * Indexes a batch of an earlier run, and applies what remains of its conflict charges. The caller
   * has checked that its reports are stored.
   */
  public void loadRecord(BatchRecord record) {
    assemblies.addStoredCharges(
        record.charges(), unixMillis.getAsLong() - record.batch().getServerTimeMillis());
    batchWriter.publishRecord(record, false);
  }

  /** Indexes a batch that another server has just stored, and applies its conflict charges. */
  public void addForeignRecord(BatchRecord record) {
    batchWriter.publishRecord(record, true);
  }

  /**
   * Indexes stored chunks of a partial, and saves the report if they complete it.
   *
   * @return false if the report has a receipt, so that the partial is redundant
   */
  public boolean addPartial(VerifiedManifest manifest, RangeSet chunks) {
    Assembly assembly = assemblies.addPartialChunks(manifest, chunks);
    if (assembly != null) {
      saver.assembleIfComplete(assembly, null);
    }
    return assembly != null;
  }

  /**
   * Opens the server's side of a meeting.
   *
   * @param linkKey the static key that the phone proved it holds
   * @param wakeUpAction makes the link poll the meeting again; it is called from any thread, also
   *     during a call to any meeting, and must not block
   */
  public Meeting openMeeting(ByteString linkKey, Runnable wakeUpAction) {
    return openMeeting(linkKey, RequestLog.NONE, wakeUpAction);
  }

  /**
   * Opens a meeting that also exchanges the list of {@code requests}, which must be thread-safe.
   */
  public Meeting openMeeting(ByteString linkKey, RequestLog requests, Runnable wakeUpAction) {
    MeetingStatistics statistics = new MeetingStatistics();
    boolean isCourier = couriers.getCourierBufferBytes(linkKey) > 0;
    FetchScheduler fetches = isCourier ? courierFetches : phoneFetches;
    Visit visit =
        new Visit(linkKey, assemblies, saver, batchWriter, fetches, statistics, wakeUpAction);
    OfferSource offers =
        isCourier ? new PartialOffers(assemblies.listPartials()) : OfferSource.NONE;
    return new Meeting(
        receipts, requests, offers, visit, manifestVerifier, receiptVerifier, statistics);
  }

  /** Starts a batch that time has made due, or retries a failed one. Call it every 100 ms. */
  public void checkBatchTimer() {
    batchWriter.scheduleDueBatches();
  }

  /** Starts the fetches that wait behind slow links. Call it every 100 ms. */
  public void checkFetchTimer() {
    courierFetches.grantSlots();
    phoneFetches.grantSlots();
  }

  /** Receipts every stored report before it returns. */
  public void flushReceipts() {
    assemblies.requestFlush();
    batchWriter.writeDueBatches();
  }

  public ReceiptLog getReceiptLog() {
    return receipts;
  }

  public int countSavedReports() {
    return receipts.countReports();
  }
}
