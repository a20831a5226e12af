package ember.core.buffer;

import com.google.protobuf.ByteString;
import ember.core.chunk.ChunkLayout;
import ember.core.crypto.SignedStatement;
import ember.core.crypto.VerificationException;
import ember.core.meeting.Intake;
import ember.core.meeting.Meeting;
import ember.core.meeting.MeetingStatistics;
import ember.core.meeting.OfferSource;
import ember.core.network.ReportKind;
import ember.core.range.RangeSet;
import ember.core.receipt.BatchId;
import ember.core.receipt.BatchInventory;
import ember.core.receipt.ReceiptLog;
import ember.core.receipt.VerifiedBatch;
import ember.core.receipt.VerifiedReceipt;
import ember.core.report.ReportId;
import ember.core.report.ReportSummary;
import ember.core.request.HeldRequests;
import ember.core.routing.BufferView;
import ember.core.routing.HeldReport;
import ember.core.routing.PhoneRole;
import ember.core.routing.RoutingPolicy;
import ember.core.routing.ServerChunks;
import ember.core.token.TokenTags;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The protocol logic of one phone. Not thread-safe: calls to it and to all its meetings must not
 * overlap, though several meetings may be open at once.
 */
public final class PhoneNode {
  private final NodeEnvironment environment;
  private final HeldRequests requests;
  private final Buffer buffer;
  private final RoutingPolicy policy;
  private final PhoneParts parts;
  private final ReceiptLog receiptLog = new DeletingReceiptLog();
  private ByteString savedPolicyState;

  /** Loads the stored reports, and finishes any deletion that a crash interrupted. */
  public PhoneNode(
      PhoneRole role,
      long bufferBytes,
      RoutingPolicy.Factory policyFactory,
      NodeEnvironment environment) {
    ReportStore store = environment.reportStore();
    this.environment = environment;
    this.requests =
        new HeldRequests(
            environment.requestStore(), environment.requestVerifier(), environment.elapsedMillis());
    this.buffer =
        new Buffer(
            role, bufferBytes, environment.receiptStore(), requests, environment.elapsedMillis());
    store.loadReports(buffer::addEntry);
    this.savedPolicyState = store.loadPolicyState();
    this.policy = policyFactory.createPolicy(buffer, environment.random(), savedPolicyState);
    this.parts = new PhoneParts(buffer, store, policy, environment.priceEstimator());
    applyStoredReceipts();
  }

  private void applyStoredReceipts() {
    Set<BatchId> batchIds = new LinkedHashSet<>();
    for (BufferEntry entry : buffer.getEntries()) {
      BatchId batchId = receiptLog.findBatch(entry.getId());
      if (batchId != null) {
        batchIds.add(batchId);
      }
    }
    for (BatchId batchId : batchIds) {
      SignedStatement statement = receiptLog.readBatch(batchId);
      try {
        if (statement != null) {
          deleteReceiptedReports(environment.receiptVerifier().verifyBatch(statement));
        }
      } catch (VerificationException damaged) {
        // A damaged batch deletes nothing. A peer answers the next offer with a valid copy.
      }
    }
  }

  public BufferView getBuffer() {
    return buffer;
  }

  /** Returns the space that reports and receipts take. */
  public long getUsedBytes() {
    return buffer.getUsedBytes();
  }

  public @Nullable HeldReport findReport(ReportId reportId) {
    return buffer.findEntry(reportId);
  }

  /** Returns the state with which to store a capture, before {@link #addCapture}. */
  public ReportState createCaptureState(ReportKind kind) {
    return new ReportState(
        true, false, 0, policy.computeCaptureState(kind), buffer.getElapsedMillis());
  }

  /** Adds a capture that the report store already holds durably. A full buffer never refuses it. */
  public void addCapture(ReportSummary summary, ReportState state) {
    RangeSet chunks = ChunkLayout.getAllChunks(summary.sizeBytes());
    policy.recordCompletion(buffer.addEntry(new StoredReport(summary, chunks, true, state)));
  }

  /** Starts a meeting with another phone. */
  public Meeting startMeeting() {
    discardIdlePartials();
    MeetingStatistics statistics = new MeetingStatistics();
    return createMeeting(
        new PhoneOfferSource(parts, environment.random()),
        new PhoneIntake(parts, statistics, this::savePolicyState),
        statistics);
  }

  /** Starts a meeting with the server, which the link has authenticated. */
  public Meeting startUpload() {
    discardIdlePartials();
    return createMeeting(
        new UploadOfferSource(parts),
        new UploadIntake(policy.getServerChunks(), this::savePolicyState),
        new MeetingStatistics());
  }

  private Meeting createMeeting(OfferSource source, Intake intake, MeetingStatistics statistics) {
    return new Meeting(
        receiptLog,
        requests,
        source,
        intake,
        environment.manifestVerifier(),
        environment.receiptVerifier(),
        statistics);
  }

  /** Runs before the peer has sent anything, so no offer can cause a discard. */
  private void discardIdlePartials() {
    List<BufferEntry> partials = buffer.getPartials();
    for (int i = partials.size() - 1; i >= 0; i--) {
      BufferEntry entry = partials.get(i);
      long idleMillis = buffer.getElapsedMillis() - entry.progressMillis;
      if (policy.shouldDiscardPartial(buffer.getRole(), idleMillis, entry.isUploaded)
          && !buffer.getFetchedIds().contains(entry.getId())
          && !completesReportAtServer(entry)) {
        parts.store().discardPartial(entry.getId());
        buffer.removeEntry(entry);
      }
    }
  }

  private boolean completesReportAtServer(BufferEntry partial) {
    ServerChunks serverChunks = policy.getServerChunks();
    return !partial.isUploaded && serverChunks != null && serverChunks.isCompletedBy(partial);
  }

  private void savePolicyState() {
    ByteString state = policy.encodeState();
    if (!state.equals(savedPolicyState)) {
      parts.store().savePolicyState(state);
      savedPolicyState = state;
    }
  }

  private void deleteReceiptedReports(VerifiedBatch batch) {
    List<ReportId> heldIds = new ArrayList<>(0);
    if (buffer.getEntries().size() < batch.getReportIds().size() / 4) {
      for (BufferEntry entry : buffer.getEntries()) {
        if (batch.findReceipt(entry.getId()) != null) {
          heldIds.add(entry.getId());
        }
      }
    } else {
      for (ReportId reportId : batch.getReportIds()) {
        if (buffer.findEntry(reportId) != null) {
          heldIds.add(reportId);
        }
      }
    }
    for (ReportId reportId : heldIds) {
      deleteReport(Objects.requireNonNull(batch.findReceipt(reportId)));
    }
  }

  /** The only path by which a report that was ever complete leaves this phone. */
  public void deleteReport(VerifiedReceipt receipt) {
    BufferEntry entry = buffer.findEntry(receipt.getReportId());
    if (entry != null) {
      parts.store().deleteReport(receipt);
      buffer.removeEntry(entry);
      policy.recordReceipt(entry);
    }
  }

  /** The receipt store, with each new batch also applied to the buffer. */
  private final class DeletingReceiptLog implements ReceiptLog {
    @Override
    public BatchInventory getInventory() {
      return environment.receiptStore().getInventory();
    }

    @Override
    public @Nullable SignedStatement readBatch(BatchId id) {
      return environment.receiptStore().readBatch(id);
    }

    @Override
    public @Nullable BatchId findBatch(ReportId reportId) {
      return environment.receiptStore().findBatch(reportId);
    }

    @Override
    public void applyKnownBatch(VerifiedBatch batch) {
      deleteReceiptedReports(batch);
    }

    @Override
    public void addBatch(VerifiedBatch batch) {
      boolean isStored = tryStoreBatch(batch, false);
      deleteReceiptedReports(batch);
      if (!isStored) {
        // Older receipts give way, or every peer would send this batch again.
        tryStoreBatch(batch, true);
      }
      for (ByteString tag : batch.getConflictTags()) {
        buffer.markConflicted(TokenTags.getFingerprint(tag));
      }
    }

    /** A full disk must not end the meeting: a courier could then never finish an upload. */
    private boolean tryStoreBatch(VerifiedBatch batch, boolean dropsOlderBatches) {
      ReceiptStore receiptStore = environment.receiptStore();
      long addedBytes = receiptStore.computeAddedBytes(batch);
      try {
        receiptStore.trimToSize(Math.max(0, buffer.getReceiptReserveBytes() - addedBytes));
        long excessBytes = buffer.computeReceiptExcessBytes(addedBytes);
        if (excessBytes > 0) {
          if (!dropsOlderBatches || excessBytes > receiptStore.getSizeBytes()) {
            return false;
          }
          receiptStore.trimToSize(receiptStore.getSizeBytes() - excessBytes);
        }
        receiptStore.addBatch(batch);
        return true;
      } catch (UncheckedIOException e) {
        // The batch stays out of the inventory, so the next peer sends it again.
        return false;
      }
    }
  }
}
