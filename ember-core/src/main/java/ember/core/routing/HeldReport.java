package ember.core.routing;

import ember.core.range.RangeSet;
import ember.core.report.ReportSummary;

/** A complete or partial report in this phone's buffer, as a routing policy sees it. */
public interface HeldReport {
  ReportSummary getSummary();

  RangeSet getChunks();

  boolean isComplete();

  /**
   * Returns whether it was ever complete, even if damage has since removed chunks. From then on
   * only a receipt deletes it.
   */
  default boolean isAccepted() {
    return isComplete();
  }

  /** Returns whether this phone captured it. No field that a peer sees may reveal this. */
  boolean isOwn();

  /** Returns whether the server saw one of its tokens spent twice. */
  boolean isConflicted();

  /** Returns how many peers claimed to have stored it from this phone. */
  int getHandoverCount();

  /** Returns the elapsed time at which it became complete, or last made real progress. */
  long getProgressMillis();

  /** Returns the value that the policy last computed for it. */
  int getRoutingState();

  /** Returns whether it has left the buffer. */
  default boolean isDeleted() {
    return false;
  }
}
