package ember.core.ingest;

import com.google.protobuf.ByteString;
import ember.core.network.PriceFormula;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Rations conflicting reports by elapsed time, never by connection. Each courier has a token bucket
 * that holds one buffer, and all other phones share a smaller one. A bucket admits any report while
 * its balance is positive and may go into debt, so no report is too large to pass. Not thread-safe.
 */
public final class ConflictLimiter {
  /** An empty bucket is full again after this time. */
  public static final long REFILL_MILLIS = 30 * 60 * 1000;

  public static final long SHARED_BYTES = 50_000_000;
  public static final long SHARED_REPORT_COUNT = 50;

  private static final ByteString SHARED_ACCOUNT = ByteString.EMPTY;

  /** No report occupies less of a buffer, so a courier's count limit also covers one buffer. */
  private static final long MIN_PRICE_BYTES = PriceFormula.DEFAULT.computePriceBytes(1, 1);

  /** Each field is what has been used, and falls at the rate of its limit per refill period. */
  private static final class Usage {
    double sizeBytes;
    double reportCount;
    long updatedMillis;

    void addCharge(ConflictCharge charge) {
      sizeBytes = Math.max(0, sizeBytes + (double) charge.sizeBytes());
      reportCount += (double) charge.reportCount();
    }
  }

  private record PastCharge(ConflictCharge charge, long elapsedMillis) {}

  private final CourierRegistry couriers;
  private final LongSupplier elapsedMillis;
  private final Map<ByteString, Usage> usages = new HashMap<>();
  private final Map<ByteString, ConflictCharge> unpublishedCharges = new LinkedHashMap<>();

  /** Batches are loaded in any order, and before the couriers' limits are known. */
  private final Map<ByteString, List<PastCharge>> pastCharges = new HashMap<>();

  ConflictLimiter(CourierRegistry couriers, LongSupplier elapsedMillis) {
    this.couriers = couriers;
    this.elapsedMillis = elapsedMillis;
  }

  /** Returns the account that pays for the phone with {@code linkKey}, or null if it is used up. */
  @Nullable ByteString findOpenAccount(ByteString linkKey) {
    ByteString account = couriers.getCourierBufferBytes(linkKey) > 0 ? linkKey : SHARED_ACCOUNT;
    Usage usage = updateUsage(account);
    replayPastCharges(account, usage);
    boolean isOpen =
        usage.sizeBytes < getLimitBytes(account) && usage.reportCount < getReportLimit(account);
    return isOpen ? account : null;
  }

  /** Applies a charge of this server, or a refund if it is negative. */
  void addOwnCharge(ConflictCharge charge) {
    applyCharge(charge);
    unpublishedCharges.merge(
        charge.account(),
        charge,
        (first, second) ->
            new ConflictCharge(
                first.account(),
                first.sizeBytes() + second.sizeBytes(),
                first.reportCount() + second.reportCount()));
  }

  void applyCharge(ConflictCharge charge) {
    updateUsage(charge.account()).addCharge(charge);
  }

  /**
   * Applies a charge that any server stored {@code ageMillis} ago, less what has refilled since.
   */
  void addStoredCharge(ConflictCharge charge, long ageMillis) {
    pastCharges
        .computeIfAbsent(charge.account(), unused -> new ArrayList<>())
        .add(new PastCharge(charge, elapsedMillis.getAsLong() - Math.max(0, ageMillis)));
  }

  private void replayPastCharges(ByteString account, Usage usage) {
    List<PastCharge> charges = pastCharges.remove(account);
    if (charges != null) {
      charges.sort(Comparator.comparingLong(PastCharge::elapsedMillis));
      Usage pastUsage = new Usage();
      pastUsage.updatedMillis = charges.get(0).elapsedMillis();
      for (PastCharge past : charges) {
        refillUsage(account, pastUsage, past.elapsedMillis());
        pastUsage.addCharge(past.charge());
      }
      refillUsage(account, pastUsage, usage.updatedMillis);
      usage.sizeBytes += pastUsage.sizeBytes;
      usage.reportCount += pastUsage.reportCount;
    }
  }

  /** Returns this server's charges since the previous call, summed by account. */
  List<ConflictCharge> drainOwnCharges() {
    List<ConflictCharge> charges = new ArrayList<>(unpublishedCharges.values());
    unpublishedCharges.clear();
    return charges;
  }

  private Usage updateUsage(ByteString account) {
    Usage usage = usages.computeIfAbsent(account, unused -> new Usage());
    refillUsage(account, usage, elapsedMillis.getAsLong());
    return usage;
  }

  private void refillUsage(ByteString account, Usage usage, long nowMillis) {
    double periodCount = (double) Math.max(0, nowMillis - usage.updatedMillis) / REFILL_MILLIS;
    usage.sizeBytes = Math.max(0, usage.sizeBytes - periodCount * getLimitBytes(account));
    usage.reportCount = Math.max(0, usage.reportCount - periodCount * getReportLimit(account));
    usage.updatedMillis = nowMillis;
  }

  private double getLimitBytes(ByteString account) {
    return (double) (account.isEmpty() ? SHARED_BYTES : couriers.getCourierBufferBytes(account));
  }

  private double getReportLimit(ByteString account) {
    return account.isEmpty() ? SHARED_REPORT_COUNT : getLimitBytes(account) / MIN_PRICE_BYTES;
  }
}
