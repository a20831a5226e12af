package ember.simulator.attack;

import ember.core.buffer.ReceiptStore;
import ember.core.chunk.ChunkLayout;
import ember.core.chunk.ChunkSource;
import ember.core.meeting.Offer;
import ember.core.network.ReportKind;
import ember.core.report.PaidManifest;
import ember.core.report.ReportId;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Something that a hostile phone offers. The manifest and the chunks need not match the ID.
 *
 * @param maxChunkCount how many chunks of a fetch are sent before the transfer is abandoned
 */
record HostileReport(
    ReportId id,
    long sizeBytes,
    ReportKind kind,
    Supplier<@Nullable PaidManifest> manifest,
    Supplier<ChunkSource> chunks,
    int maxChunkCount) {
  static final int ALL_CHUNKS = Integer.MAX_VALUE;

  /** Returns an offer of the chunks that hold the first {@code prefixBytes}. */
  Offer createOffer(int hint, long prefixBytes) {
    return new Offer(id, sizeBytes, kind, hint, ChunkLayout.getAllChunks(prefixBytes));
  }

  boolean isDelivered(ReceiptStore receipts) {
    return receipts.findBatch(id) != null;
  }

  HostileReport withManifest(PaidManifest replacement) {
    return new HostileReport(id, sizeBytes, kind, () -> replacement, chunks, maxChunkCount);
  }

  HostileReport withChunks(Supplier<ChunkSource> replacement) {
    return new HostileReport(id, sizeBytes, kind, manifest, replacement, maxChunkCount);
  }

  HostileReport withMaxChunkCount(int count) {
    return new HostileReport(id, sizeBytes, kind, manifest, chunks, count);
  }
}
