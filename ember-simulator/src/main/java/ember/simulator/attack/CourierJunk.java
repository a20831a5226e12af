package ember.simulator.attack;

import ember.core.buffer.ReceiptStore;
import ember.core.network.ReportKind;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Fresh junk for couriers, on the first tokens of the pool that are not tagged. A courier delivers
 * what it takes, and the server then tags the tokens. All hostile phones use the same tokens for
 * couriers, so the rest of the pool, and the junk on it that relays hold, stay untagged for longer.
 */
final class CourierJunk {
  private static final int SAMPLE_COUNT = 32;

  /** With fewer tagged samples, tokens are plentiful and a shared one only risks a refusal. */
  private static final int MIN_TAGGED_COUNT = 3;

  private final JunkPool pool;
  private final ReceiptStore receipts;
  private final Random random;
  private int firstMemberIndex;

  CourierJunk(JunkPool pool, ReceiptStore receipts, Random random) {
    this.pool = pool;
    this.receipts = receipts;
    this.random = random;
  }

  /**
   * Returns junk for one connection, or none while few of the pool's tokens are tagged. It is
   * created as the iterator advances.
   */
  Iterator<HostileReport> iterateReports() {
    if (pool.getMemberCount() == 0 || countTaggedSamples() < MIN_TAGGED_COUNT) {
      return Collections.emptyIterator();
    }
    while (firstMemberIndex < pool.getMemberCount() && listUntagged(firstMemberIndex).isEmpty()) {
      firstMemberIndex++;
    }
    Iterator<JunkReport> originals =
        IntStream.range(firstMemberIndex, pool.getMemberCount())
            .mapToObj(this::listUntagged)
            .flatMap(List::stream)
            .iterator();
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return originals.hasNext();
      }

      @Override
      public HostileReport next() {
        return pool.getFactory().spendAgain(originals.next(), random).getReport();
      }
    };
  }

  private int countTaggedSamples() {
    int taggedCount = 0;
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      List<JunkReport> reports =
          pool.getReports(random.nextInt(pool.getMemberCount())).getReports(ReportKind.NORMAL);
      if (!reports.isEmpty() && Tampering.pickRandom(reports, random).isTagged(receipts)) {
        taggedCount++;
      }
    }
    return taggedCount;
  }

  private List<JunkReport> listUntagged(int memberIndex) {
    return pool.getReports(memberIndex).getReports(ReportKind.NORMAL).stream()
        .filter(junk -> !junk.isTagged(receipts))
        .toList();
  }
}
