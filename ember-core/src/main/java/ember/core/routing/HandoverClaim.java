package ember.core.routing;

/**
 * What a sender measured before a peer claimed to have stored a report.
 *
 * @param sentChunkCount how many of the report's chunks the peer fetched in this meeting
 * @param transferBytes the chunk bytes of all reports that the peer fetched in this meeting
 * @param transferMillis the time from the peer's first fetch to the claim
 */
public record HandoverClaim(int sentChunkCount, long transferBytes, long transferMillis) {}
