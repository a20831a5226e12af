package ember.core.meeting;

import ember.core.receipt.BatchId;
import ember.core.receipt.ReceiptLog;
import ember.core.receipt.ReceiptVerifier;
import ember.core.report.ManifestVerifier;
import ember.core.request.RequestLog;
import org.jspecify.annotations.Nullable;

/**
 * An honest node's side of a meeting. The protocol is symmetric: each side sends receipts, offers
 * its reports, and fetches those of the peer that its {@link Intake} selects.
 */
public final class Meeting implements Endpoint {
  /** Receipts go first up to this size; beyond it they share the link equally with chunks. */
  private static final long RECEIPT_BURST_BYTES = 16 * 1024;

  private final ReceiptExchange receipts;
  private final InventoryComparison inventories;
  private final RequestExchange requests;
  private final OfferReconciliation reconciliation;
  private final ReportSender sender;
  private final ReportReceiver receiver;
  private final Intake intake;
  private final MeetingStatistics statistics;
  private boolean isHelloSent;
  private boolean isDoneSent;
  private boolean isDoneReceived;

  /** Creates the meeting of a node that takes no part in spreading requests. */
  public Meeting(
      ReceiptLog receiptLog,
      OfferSource offerSource,
      Intake intake,
      ManifestVerifier manifestVerifier,
      ReceiptVerifier receiptVerifier,
      MeetingStatistics statistics) {
    this(
        receiptLog,
        RequestLog.NONE,
        offerSource,
        intake,
        manifestVerifier,
        receiptVerifier,
        statistics);
  }

  public Meeting(
      ReceiptLog receiptLog,
      RequestLog requestLog,
      OfferSource offerSource,
      Intake intake,
      ManifestVerifier manifestVerifier,
      ReceiptVerifier receiptVerifier,
      MeetingStatistics statistics) {
    this.receipts = new ReceiptExchange(receiptLog, receiptVerifier, statistics);
    this.inventories = receipts.getComparison();
    this.requests = new RequestExchange(requestLog);
    this.reconciliation = new OfferReconciliation(offerSource.getHeldIds());
    this.sender = new ReportSender(offerSource, reconciliation, statistics);
    this.receiver =
        new ReportReceiver(intake, receipts, reconciliation, manifestVerifier, statistics);
    this.intake = intake;
    this.statistics = statistics;
  }

  public MeetingStatistics getStatistics() {
    return statistics;
  }

  @Override
  public void receiveMessage(Message message) throws ProtocolViolationException {
    if (message instanceof Message.Hello hello) {
      inventories.receiveHello(hello);
      requests.receiveHello(hello);
    } else if (!inventories.isHelloReceived()) {
      throw new ProtocolViolationException("the first message is not Hello");
    } else if (message instanceof Message.Chunks chunks) {
      receiver.receiveChunks(chunks);
    } else if (message instanceof Message.Manifest manifest) {
      receiver.receiveManifest(manifest);
    } else if (message instanceof Message.Offers offers) {
      receiver.receiveOffers(offers);
    } else if (message instanceof Message.Unavailable unavailable) {
      receiver.receiveUnavailable(unavailable);
    } else if (message instanceof Message.Reconciling step) {
      reconciliation.receiveMessage(step);
    } else if (isDoneReceived) {
      throw new ProtocolViolationException("the peer sent a request or a receipt after Done");
    } else {
      receiveBeforeDone(message);
    }
  }

  private void receiveBeforeDone(Message message) throws ProtocolViolationException {
    if (message instanceof Message.Batch batch) {
      receipts.receiveBatch(batch);
      receiver.invalidatePlan();
    } else if (message instanceof Message.Requests list) {
      requests.receiveList(list);
      receiver.invalidatePlan();
    } else if (message instanceof Message.Inventory inventory) {
      inventories.receiveInventory(inventory);
    } else if (message instanceof Message.ReceiptsEnd) {
      receipts.receiveEnd();
    } else if (message instanceof Message.Fetch fetch) {
      sender.receiveFetch(fetch);
    } else if (message instanceof Message.MoreOffers moreOffers) {
      sender.receiveMoreOffers(moreOffers);
    } else if (message instanceof Message.Cancel cancel) {
      sender.receiveCancel(cancel);
    } else if (message instanceof Message.Stored stored) {
      sender.receiveStored(stored);
    } else {
      isDoneReceived = true;
    }
  }

  @Override
  public @Nullable Message pollMessage(int maxChunkCount) {
    if (!isHelloSent) {
      isHelloSent = true;
      return inventories.createHello(requests.getAdvertisedNumber());
    }
    Message message = pollControl();
    boolean isReceiptTurn =
        receipts.getSentBytes() <= RECEIPT_BURST_BYTES + statistics.sentChunkBytes;
    if (message == null && (isReceiptTurn || !sender.hasData())) {
      message = receipts.pollBatch();
    }
    if (message == null) {
      message = pollDone();
    }
    return message != null || isSendingDeferred() ? message : sender.pollData(maxChunkCount);
  }

  /**
   * Two transfers that share a slow link are often both cut, so the shorter gets all of it. Both
   * sides compare the same two numbers, so they never both wait.
   */
  private boolean isSendingDeferred() {
    return receiver.getOldestFetchChunkCount() < sender.getOldestFetchChunkCount()
        && intake.serializesTransfers();
  }

  /** Returns one of the short messages that let the peer start its own work. */
  private @Nullable Message pollControl() {
    Message message = sender.pollControl();
    if (message == null) {
      message = requests.pollList();
    }
    if (message == null && !isDoneSent) {
      message = receiver.pollRequest();
      BatchId signedBatch;
      while ((signedBatch = intake.pollSignedBatch(message == null && receiver.isIdle())) != null) {
        receipts.enqueueAnswer(signedBatch);
      }
    }
    if (message == null) {
      message = inventories.pollInventory();
    }
    return message != null ? message : reconciliation.pollMessage();
  }

  private @Nullable Message pollDone() {
    // The peer's receipts may free room, so the decision to fetch nothing more waits for them.
    if (isDoneSent || !receipts.isComplete() || !receiver.isIdle() || intake.hasPendingReceipts()) {
      return null;
    }
    isDoneSent = true;
    return new Message.Done();
  }

  @Override
  public boolean isFinished() {
    return isDoneSent && isDoneReceived;
  }

  @Override
  public void close() {
    try {
      receiver.close();
    } finally {
      sender.close(isDoneReceived);
    }
  }
}
