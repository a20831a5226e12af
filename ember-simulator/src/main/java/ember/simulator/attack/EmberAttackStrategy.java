package ember.simulator.attack;

import ember.core.buffer.ReceiptStore;
import ember.core.meeting.MeetingStatistics;
import ember.core.network.ReportKind;
import ember.core.routing.PriorityLevel;
import ember.core.routing.Tier;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Attacks the ember policy and its variants. */
final class EmberAttackStrategy implements AttackStrategy {
  private final JunkSupply supply;
  private final LocalJunk localJunk;

  EmberAttackStrategy(JunkSupply supply, ReceiptStore receipts) {
    this.supply = supply;
    this.localJunk = new LocalJunk(receipts);
  }

  @Override
  public int getOfferHint() {
    return PriorityLevel.encodeHint(PriorityLevel.TOP, Tier.SCARCE.getHint());
  }

  @Override
  public HostileIntake.Blackhole getBlackhole() {
    return HostileIntake.Blackhole.HALF;
  }

  @Override
  public Stream<HostileReport> drawJunk(int maxCount, boolean isFirstToPhone) {
    List<HostileReport> localReports =
        localJunk.listReports(
            supply.canDoubleSpend() ? supply::drawSlowLinkJunk : () -> drawReport(null));
    // The first connection uses up the allowances of the priority classes.
    return Stream.concat(
        localReports.stream(),
        isFirstToPhone
            ? PriorityJunk.drawReports(maxCount, this::drawReport)
            : JunkSupply.generateReports(maxCount, () -> drawReport(null)));
  }

  /** The policy spreads no junk by itself, and a single copy waits longest for a receipt. */
  private @Nullable HostileReport drawReport(@Nullable ReportKind kind) {
    return supply.drawValidJunk(kind, true);
  }

  @Override
  public void advanceWindow() {
    localJunk.advanceWindow();
  }

  @Override
  public void observeConnection(MeetingStatistics connection) {
    localJunk.observeConnection(connection);
  }
}
