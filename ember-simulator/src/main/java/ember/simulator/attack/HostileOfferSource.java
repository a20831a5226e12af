package ember.simulator.attack;

import ember.core.chunk.ChunkPayload;
import ember.core.chunk.ChunkSource;
import ember.core.crypto.VerificationException;
import ember.core.meeting.Offer;
import ember.core.meeting.OfferSource;
import ember.core.meeting.OutgoingTransfer;
import ember.core.report.PaidManifest;
import ember.core.report.ReportId;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Offers hostile reports as they are drawn. */
final class HostileOfferSource implements OfferSource {
  private final Iterator<HostileReport> reports;
  private final AttackStrategy strategy;
  private final Map<ReportId, HostileReport> offered = new HashMap<>();

  HostileOfferSource(Iterator<HostileReport> reports, AttackStrategy strategy) {
    this.reports = reports;
    this.strategy = strategy;
  }

  @Override
  public @Nullable Offer pollOffer() {
    while (reports.hasNext()) {
      HostileReport report = reports.next();
      if (offered.putIfAbsent(report.id(), report) == null) {
        return strategy.createOffer(report);
      }
    }
    return null;
  }

  @Override
  public OutgoingTransfer openTransfer(ReportId reportId) {
    HostileReport report = Objects.requireNonNull(offered.get(reportId));
    ChunkSource source = report.chunks().get();
    return new OutgoingTransfer() {
      @Override
      public @Nullable PaidManifest readManifest() {
        return report.manifest().get();
      }

      @Override
      public @Nullable ChunkPayload readChunks(int firstIndex, int chunkCount) {
        try {
          boolean isWithheld = firstIndex + chunkCount > report.maxChunkCount();
          return isWithheld ? null : source.readChunks(firstIndex, chunkCount);
        } catch (VerificationException damaged) {
          return null;
        }
      }

      @Override
      public void close() {
        source.close();
      }
    };
  }
}
