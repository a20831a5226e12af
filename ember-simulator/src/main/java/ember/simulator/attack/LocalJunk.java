package ember.simulator.attack;

import ember.core.buffer.ReceiptStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The junk that one hostile phone offers first to every peer for a period. It then has many copies
 * in one district, as evidence does, and so gains from a courier's preference for started reports.
 * That preference matters only where links are slow; elsewhere junk does more harm as single
 * copies.
 *
 * <p>When its period ends, a report is retired. Couriers are then offered only a prefix of it, so
 * that they fetch the rest from honest relays, in link time that the attacker does not have.
 */
final class LocalJunk {
  private static final int REPORT_COUNT = 8;
  private static final int PERIOD_WINDOW_COUNT = 24;

  /** Relays take the leading reports of a period, so the others have few copies. */
  private static final int RETIRED_COUNT_PER_PERIOD = 2;

  private static final int MAX_RETIRED_COUNT = 16;

  private final ReceiptStore receipts;
  private final List<HostileReport> reports = new ArrayList<>();

  /** Newest first. */
  private List<HostileReport> retiredReports = List.of();

  private int windowCount;

  LocalJunk(ReceiptStore receipts) {
    this.receipts = receipts;
  }

  void advanceWindow() {
    Stream<HostileReport> retired = retiredReports.stream();
    if (++windowCount % PERIOD_WINDOW_COUNT == 0) {
      retired =
          Stream.concat(List.copyOf(reports).stream().limit(RETIRED_COUNT_PER_PERIOD), retired);
      reports.clear();
    }
    retiredReports =
        retired.filter(report -> !report.isDelivered(receipts)).limit(MAX_RETIRED_COUNT).toList();
    reports.removeIf(report -> report.isDelivered(receipts));
  }

  boolean isRetired(HostileReport report) {
    return retiredReports.stream().anyMatch(retired -> retired.id().equals(report.id()));
  }

  /** Returns the retired reports, and then those of this period. */
  List<HostileReport> listReports(Supplier<@Nullable HostileReport> supplier) {
    for (int count = reports.size(); count < REPORT_COUNT; count++) {
      HostileReport report = supplier.get();
      if (report != null) {
        reports.add(report);
      }
    }
    return Stream.concat(retiredReports.stream(), reports.stream()).toList();
  }
}
