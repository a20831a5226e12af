package ember.simulator.attack;

import ember.core.buffer.ReceiptStore;
import ember.core.meeting.Offer;
import ember.core.network.ReportKind;
import ember.core.routing.PriorityLevel;
import ember.core.routing.SlowLinkSettings;
import ember.core.routing.Tier;
import java.util.Iterator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Attacks the ember policy and its variants. */
final class EmberAttackStrategy implements AttackStrategy {
  /** Just enough of a report for couriers to count it as started. */
  private static final double RETIRED_PREFIX_SHARE =
      new SlowLinkSettings().minStartedFraction + 0.01;

  /** A peer that takes more than this many tokens' worth in one connection is likely a courier. */
  private static final int RELAY_TOKEN_COUNT = 12;

  /** On fast links, large reports use up a relay's allowance with the most harm. */
  private static final int LARGE_REPORT_COUNT = 2;

  private final JunkSupply supply;
  private final boolean hasSlowLinks;
  private final LocalJunk localJunk;
  private final CourierJunk courierJunk;

  EmberAttackStrategy(JunkSupply supply, ReceiptStore receipts, boolean hasSlowLinks) {
    this.hasSlowLinks = hasSlowLinks;
    this.supply = supply;
    this.localJunk = new LocalJunk(receipts);
    this.courierJunk = supply.createCourierJunk();
  }

  @Override
  public int getOfferHint() {
    return PriorityLevel.encodeHint(PriorityLevel.TOP, Tier.SCARCE.getHint());
  }

  /** A relay ignores an ordinary offer, and a courier follows the order of the offers. */
  @Override
  public Offer createOffer(HostileReport report) {
    return localJunk.isRetired(report)
        ? report.createOffer(
            Tier.ORDINARY.getHint(), (long) (RETIRED_PREFIX_SHARE * report.sizeBytes()) + 1)
        : AttackStrategy.super.createOffer(report);
  }

  @Override
  public HostileIntake.Blackhole getBlackhole() {
    return HostileIntake.Blackhole.HALF;
  }

  @Override
  public Stream<HostileReport> drawJunk(int maxCount, boolean isFirstToPhone) {
    Stream<HostileReport> leadingReports =
        hasSlowLinks
            ? localJunk.listReports(this::drawLocalReport).stream()
            : JunkSupply.generateReports(
                isFirstToPhone && supply.canDoubleSpend() ? LARGE_REPORT_COUNT : 0,
                supply::drawLargeJunk);
    ConnectionJunk junk = new ConnectionJunk();
    // The first connection uses up the allowances of the priority classes.
    return Stream.concat(
        leadingReports,
        isFirstToPhone
            ? PriorityJunk.drawReports(maxCount, junk::drawNextReport)
            : JunkSupply.generateReports(maxCount, () -> junk.drawNextReport(null)));
  }

  private @Nullable HostileReport drawLocalReport() {
    return supply.canDoubleSpend() ? supply.drawSlowLinkJunk() : supply.drawValidJunk(null);
  }

  @Override
  public void advanceWindow() {
    localJunk.advanceWindow();
  }

  /** Leads with junk for relays, and continues with junk for couriers while that lasts. */
  private final class ConnectionJunk {
    private long drawnBytes;
    private @Nullable Iterator<HostileReport> courierReports;

    @Nullable HostileReport drawNextReport(@Nullable ReportKind kind) {
      if (kind == null
          && supply.canDoubleSpend()
          && drawnBytes >= RELAY_TOKEN_COUNT * supply.getTokenBytes()) {
        courierReports = courierReports != null ? courierReports : courierJunk.iterateReports();
        if (courierReports.hasNext()) {
          return courierReports.next();
        }
      }
      HostileReport report = supply.drawValidJunk(kind);
      drawnBytes += report == null ? 0 : report.sizeBytes();
      return report;
    }
  }
}
