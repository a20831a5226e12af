package ember.core.ingest;

import ember.core.chunk.ChunkPayload;
import ember.core.crypto.VerificationException;
import ember.core.range.RangeSet;
import ember.core.receipt.VerifiedBatch;
import ember.core.report.ReportId;
import ember.core.report.VerifiedManifest;
import java.util.List;

/**
 * The server's durable storage. Thread-safe; {@link Ingest} holds no shared lock during a call.
 * Each write is durable when it returns and may be repeated. Failures are thrown as {@link
 * java.io.UncheckedIOException}.
 */
public interface IngestStore {
  /** Scratch space for the chunks of one transfer. Calls do not overlap. */
  interface Upload {
    /** Verifies chunks, which arrive in ascending order, against the manifest's Merkle root. */
    void writeChunks(int firstIndex, int chunkCount, ChunkPayload payload)
        throws VerificationException;

    /** Stores the report, all of whose chunks were written, under its ID. */
    void saveReport();

    /** Adds {@code chunks}, a subset of the written ones, to the report's stored partial. */
    void savePartial(RangeSet chunks);

    /** Releases the scratch space. Never throws. */
    void close();
  }

  /** The result of {@link #assembleReport}. */
  enum AssemblyOutcome {
    STORED,
    /** Another server has deleted the partial, or a stale read has missed a part of it. */
    CHUNKS_MISSING,
    /** The chunks were unreadable or did not match the Merkle root, and have been deleted. */
    DAMAGED
  }

  Upload openUpload(VerifiedManifest manifest);

  /** Stores the report from the chunks of its partial. */
  AssemblyOutcome assembleReport(VerifiedManifest manifest);

  /** Deletes the partial of a receipted report. Never throws. */
  void deletePartial(ReportId reportId);

  /** Stores a batch, all of whose reports are stored, with the manifest of each. */
  void writeBatch(BatchRecord record, List<VerifiedManifest> manifests);

  /**
   * Handles a validly signed batch that a phone holds and this server does not: either another
   * server has just written it, or the store was restored from a backup.
   */
  void handleUnknownBatch(VerifiedBatch batch);
}
