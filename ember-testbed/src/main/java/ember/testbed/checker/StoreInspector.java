package ember.testbed.checker;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import ember.archive.source.ArchiveSource;
import ember.archive.source.DamageException;
import ember.archive.source.JunkException;
import ember.archive.source.Receipts;
import ember.archive.source.Unsealer;
import ember.core.crypto.Sha256;
import ember.core.receipt.VerifiedBatch;
import ember.core.report.ReportId;
import ember.server.ServerDirectory;
import ember.server.task.Progress;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Decrypts everything that a server's store has saved. */
public final class StoreInspector {
  private StoreInspector() {}

  /** Returns each stored copy that an export could recover, which takes a stored batch too. */
  public static List<InspectedReport> inspectStore(Path serverDirectory, Progress progress)
      throws IOException {
    try (ServerDirectory directory = ServerDirectory.open(serverDirectory)) {
      ArchiveSource source = new ArchiveSource(directory);
      Unsealer unsealer = source.createUnsealer();
      // The reports of a damaged batch are left out, so the checker finds them missing.
      Map<ReportId, VerifiedBatch> batches =
          Receipts.mapEarliestBatches(source.readAllBatches(damage -> {}));
      Queue<InspectedReport> reports = new ConcurrentLinkedQueue<>();
      // In any other order, each report would read its batch's list of manifests again.
      List<ReportId> ids =
          source.getLedger().listReportIds().stream()
              .filter(batches::containsKey)
              .sorted(
                  Comparator.comparing(
                      id -> requireNonNull(batches.get(id)), Receipts.EARLIEST_FIRST))
              .toList();
      source.processAll(
          ids,
          progress,
          id -> reports.add(inspectReport(unsealer, requireNonNull(batches.get(id)), id)));
      return List.copyOf(reports);
    }
  }

  private static InspectedReport inspectReport(Unsealer unsealer, VerifiedBatch batch, ReportId id)
      throws IOException {
    MessageDigest digest = Sha256.createDigest();
    try {
      unsealer.unsealReport(
          batch.getId(), id, new DigestOutputStream(OutputStream.nullOutputStream(), digest));
      return new InspectedReport(id, true, ByteString.copyFrom(digest.digest()));
    } catch (JunkException e) {
      return new InspectedReport(id, true, null);
    } catch (DamageException e) {
      return new InspectedReport(id, false, null);
    }
  }
}
