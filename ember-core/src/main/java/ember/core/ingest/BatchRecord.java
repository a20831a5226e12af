package ember.core.ingest;

import com.google.protobuf.ByteString;
import ember.core.receipt.VerifiedBatch;
import ember.core.report.ReportSummary;
import java.util.List;

/**
 * What a server stores for one receipt batch, and rebuilds its index from.
 *
 * @param reports one for each report ID of the batch
 * @param charges the conflicting uploads since the stream's previous batch, for other servers
 * @param spentTagCount how many tags at the end of the batch name tokens that were spent only once
 */
public record BatchRecord(
    VerifiedBatch batch,
    List<ReportSummary> reports,
    List<ConflictCharge> charges,
    int spentTagCount) {

  /** Returns the tags of the tokens that paid for two reports. */
  public List<ByteString> getDoubleSpendTags() {
    List<ByteString> tags = batch.getConflictTags();
    return tags.subList(0, tags.size() - spentTagCount);
  }
}
