package ember.simulator.attack;

import java.util.stream.Stream;

/** Attacks a policy that spreads junk by itself and believes every handover claim. */
record BaselineAttackStrategy(JunkSupply supply, int offerHint) implements AttackStrategy {
  @Override
  public int getOfferHint() {
    return offerHint;
  }

  @Override
  public HostileIntake.Blackhole getBlackhole() {
    return HostileIntake.Blackhole.LAST_CHUNK;
  }

  @Override
  public Stream<HostileReport> drawJunk(int maxCount, boolean isFirstToPhone) {
    return JunkSupply.generateReports(maxCount, () -> supply.drawValidJunk(null));
  }
}
