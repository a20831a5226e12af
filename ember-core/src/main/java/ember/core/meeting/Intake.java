package ember.core.meeting;

import ember.core.receipt.BatchId;
import org.jspecify.annotations.Nullable;

/** Decides what a node takes in one meeting, and stores it. */
public interface Intake {
  /** The intake of a node that fetches nothing. */
  Intake NONE =
      new Intake() {
        @Override
        public void addOffer(int offerIndex, Offer offer) {}

        @Override
        public @Nullable IncomingTransfer startTransfer() {
          return null;
        }

        @Override
        public boolean needsMoreOffers() {
          return false;
        }

        @Override
        public long getWindowBytes() {
          return 0;
        }

        @Override
        public void close() {}
      };

  /** Considers a well-formed offer of a report for which this node holds no receipt. */
  void addOffer(int offerIndex, Offer offer);

  /** Follows the last offer of a page. */
  default void endPage(boolean hasMore) {}

  /**
   * Selects the next offer to fetch, at most once each, or returns null if there is none now. Once
   * this returns null with no transfer open and no page to come, the node fetches nothing more,
   * unless {@link #isTransferDeferred}.
   */
  @Nullable IncomingTransfer startTransfer();

  /** Returns whether {@link #startTransfer} waits for capacity, so that each poll must retry it. */
  default boolean isTransferDeferred() {
    return false;
  }

  /** Returns whether to ask for another page. It must be false while many offers are queued. */
  boolean needsMoreOffers();

  /** Returns how many fetched bytes may be outstanding before the next transfer waits. */
  long getWindowBytes();

  /** Returns whether to send no chunks while this node receives a shorter transfer. */
  default boolean serializesTransfers() {
    return false;
  }

  /**
   * Returns a batch that this node signed for reports of this meeting, or null. Only a server does.
   *
   * @param isIdle whether this meeting will complete no more reports, so that waiting gains nothing
   */
  default @Nullable BatchId pollSignedBatch(boolean isIdle) {
    return null;
  }

  /** Returns whether {@link #pollSignedBatch} will yet return a batch; the meeting waits for it. */
  default boolean hasPendingReceipts() {
    return false;
  }

  /** Ends the meeting, after every transfer has been closed. */
  void close();
}
