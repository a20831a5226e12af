package ember.core.routing;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The receiving half of {@link EmberPolicy} for one role. See {@link RoutingPolicy}. */
interface Selector {
  @Nullable Candidate selectCandidate(List<Candidate> candidates, MeetingView meeting);

  boolean needsMoreOffers(List<Candidate> candidates, MeetingView meeting);

  /** See {@link FetchPlan#getMinOfferCount}. */
  default int getMinOfferCount() {
    return 0;
  }

  /** See {@link RoutingPolicy#tryAdmitConflicted}. */
  default boolean tryAdmitConflicted() {
    return true;
  }

  boolean shouldCancelTransfer(MeetingView meeting);

  boolean shouldDiscardPartial(long idleMillis, boolean isUploaded);
}
