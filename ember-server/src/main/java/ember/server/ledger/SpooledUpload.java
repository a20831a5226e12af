package ember.server.ledger;

import ember.core.chunk.ChunkLayout;
import ember.core.chunk.ChunkPayload;
import ember.core.chunk.ChunkVerifier;
import ember.core.chunk.NodeWriter;
import ember.core.chunk.ProvenChunk;
import ember.core.crypto.LabelledHasher;
import ember.core.crypto.VerificationException;
import ember.core.ingest.IngestStore;
import ember.core.range.RangeSet;
import ember.core.report.VerifiedManifest;
import ember.server.store.ObjectStore;
import ember.server.store.Spool;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies one transfer's chunks and writes each at its offset in a scratch file. */
final class SpooledUpload implements IngestStore.Upload {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpooledUpload.class);

  private final VerifiedManifest manifest;
  private final ChunkVerifier verifier;
  private final Spool.ScratchFile scratch;
  private final ObjectStore store;
  private final Partials partials;

  SpooledUpload(
      VerifiedManifest manifest,
      LabelledHasher hasher,
      Spool.ScratchFile scratch,
      ObjectStore store,
      Partials partials) {
    this.manifest = manifest;
    this.verifier =
        new ChunkVerifier(
            hasher,
            manifest.getSummary().sizeBytes(),
            manifest.getMerkleRoot(),
            NodeWriter.DISCARD);
    this.scratch = scratch;
    this.store = store;
    this.partials = partials;
  }

  @Override
  public void writeChunks(int firstIndex, int chunkCount, ChunkPayload payload)
      throws VerificationException {
    ProvenChunk chunk = (ProvenChunk) payload;
    verifier.verifyChunk(firstIndex, chunk);
    try {
      long offsetBytes = (long) firstIndex * ChunkLayout.CHUNK_BYTES;
      scratch.getFile().write(offsetBytes, chunk.data().asReadOnlyByteBuffer());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void saveReport() {
    try {
      store.putFile(Ledger.getReportKey(manifest.getSummary().id()), scratch.getPath());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void savePartial(RangeSet chunks) {
    try {
      partials.saveChunks(manifest, scratch.getFile(), chunks);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try {
      scratch.close();
    } catch (IOException e) {
      LOGGER.warn("cannot delete {}: {}", scratch.getPath(), e.getMessage());
    }
  }
}
