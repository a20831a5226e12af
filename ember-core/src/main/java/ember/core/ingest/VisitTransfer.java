package ember.core.ingest;

import static java.util.Objects.requireNonNull;

import ember.core.chunk.ChunkLayout;
import ember.core.chunk.ChunkPayload;
import ember.core.crypto.VerificationException;
import ember.core.meeting.IncomingTransfer;
import ember.core.meeting.Offer;
import ember.core.meeting.RefusalReason;
import ember.core.range.RangeSet;
import ember.core.report.VerifiedManifest;
import org.jspecify.annotations.Nullable;

/**
 * One fetch of a visit. It excludes no other transfer of the same report, so a phone that stalls
 * cannot keep a courier from delivering it.
 */
final class VisitTransfer extends IncomingTransfer {
  private final Visit visit;
  private final Assemblies assemblies;
  private final ReportSaver saver;
  private final FetchScheduler.Slot slot;
  private Assemblies.@Nullable Admission admission;
  private IngestStore.@Nullable Upload upload;
  private int writtenEndIndex;

  VisitTransfer(
      Visit visit,
      Assemblies assemblies,
      ReportSaver saver,
      FetchScheduler.Slot slot,
      int offerIndex,
      Offer offer,
      RangeSet chunks) {
    super(offerIndex, offer, chunks, true);
    this.visit = visit;
    this.assemblies = assemblies;
    this.saver = saver;
    this.slot = slot;
  }

  @Override
  public @Nullable RefusalReason admitManifest(VerifiedManifest manifest) {
    admission = assemblies.admitTransfer(visit, manifest, countBytes(getChunks()));
    if (admission != null) {
      return null;
    }
    return assemblies.subscribeIfComplete(visit, getOffer().reportId())
        ? RefusalReason.ALREADY_RECEIPTED
        : RefusalReason.CONFLICT_LIMIT;
  }

  @Override
  public boolean writeChunks(int firstIndex, int chunkCount, ChunkPayload payload)
      throws VerificationException {
    Assembly assembly = requireNonNull(admission).assembly();
    if (assembly.state != Assembly.State.INCOMPLETE
        && assemblies.subscribeIfComplete(visit, getOffer().reportId())) {
      return false;
    }
    if (upload == null) {
      upload = saver.openUpload(assembly.manifest);
    }
    upload.writeChunks(firstIndex, chunkCount, payload);
    writtenEndIndex = firstIndex + chunkCount;
    return true;
  }

  @Override
  public boolean close() {
    try {
      return saveChunks();
    } finally {
      slot.endFetch();
    }
  }

  private boolean saveChunks() {
    if (admission == null) {
      return false;
    }
    RangeSet written = getChunks().intersect(RangeSet.of(0, writtenEndIndex));
    try {
      return upload != null && saver.saveUpload(visit, admission.assembly(), upload, written);
    } finally {
      assemblies.endTransfer(admission, countBytes(getChunks()) - countBytes(written));
    }
  }

  private long countBytes(RangeSet chunkSet) {
    return ChunkLayout.countBytes(getOffer().sizeBytes(), chunkSet);
  }
}
