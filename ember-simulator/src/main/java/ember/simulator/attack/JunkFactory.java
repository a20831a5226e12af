package ember.simulator.attack;

import ember.core.network.Denomination;
import ember.core.network.NetworkProfile;
import ember.core.network.ReportKind;
import ember.core.report.ManifestSigner;
import ember.core.token.Token;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Turns tokens into junk reports. Thread-safe. */
record JunkFactory(NetworkProfile profile, ManifestSigner signer, JunkContent content) {
  /**
   * The face values of successive reports, in units of the profile's token size. Each size takes a
   * similar share of the quota: small junk wins where a receiver prefers what it can finish, and
   * large junk where it counts reports.
   */
  private static final int[] REPORT_SIZES = {
    18, 1, 2, 1, 5, 1, 2, 1, 2, 1, 5, 1, 2, 1, 2, 1, 5, 1, 2, 1, 2, 1, 1, 1
  };

  /** Spends every token once. Small, preview and urgent tokens each pay for a report alone. */
  List<JunkReport> spendTokens(List<Token> tokens) {
    List<JunkReport> reports = new ArrayList<>();
    List<Integer> group = new ArrayList<>();
    long groupBytes = 0;
    int groupCount = 0;
    for (int index = 0; index < tokens.size(); index++) {
      Denomination denomination = getDenomination(tokens.get(index));
      if (denomination.kind() != ReportKind.NORMAL
          || denomination.faceValueBytes() < profile.getTokenBytes()) {
        addReport(reports, tokens.subList(index, index + 1));
        continue;
      }
      group.add(index);
      groupBytes += denomination.faceValueBytes();
      long targetBytes = REPORT_SIZES[groupCount % REPORT_SIZES.length] * profile.getTokenBytes();
      if (groupBytes >= Math.min(targetBytes, profile.getReportLimitBytes())) {
        addReport(reports, selectTokens(tokens, group));
        groupBytes = 0;
        group.clear();
        groupCount++;
      }
    }
    if (!group.isEmpty()) {
      addReport(reports, selectTokens(tokens, group));
    }
    return reports;
  }

  /** Returns a view, so that a list which parses its tokens on demand keeps them off the heap. */
  private static List<Token> selectTokens(List<Token> tokens, List<Integer> indexes) {
    List<Integer> selected = List.copyOf(indexes);
    return new AbstractList<>() {
      @Override
      public Token get(int index) {
        return tokens.get(selected.get(index));
      }

      @Override
      public int size() {
        return selected.size();
      }
    };
  }

  private void addReport(List<JunkReport> reports, List<Token> tokens) {
    long sizeBytes = computeLargestSize(sumFaceValueBytes(tokens), tokens.size());
    if (sizeBytes > 0) {
      reports.add(
          new JunkReport(this, sizeBytes, getDenomination(tokens.get(0)).kind(), tokens, 0));
    }
  }

  /** Returns a report with a new ID on the tokens of {@code original}. */
  JunkReport spendAgain(JunkReport original, Random random) {
    HostileReport report = original.getReport();
    return new JunkReport(
        this, report.sizeBytes(), report.kind(), original.getTokens(), random.nextLong());
  }

  /** As {@link #spendAgain}, with {@code sizeBytes} at most the size of {@code original}. */
  JunkReport spendOnSmallerReport(JunkReport original, long sizeBytes, Random random) {
    return new JunkReport(
        this, sizeBytes, original.getKind(), original.getTokens(), random.nextLong());
  }

  /** Returns the largest ciphertext size that the payment covers, or 0 if it covers none. */
  private long computeLargestSize(long paidBytes, int tokenCount) {
    long low = 0;
    long high = Math.min(paidBytes, profile.getMaxCiphertextBytes());
    while (low < high) {
      long middle = (low + high + 1) / 2;
      if (profile.getPriceFormula().computePriceBytes(middle, tokenCount) <= paidBytes) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private long sumFaceValueBytes(List<Token> tokens) {
    return tokens.stream().mapToLong(token -> getDenomination(token).faceValueBytes()).sum();
  }

  Denomination getDenomination(Token token) {
    return profile.getDenominations().get(token.denominationIndex());
  }
}
