package ember.core.meeting;

import com.google.protobuf.ByteString;
import ember.core.chunk.ChunkLayout;
import ember.core.chunk.ChunkPayload;
import ember.core.chunk.ProvenChunk;
import ember.core.crypto.SignedStatement;
import ember.core.crypto.VerificationException;
import ember.core.meeting.TestMesh.Report;
import ember.core.network.ReportKind;
import ember.core.range.RangeSet;
import ember.core.receipt.BatchId;
import ember.core.receipt.BatchInventory;
import ember.core.receipt.ReceiptLog;
import ember.core.receipt.VerifiedBatch;
import ember.core.reconciliation.ReportIdSet;
import ember.core.report.PaidManifest;
import ember.core.report.ReportId;
import ember.core.report.VerifiedManifest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/** A node in memory that offers its reports in insertion order and takes everything it lacks. */
final class TestPeer implements ReceiptLog, ReportIdSet {
  /** Every chunk consists of zeros; any other first byte counts as corrupt. */
  static final ByteString CHUNK_DATA = ByteString.copyFrom(new byte[ChunkLayout.CHUNK_BYTES]);

  record Copy(Report report, RangeSet chunks) {
    boolean isComplete() {
      return chunks.equals(ChunkLayout.getAllChunks(report.sizeBytes()));
    }
  }

  final Map<ReportId, Copy> copies = new LinkedHashMap<>();
  final Map<BatchId, VerifiedBatch> batches = new LinkedHashMap<>();
  final Set<ReportId> refusedIds = new HashSet<>();
  final List<ReportId> handedOverIds = new ArrayList<>();
  BatchInventory inventory = BatchInventory.EMPTY;

  /** Transfers, sources and intakes that have been opened and not yet closed. */
  int openCount;

  private final Map<ReportId, BatchId> batchIds = new HashMap<>();
  private final Random random;

  TestPeer(long seed) {
    random = new Random(seed);
  }

  TestPeer addReports(Collection<Report> reports) {
    reports.forEach(report -> addChunks(report, ChunkLayout.getAllChunks(report.sizeBytes())));
    return this;
  }

  void addChunks(Report report, RangeSet chunks) {
    copies.put(report.id(), new Copy(report, getChunks(report.id()).union(chunks)));
  }

  RangeSet getChunks(ReportId reportId) {
    Copy copy = copies.get(reportId);
    return copy == null ? RangeSet.EMPTY : copy.chunks();
  }

  Meeting startMeeting() {
    openCount += 2;
    return new Meeting(
        this,
        new TestSource(),
        new TestIntake(),
        TestMesh.MANIFEST_VERIFIER,
        TestMesh.RECEIPT_VERIFIER,
        new MeetingStatistics());
  }

  @Override
  public BatchInventory getInventory() {
    return inventory;
  }

  @Override
  public SignedStatement readBatch(BatchId id) {
    return batches.containsKey(id) ? batches.get(id).getStatement() : null;
  }

  @Override
  public BatchId findBatch(ReportId reportId) {
    return batchIds.get(reportId);
  }

  @Override
  public void addBatch(VerifiedBatch batch) {
    batches.put(batch.getId(), batch);
    inventory = inventory.addBatch(batch.getId());
    batch.getReportIds().forEach(reportId -> batchIds.put(reportId, batch.getId()));
    applyKnownBatch(batch);
  }

  @Override
  public void applyKnownBatch(VerifiedBatch batch) {
    batch.getReportIds().forEach(copies::remove);
  }

  @Override
  public int estimateSize() {
    return copies.size();
  }

  @Override
  public boolean contains(ReportId reportId) {
    return copies.containsKey(reportId) && copies.get(reportId).isComplete();
  }

  @Override
  public List<ReportId> listIds() {
    return copies.keySet().stream().filter(this::contains).toList();
  }

  @Override
  public long generateKey() {
    return random.nextLong();
  }

  private final class TestSource implements OfferSource {
    private final Iterator<Copy> offered = new ArrayList<>(copies.values()).iterator();

    @Override
    public Offer pollOffer() {
      if (!offered.hasNext()) {
        return null;
      }
      Copy copy = offered.next();
      Report report = copy.report();
      return new Offer(report.id(), report.sizeBytes(), ReportKind.NORMAL, 0, copy.chunks());
    }

    @Override
    public OutgoingTransfer openTransfer(ReportId reportId) {
      return copies.containsKey(reportId) ? new TestUpload(copies.get(reportId).report()) : null;
    }

    @Override
    public ReportIdSet getHeldIds() {
      return TestPeer.this;
    }

    @Override
    public void recordHandover(ReportId reportId) {
      handedOverIds.add(reportId);
    }

    @Override
    public void close(boolean isPeerDone) {
      openCount--;
    }
  }

  private final class TestUpload implements OutgoingTransfer {
    private final Report report;

    TestUpload(Report report) {
      this.report = report;
      openCount++;
    }

    @Override
    public PaidManifest readManifest() {
      return report.paidManifest();
    }

    @Override
    public ChunkPayload readChunks(int firstIndex, int chunkCount) {
      int sizeBytes = (int) ChunkLayout.countBytes(report.sizeBytes(), firstIndex, chunkCount);
      return copies.containsKey(report.id())
          ? new ProvenChunk(ByteString.EMPTY, CHUNK_DATA.substring(0, sizeBytes))
          : null;
    }

    @Override
    public void close() {
      openCount--;
    }
  }

  private final class TestIntake implements Intake {
    private final Deque<TestDownload> candidates = new ArrayDeque<>();

    @Override
    public void addOffer(int offerIndex, Offer offer) {
      RangeSet missing = offer.chunks().subtract(getChunks(offer.reportId()));
      if (!missing.isEmpty()) {
        candidates.add(new TestDownload(offerIndex, offer, missing));
      }
    }

    @Override
    public IncomingTransfer startTransfer() {
      openCount += candidates.isEmpty() ? 0 : 1;
      return candidates.poll();
    }

    @Override
    public boolean needsMoreOffers() {
      return candidates.isEmpty();
    }

    @Override
    public long getWindowBytes() {
      return 2_000_000;
    }

    @Override
    public void close() {
      openCount--;
    }
  }

  private final class TestDownload extends IncomingTransfer {
    private Report report;

    TestDownload(int offerIndex, Offer offer, RangeSet chunks) {
      super(offerIndex, offer, chunks, !copies.containsKey(offer.reportId()));
      Copy partial = copies.get(offer.reportId());
      this.report = partial == null ? null : partial.report();
    }

    @Override
    public RefusalReason admitManifest(VerifiedManifest manifest) {
      report =
          new Report(getOffer().reportId(), getOffer().sizeBytes(), manifest.getPaidManifest());
      return refusedIds.contains(report.id()) ? RefusalReason.TOKEN_IN_USE : null;
    }

    @Override
    public boolean writeChunks(int firstIndex, int chunkCount, ChunkPayload payload)
        throws VerificationException {
      if (!CHUNK_DATA.startsWith(((ProvenChunk) payload).data())) {
        throw new VerificationException("chunk " + firstIndex + " is not zero");
      }
      if (batchIds.containsKey(report.id())) {
        return false;
      }
      addChunks(report, RangeSet.of(firstIndex, firstIndex + chunkCount));
      return true;
    }

    @Override
    public boolean close() {
      openCount--;
      return contains(getOffer().reportId());
    }
  }
}
