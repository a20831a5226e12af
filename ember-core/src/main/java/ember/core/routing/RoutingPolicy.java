package ember.core.routing;

import com.google.protobuf.ByteString;
import ember.core.meeting.Offer;
import ember.core.network.ReportKind;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which reports one phone offers to other phones and which it takes. A policy cannot delete
 * a report, overfill the buffer, or withhold a report from the server.
 */
public interface RoutingPolicy {
  /** Creates the policy of one phone, at each start and after its reports are loaded. */
  interface Factory {
    /** {@code savedState} is the last result of {@link #encodeState}, or empty. */
    RoutingPolicy createPolicy(BufferView buffer, Random random, ByteString savedState);
  }

  /**
   * Returns the reports to offer, best first. The buffer may change while the iterator is in use;
   * reports that were deleted meanwhile are skipped by the caller.
   */
  Iterator<HeldReport> rankOffers();

  /**
   * Returns the candidate to fetch next, or null for none now. A candidate that does not fit in the
   * buffer is refused.
   */
  @Nullable Candidate selectCandidate(List<Candidate> candidates, MeetingView meeting);

  /** Starts the choice among one peer's offers. By default it calls {@link #selectCandidate}. */
  default FetchPlan createPlan(MeetingView meeting) {
    return new SelectionPlan(this, meeting, 0);
  }

  /** Returns whether to ask for more offers, when {@code candidates} are still unselected. */
  boolean needsMoreOffers(List<Candidate> candidates, MeetingView meeting);

  /** Returns the {@link Offer#hint} to send with a report. */
  default int computeHint(HeldReport report) {
    return 0;
  }

  /** Returns the routing state of a capture. */
  default int computeCaptureState(ReportKind kind) {
    return computeInitialState(null);
  }

  /** Returns the routing state of a new report; {@code offer} is null for a capture. */
  default int computeInitialState(@Nullable Offer offer) {
    return 0;
  }

  /** Returns whether to believe a peer's claim that it stored {@code report}. */
  default boolean acceptHandoverClaim(HeldReport report, HandoverClaim claim) {
    return true;
  }

  /** Returns a report's routing state after a peer claimed to have stored it. */
  default int computeStateAfterHandover(HeldReport report) {
    return report.getRoutingState();
  }

  /** Returns whether to take a full report whose manifest shows a token that the server tagged. */
  default boolean tryAdmitConflicted() {
    return true;
  }

  /** Reports that verified ciphertext was stored. */
  default void recordIntake(HeldReport report, long sizeBytes) {}

  /** Reports that a report was captured or became complete. */
  default void recordCompletion(HeldReport report) {}

  /** Reports that a receipt deleted a report. */
  default void recordReceipt(HeldReport report) {}

  /** Returns whether to stop the transfer that is arriving in {@code meeting}. */
  default boolean shouldCancelTransfer(MeetingView meeting) {
    return false;
  }

  /** Returns whether to send no chunks while this phone receives a shorter transfer. */
  default boolean serializesTransfers() {
    return false;
  }

  /** Reports the end of a meeting with another phone. */
  default void recordMeetingEnd(MeetingView meeting) {}

  /**
   * Returns whether to discard a partial that has made no real progress for {@code idleMillis}.
   *
   * @param isUploaded whether the server has been offered every held chunk
   */
  default boolean shouldDiscardPartial(PhoneRole role, long idleMillis, boolean isUploaded) {
    return idleMillis > TimeUnit.DAYS.toMillis(2) && (role == PhoneRole.RELAY || isUploaded);
  }

  /** Returns where to note the chunks that the server holds, or null if they are of no use. */
  default @Nullable ServerChunks getServerChunks() {
    return null;
  }

  /** Returns the state to keep across a restart. It is saved after each meeting that changes it. */
  default ByteString encodeState() {
    return ByteString.EMPTY;
  }
}
