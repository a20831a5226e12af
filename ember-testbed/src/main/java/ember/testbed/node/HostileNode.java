package ember.testbed.node;

import ember.core.crypto.BouncyCastleSignatures;
import ember.core.meeting.Endpoint;
import ember.core.network.Denomination;
import ember.core.network.NetworkProfile;
import ember.core.network.ReportKind;
import ember.core.receipt.ProfileReceiptVerifier;
import ember.core.report.ProfileManifestVerifier;
import ember.core.token.Token;
import ember.disk.LocalDisk;
import ember.link.LinkSession;
import ember.phone.Phone;
import ember.phone.storage.PhoneDirectory;
import ember.phone.storage.PhoneStorage;
import ember.phone.storage.SecretsFile;
import ember.simulator.attack.HostileEnvironment;
import ember.simulator.attack.HostilePhone;
import ember.simulator.attack.HostileWindow;
import ember.simulator.attack.JunkPool;
import ember.simulator.attack.ZeroJunkContent;
import ember.simulator.scenario.Attack;
import ember.testbed.radio.LinkRole;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;

/** The simulator's hostile phone, with real tokens, real junk and a real phone's directory. */
final class HostileNode implements RadioNode {
  private final LinkIdentity identity;
  private final HostilePhone hostilePhone;

  HostileNode(StartCommand start, ScenarioClock clock) throws IOException {
    AttackSettings attack = start.getPhone().getAttack();
    TokenPool tokenPool = new TokenPool(Path.of(attack.getPoolDirectory()));
    List<Token> tokens;
    try (Phone phone = PhoneFactory.openPhone(start, clock)) {
      identity = new LinkIdentity(phone.getProfile(), phone.getLinkPrivateKey());
      tokens = phone.listSpendableTokens();
    }
    if (attack.hasPoolMemberIndex() && start.getPhone().hasEnrollment()) {
      // As in the simulator, a run without previews has no hostile previews either.
      List<Denomination> denominations = identity.profile().getDenominations();
      Predicate<Token> isUsed =
          token ->
              start.getPhone().getHasPreviews()
                  || denominations.get(token.denominationIndex()).kind() != ReportKind.PREVIEW;
      tokenPool.writeTokens(attack.getPoolMemberIndex(), tokens.stream().filter(isUsed).toList());
    }
    NetworkProfile profile = identity.profile();
    BouncyCastleSignatures signatures = BouncyCastleSignatures.INSTANCE;
    PhoneDirectory directory = new PhoneDirectory(new LocalDisk(), Path.of(start.getDirectory()));
    SecureRandom secureRandom = new SecureRandom();
    PhoneStorage storage =
        new PhoneStorage(
            directory,
            new SecretsFile(directory, null, secureRandom),
            secureRandom,
            clock::getElapsedMillis);
    HostileEnvironment environment =
        new HostileEnvironment(
            profile,
            signatures,
            new ProfileManifestVerifier(profile, signatures),
            new ProfileReceiptVerifier(profile, signatures),
            new JunkPool(
                profile,
                signatures,
                new ZeroJunkContent(profile),
                attack.getPoolMemberCount(),
                tokenPool::readTokens),
            storage.getReports(),
            storage.getReceipts(),
            start.getPhone().getPolicy(),
            attack.getHasSlowLinks());
    hostilePhone =
        new HostilePhone(
            Attack.parseSet(attack.getAttacks()),
            attack.hasPoolMemberIndex() ? List.of() : tokens,
            environment,
            new Random(attack.getSeed() ^ start.getTimeMillis() << 16));
  }

  @Override
  public WindowPeer openWindow(LinkRole role, TrafficObserver observer) {
    HostileWindow window = hostilePhone.startWindow(role == LinkRole.LINK_ROLE_SERVER_INITIATOR);
    return new WindowPeer() {
      /** A session closes its endpoint only if the handshake completed. */
      private final List<Endpoint> unclaimedEndpoints = new ArrayList<>();

      @Override
      public List<LinkSession> openConnections() {
        finishWindow();
        unclaimedEndpoints.addAll(window.openConnections());
        return unclaimedEndpoints.stream().map(this::createSession).toList();
      }

      private LinkSession createSession(Endpoint endpoint) {
        return new LinkSession(
            identity.createChannel(role),
            peerKey -> {
              unclaimedEndpoints.remove(endpoint);
              return endpoint;
            });
      }

      @Override
      public void finishWindow() {
        unclaimedEndpoints.forEach(Endpoint::close);
        unclaimedEndpoints.clear();
      }
    };
  }
}
