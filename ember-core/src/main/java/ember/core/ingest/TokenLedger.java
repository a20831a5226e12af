package ember.core.ingest;

import com.google.protobuf.ByteString;
import ember.core.receipt.ReceiptFormat;
import ember.core.report.ReportSummary;
import ember.core.report.VerifiedManifest;
import ember.core.token.TokenTags;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Detects tokens that pay for two reports, and queues their tags. Not thread-safe. */
final class TokenLedger {
  private final LongSet savedTokens = new LongOpenHashSet();
  private final Long2IntOpenHashMap assemblyCounts = new Long2IntOpenHashMap();
  private final LongSet taggedTokens = new LongOpenHashSet();
  private final Deque<ByteString> unsignedTags = new ArrayDeque<>();

  /**
   * Returns whether a token of {@code manifest}, which is neither saved nor being assembled, pays
   * for another report. Only the token's holder can sign two payments, so its tag is queued.
   */
  boolean detectConflict(VerifiedManifest manifest) {
    LongList tokens = manifest.getSummary().tokenFingerprints();
    List<ByteString> tags = null;
    boolean isConflicting = false;
    for (int index = 0; index < tokens.size(); index++) {
      long token = tokens.getLong(index);
      if (savedTokens.contains(token) || assemblyCounts.containsKey(token)) {
        isConflicting = true;
        if (taggedTokens.add(token)) {
          tags = tags != null ? tags : manifest.getTokenTags();
          unsignedTags.add(tags.get(index));
        }
      }
    }
    return isConflicting;
  }

  void addAssembly(ReportSummary report) {
    report.tokenFingerprints().forEach((long token) -> assemblyCounts.addTo(token, 1));
  }

  void removeAssembly(ReportSummary report) {
    LongList tokens = report.tokenFingerprints();
    for (int index = 0; index < tokens.size(); index++) {
      if (assemblyCounts.addTo(tokens.getLong(index), -1) == 1) {
        assemblyCounts.remove(tokens.getLong(index));
      }
    }
  }

  void addRecord(BatchRecord record) {
    for (ReportSummary report : record.reports()) {
      savedTokens.addAll(report.tokenFingerprints());
    }
    for (ByteString tag : record.getDoubleSpendTags()) {
      taggedTokens.add(TokenTags.getFingerprint(tag));
    }
  }

  boolean hasFullBatchOfTags() {
    return unsignedTags.size() >= ReceiptFormat.MAX_CONFLICT_TAGS;
  }

  List<ByteString> drainTagsForBatch() {
    List<ByteString> tags = new ArrayList<>();
    while (!unsignedTags.isEmpty() && tags.size() < ReceiptFormat.MAX_CONFLICT_TAGS) {
      tags.add(unsignedTags.removeFirst());
    }
    return tags;
  }
}
