package ember.simulator.attack;

import ember.core.chunk.ChunkPayload;
import ember.core.crypto.VerificationException;
import ember.core.meeting.IncomingTransfer;
import ember.core.meeting.Offer;
import ember.core.meeting.RefusalReason;
import ember.core.range.RangeSet;
import ember.core.report.VerifiedManifest;
import org.jspecify.annotations.Nullable;

/** A fetch that keeps nothing and then claims to have stored the report. */
class HostileTransfer extends IncomingTransfer {

  HostileTransfer(int offerIndex, Offer offer, RangeSet chunks, boolean needsManifest) {
    super(offerIndex, offer, chunks, needsManifest);
  }

  @Override
  public @Nullable RefusalReason admitManifest(VerifiedManifest manifest) {
    return null;
  }

  @Override
  public boolean writeChunks(int firstIndex, int chunkCount, ChunkPayload payload)
      throws VerificationException {
    return true;
  }

  @Override
  public boolean close() {
    return true;
  }
}
