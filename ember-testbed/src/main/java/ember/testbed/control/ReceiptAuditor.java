package ember.testbed.control;

import ember.core.crypto.BouncyCastleSignatures;
import ember.core.crypto.VerificationException;
import ember.core.receipt.BatchId;
import ember.core.receipt.ProfileReceiptVerifier;
import ember.core.receipt.ReceiptVerifier;
import ember.core.report.ReportId;
import ember.server.ServerDirectory;
import ember.server.ledger.Ledger;
import ember.server.task.ParallelIo;
import ember.testbed.history.Batches;
import ember.testbed.history.ReceiptRecord;
import ember.testbed.radio.ObservedBatch;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Looks into a server's store for the reports of each receipt batch. Thread-safe. */
final class ReceiptAuditor {
  private final ReceiptVerifier verifier;
  private final StoreRetry retry;
  private final Ledger ledger;
  private final ParallelIo parallelIo = ParallelIo.createDefault();
  private final Set<BatchId> listedBatchIds = new HashSet<>();

  ReceiptAuditor(RunContext context, Path serverDirectory) throws IOException {
    verifier = new ProfileReceiptVerifier(context.profile(), BouncyCastleSignatures.INSTANCE);
    retry = context.storeRetry();
    try (ServerDirectory opened = retry.readStore(() -> ServerDirectory.open(serverDirectory))) {
      ledger = opened.openLedger();
    }
  }

  /** Returns the record of {@code batch}, with the reports that the store lacks now. */
  ReceiptRecord auditBatch(ObservedBatch batch, long timeMicros) throws IOException {
    ReceiptRecord.Builder receipt =
        ReceiptRecord.newBuilder().setTimeMicros(timeMicros).setBatch(batch);
    try {
      List<ReportId> ids = verifier.verifyBatch(Batches.toStatement(batch)).getReportIds();
      List<Boolean> presences =
          parallelIo.mapItems(ids, id -> retry.readStore(() -> hasReport(id)));
      for (int index = 0; index < ids.size(); index++) {
        if (!presences.get(index)) {
          receipt.addMissingReportIds(ids.get(index).toByteString());
        }
      }
    } catch (VerificationException invalid) {
      // The checker reports it.
    }
    return receipt.build();
  }

  private boolean hasReport(ReportId id) throws IOException {
    try {
      ledger.openReport(id).close();
      return true;
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  /** Returns the stored batches that no earlier call has returned. */
  synchronized List<ObservedBatch> listNewBatches() throws IOException {
    List<ObservedBatch> batches = new ArrayList<>();
    for (BatchId id : retry.readStore(ledger::listBatchIds)) {
      if (listedBatchIds.add(id)) {
        batches.add(
            Batches.toObservedBatch(
                retry.readStore(() -> ledger.readRecord(id)).batch().getStatement()));
      }
    }
    return batches;
  }
}
