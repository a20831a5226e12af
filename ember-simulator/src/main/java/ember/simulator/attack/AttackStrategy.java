package ember.simulator.attack;

import ember.core.meeting.Offer;
import java.util.stream.Stream;

/**
 * The choices of one hostile phone that depend on the routing policy of the honest phones, whose
 * source code the attacker knows.
 */
interface AttackStrategy {
  static AttackStrategy createForPolicy(HostileEnvironment environment, JunkSupply supply) {
    if (environment.policyName().startsWith("ember")) {
      return new EmberAttackStrategy(
          supply, environment.receiptStore(), environment.hasSlowLinks());
    }
    int hint = environment.policyName().equals("spray-and-wait") ? Integer.MAX_VALUE : 0;
    return new BaselineAttackStrategy(supply, hint);
  }

  /** Returns the offer hint that gets junk furthest. */
  int getOfferHint();

  /** Returns the offer of {@code report}, by default as complete and with the best hint. */
  default Offer createOffer(HostileReport report) {
    return report.createOffer(getOfferHint(), report.sizeBytes());
  }

  /** Returns the cheapest fetch after which the policy believes a claim to have stored a report. */
  HostileIntake.Blackhole getBlackhole();

  /**
   * Returns the junk for one connection, in offer order.
   *
   * @param maxCount the limit on the reports that are drawn for this connection alone
   * @param isFirstToPhone whether this is the first connection of a window with a phone
   */
  Stream<HostileReport> drawJunk(int maxCount, boolean isFirstToPhone);

  /** Runs before each window, when the connections of the previous one are closed. */
  default void advanceWindow() {}
}
