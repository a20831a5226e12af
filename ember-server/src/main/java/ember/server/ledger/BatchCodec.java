package ember.server.ledger;

import ember.core.crypto.BouncyCastleSignatures;
import ember.core.crypto.SignedStatement;
import ember.core.crypto.VerificationException;
import ember.core.ingest.BatchRecord;
import ember.core.ingest.ConflictCharge;
import ember.core.network.NetworkProfile;
import ember.core.network.ReportKind;
import ember.core.receipt.ProfileReceiptVerifier;
import ember.core.receipt.ReceiptVerifier;
import ember.core.receipt.VerifiedBatch;
import ember.core.report.PaidManifest;
import ember.core.report.ReportId;
import ember.core.report.ReportSummary;
import ember.server.store.DamagedObjectException;
import ember.server.store.StoreProto;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** Converts batch records and manifests to and from their stored messages. */
final class BatchCodec {
  private final ReceiptVerifier verifier;

  BatchCodec(NetworkProfile profile) {
    verifier = new ProfileReceiptVerifier(profile, BouncyCastleSignatures.INSTANCE);
  }

  static StoreProto.Batch encodeRecord(BatchRecord record) {
    SignedStatement statement = record.batch().getStatement();
    StoreProto.Batch.Builder message =
        StoreProto.Batch.newBuilder().setBody(statement.body()).setSignature(statement.signature());
    for (ReportSummary report : record.reports()) {
      message.addReports(
          StoreProto.Batch.Report.newBuilder()
              .setSizeBytes(report.sizeBytes())
              .setPriceBytes(report.priceBytes())
              .setKind(report.kind().name())
              .addAllTokenFingerprints(report.tokenFingerprints()));
    }
    for (ConflictCharge charge : record.charges()) {
      message.addCharges(
          StoreProto.Batch.Charge.newBuilder()
              .setAccount(charge.account())
              .setSizeBytes(charge.sizeBytes())
              .setReportCount(charge.reportCount()));
    }
    return message.setSpentTagCount(record.spentTagCount()).build();
  }

  VerifiedBatch decodeBatch(String key, StoreProto.Batch message) throws DamagedObjectException {
    try {
      return verifier.verifyBatch(new SignedStatement(message.getBody(), message.getSignature()));
    } catch (VerificationException e) {
      throw new DamagedObjectException(key, String.valueOf(e.getMessage()));
    }
  }

  BatchRecord decodeRecord(String key, StoreProto.Batch message) throws DamagedObjectException {
    VerifiedBatch batch = decodeBatch(key, message);
    List<ReportId> reportIds = batch.getReportIds();
    if (message.getReportsCount() != reportIds.size()) {
      throw new DamagedObjectException(
          key,
          "it describes " + message.getReportsCount() + " of " + reportIds.size() + " reports");
    }
    List<ReportSummary> reports = new ArrayList<>(reportIds.size());
    for (StoreProto.Batch.Report report : message.getReportsList()) {
      reports.add(
          new ReportSummary(
              reportIds.get(reports.size()),
              report.getSizeBytes(),
              report.getPriceBytes(),
              decodeKind(key, report.getKind()),
              new LongArrayList(report.getTokenFingerprintsList())));
    }
    List<ConflictCharge> charges = new ArrayList<>();
    for (StoreProto.Batch.Charge charge : message.getChargesList()) {
      charges.add(
          new ConflictCharge(charge.getAccount(), charge.getSizeBytes(), charge.getReportCount()));
    }
    int spentTagCount = message.getSpentTagCount();
    int tagCount = batch.getConflictTags().size();
    if (spentTagCount < 0 || spentTagCount > tagCount) {
      throw new DamagedObjectException(
          key, "it describes " + spentTagCount + " of " + tagCount + " tags");
    }
    return new BatchRecord(batch, reports, charges, spentTagCount);
  }

  private static ReportKind decodeKind(String key, String name) throws DamagedObjectException {
    try {
      return ReportKind.valueOf(name);
    } catch (IllegalArgumentException e) {
      throw new DamagedObjectException(key, "it names an unknown kind of report");
    }
  }

  static StoreProto.PaidManifest encodeManifest(PaidManifest paidManifest) {
    return StoreProto.PaidManifest.newBuilder()
        .setManifest(paidManifest.manifest())
        .setPayment(paidManifest.payment())
        .build();
  }

  static PaidManifest decodeManifest(StoreProto.PaidManifest message) {
    return new PaidManifest(message.getManifest(), message.getPayment());
  }
}
