package ember.simulator.attack;

import ember.core.meeting.Message;
import ember.core.token.Token;
import ember.simulator.scenario.Attack;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** A seized or planted phone. Not thread-safe: calls to it and its connections must not overlap. */
public final class HostilePhone {
  final Set<Attack> attacks;
  final HostileEnvironment environment;
  final Random random;
  final JunkSupply junk;
  final AttackStrategy strategy;
  final ReplayCache replayCache;
  final ReceiptForger forger;
  final RequestForger requestForger;

  /** Messages that an earlier peer sent. */
  List<Message> recordedMessages = List.of();

  /** {@code ownTokens} are a seized phone's unspent tokens; a member of the pool passes none. */
  public HostilePhone(
      Set<Attack> attacks, List<Token> ownTokens, HostileEnvironment environment, Random random) {
    this.attacks = attacks;
    this.environment = environment;
    this.random = random;
    this.junk = new JunkSupply(attacks, environment, ownTokens, random);
    this.strategy = AttackStrategy.createForPolicy(environment, junk);
    this.replayCache = new ReplayCache(environment);
    this.forger = new ReceiptForger(environment, random);
    this.requestForger = new RequestForger(environment, random);
  }

  /** Plans the connections of one window. The previous window's must all be closed. */
  public HostileWindow startWindow(boolean isServerVisit) {
    replayCache.dropDeliveredReports(environment.receiptVerifier());
    strategy.advanceWindow();
    return new HostileWindow(this, isServerVisit);
  }
}
