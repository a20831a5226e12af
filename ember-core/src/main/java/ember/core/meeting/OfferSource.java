package ember.core.meeting;

import ember.core.reconciliation.ReportIdSet;
import ember.core.report.ReportId;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The reports that a node offers in one meeting. */
public interface OfferSource {
  /** The source of a node that offers nothing, such as the server. */
  OfferSource NONE =
      new OfferSource() {
        @Override
        public @Nullable Offer pollOffer() {
          return null;
        }

        @Override
        public @Nullable OutgoingTransfer openTransfer(ReportId reportId) {
          return null;
        }
      };

  /** Returns the best offer not yet returned, or null after the last. */
  @Nullable Offer pollOffer();

  /** As {@link #pollOffer()}, but skips each complete report that {@code isHeldByPeer} accepts. */
  default @Nullable Offer pollUnheldOffer(Predicate<ReportId> isHeldByPeer) {
    Offer offer = pollOffer();
    while (offer != null && offer.isComplete() && isHeldByPeer.test(offer.reportId())) {
      offer = pollOffer();
    }
    return offer;
  }

  /** Opens an offered report, or returns null if it is no longer held. */
  @Nullable OutgoingTransfer openTransfer(ReportId reportId);

  /** Returns the complete reports of this node, which the peer then need not offer. */
  default ReportIdSet getHeldIds() {
    return ReportIdSet.EMPTY;
  }

  /** Reports the peer's claim that it stored a report whose fetch was served to the end. */
  default void recordHandover(ReportId reportId) {}

  /**
   * Ends the meeting.
   *
   * @param isPeerDone whether the peer saw every offer and said that it needs nothing more
   */
  default void close(boolean isPeerDone) {}
}
