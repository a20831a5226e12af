package ember.simulator.runner;

import static java.util.Objects.requireNonNull;

import ember.core.meeting.Offer;
import ember.core.network.ReportKind;
import ember.core.routing.PriorityLevel;
import ember.core.routing.Tier;
import ember.simulator.model.CaptureRegistry;
import ember.table.EnumNames;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;

/**
 * Measures how often hostile phones are right if they take the sender of an offer for its reporter.
 * They leave out their own junk, which hides nothing from them. Thread-safe.
 */
final class ExposureAccount {
  /** What a hostile phone can observe of an offer. */
  private enum Signal {
    ANY,
    SCARCE,
    PROMOTED,
    URGENT,
    TOP_PREVIEW,
    FIRST_IN_ORDER,
    /** No hostile phone has seen the ID before. This needs no field but the ID. */
    FIRST_SEEN
  }

  private final CaptureRegistry captures;

  private final Map<Signal, LongAdder> offerCounts = new ConcurrentHashMap<>();
  private final Map<Signal, LongAdder> ownCounts = new ConcurrentHashMap<>();

  /** For each capture: twice the time of its first offer, plus 1 if its reporter made it. */
  private final AtomicLongArray firstOffers;

  ExposureAccount(CaptureRegistry captures, int captureCount) {
    this.captures = captures;
    long[] neverOffered = new long[captureCount];
    Arrays.fill(neverOffered, Long.MAX_VALUE);
    this.firstOffers = new AtomicLongArray(neverOffered);
  }

  /** Adds the first page of offers that the honest {@code sender} made to a hostile phone. */
  void addOffers(SimulatedPhone sender, List<Offer> offers, long timeMicros) {
    for (int index = 0; index < offers.size(); index++) {
      Offer offer = offers.get(index);
      if (captures.isJunk(offer.reportId())) {
        continue;
      }
      int ownBit = sender.holdsOwnReport(offer.reportId()) ? 1 : 0;
      Integer captureIndex = captures.findCaptureIndex(offer.reportId());
      if (captureIndex == null) {
        boolean isTop = PriorityLevel.getHintLevel(offer.hint()) == PriorityLevel.TOP;
        countOffer(Signal.TOP_PREVIEW, isTop, ownBit);
        continue;
      }
      Tier tier = Tier.fromHint(PriorityLevel.getNormalHint(offer.hint()));
      countOffer(Signal.ANY, true, ownBit);
      countOffer(Signal.SCARCE, tier == Tier.SCARCE, ownBit);
      countOffer(Signal.PROMOTED, tier == Tier.PROMOTED, ownBit);
      countOffer(Signal.URGENT, tier != Tier.ORDINARY && offer.kind() == ReportKind.URGENT, ownBit);
      countOffer(Signal.FIRST_IN_ORDER, index == 0, ownBit);
      firstOffers.accumulateAndGet(captureIndex, 2 * timeMicros + ownBit, Math::min);
    }
  }

  private void countOffer(Signal signal, boolean hasSignal, int ownBit) {
    if (hasSignal) {
      offerCounts.computeIfAbsent(signal, key -> new LongAdder()).increment();
      ownCounts.computeIfAbsent(signal, key -> new LongAdder()).add(ownBit);
    }
  }

  /** Returns the share of own reports for each signal that occurred. Call it once, at the end. */
  Map<String, Double> computeOwnShares() {
    for (int index = 0; index < firstOffers.length(); index++) {
      long firstOffer = firstOffers.get(index);
      countOffer(Signal.FIRST_SEEN, firstOffer != Long.MAX_VALUE, (int) (firstOffer & 1));
    }
    Map<String, Double> shares = new TreeMap<>();
    ownCounts.forEach(
        (signal, ownCount) ->
            shares.put(
                EnumNames.formatName(signal),
                ownCount.doubleValue() / requireNonNull(offerCounts.get(signal)).sum()));
    return shares;
  }
}
