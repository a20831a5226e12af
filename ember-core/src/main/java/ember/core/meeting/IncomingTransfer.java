package ember.core.meeting;

import ember.core.chunk.ChunkPayload;
import ember.core.crypto.VerificationException;
import ember.core.range.RangeSet;
import ember.core.report.VerifiedManifest;
import org.jspecify.annotations.Nullable;

/** One report being received. Several are open at once, but only the oldest receives data. */
public abstract class IncomingTransfer {
  private final int offerIndex;
  private final Offer offer;
  private final RangeSet chunks;
  private final boolean needsManifest;

  /** {@code chunks} are those to fetch: a non-empty subset of the offered ones. */
  protected IncomingTransfer(int offerIndex, Offer offer, RangeSet chunks, boolean needsManifest) {
    this.offerIndex = offerIndex;
    this.offer = offer;
    this.chunks = chunks;
    this.needsManifest = needsManifest;
  }

  public final int getOfferIndex() {
    return offerIndex;
  }

  public final Offer getOffer() {
    return offer;
  }

  public final RangeSet getChunks() {
    return chunks;
  }

  public final boolean needsManifest() {
    return needsManifest;
  }

  /**
   * Admits a manifest that matches the offer's ID, size and kind.
   *
   * @return null to continue, or the reason to cancel the transfer
   */
  public abstract @Nullable RefusalReason admitManifest(VerifiedManifest manifest);

  /**
   * Verifies and stores the next fetched chunks.
   *
   * @return false to cancel the transfer, because the report is no longer needed
   */
  public abstract boolean writeChunks(int firstIndex, int chunkCount, ChunkPayload payload)
      throws VerificationException;

  /**
   * Ends the transfer. Called once, whether or not every chunk arrived.
   *
   * @return whether this transfer made the report complete
   */
  public abstract boolean close();
}
