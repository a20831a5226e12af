package ember.core.buffer;

import ember.core.chunk.ChunkPayload;
import ember.core.chunk.ChunkSource;
import ember.core.crypto.VerificationException;
import ember.core.meeting.OutgoingTransfer;
import ember.core.range.RangeSet;
import ember.core.report.PaidManifest;
import java.io.UncheckedIOException;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one held report for a peer. A read error ends only this transfer. If it ended the meeting,
 * one bad sector would block every report that is offered after it, in every upload.
 */
final class PhoneOutgoingTransfer implements OutgoingTransfer {
  private final PhoneParts parts;
  private final BufferEntry entry;
  private final IntConsumer chunkCountListener;
  private final ChunkSource source;

  /** {@code chunkCountListener} gets the number of chunks of each read. */
  PhoneOutgoingTransfer(PhoneParts parts, BufferEntry entry, IntConsumer chunkCountListener) {
    this.parts = parts;
    this.chunkCountListener = chunkCountListener;
    this.entry = entry;
    this.source = parts.store().openSource(entry.getId());
  }

  @Override
  public @Nullable PaidManifest readManifest() {
    try {
      return entry.isRemoved ? null : parts.store().readManifest(entry.getId());
    } catch (VerificationException | UncheckedIOException damaged) {
      return null;
    }
  }

  @Override
  public @Nullable ChunkPayload readChunks(int firstIndex, int chunkCount) {
    RangeSet chunks = RangeSet.of(firstIndex, firstIndex + chunkCount);
    if (entry.isRemoved || !(entry.isComplete() || isHeld(chunks))) {
      return null;
    }
    try {
      chunkCountListener.accept(chunkCount);
      return source.readChunks(firstIndex, chunkCount);
    } catch (VerificationException damaged) {
      // The report stays, and the chunks are fetched again from the next peer that has them.
      parts.store().forgetChunks(entry.getId(), chunks);
      parts.buffer().setChunks(entry, entry.getChunks().subtract(chunks));
      return null;
    } catch (UncheckedIOException unreadable) {
      return null;
    }
  }

  private boolean isHeld(RangeSet chunks) {
    return chunks.subtract(entry.getChunks()).isEmpty();
  }

  @Override
  public void close() {
    source.close();
  }
}
