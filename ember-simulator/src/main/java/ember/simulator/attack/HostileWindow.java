package ember.simulator.attack;

import static ember.simulator.attack.JunkSupply.generateReports;

import com.google.protobuf.ByteString;
import ember.core.crypto.SignedStatement;
import ember.core.meeting.Endpoint;
import ember.core.meeting.Meeting;
import ember.core.meeting.MeetingStatistics;
import ember.core.meeting.Message;
import ember.core.reconciliation.DifferenceEstimator;
import ember.core.report.PaidManifest;
import ember.core.report.ReportId;
import ember.core.request.RequestLog;
import ember.simulator.scenario.Attack;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The connections of a hostile phone in one window. Junk always goes first, because the attacks
 * that an honest peer detects end the connection.
 *
 * <p>With {@code reconnect}, it opens pairs of junk connections for as long as the peer takes
 * anything, and then one connection for each of the other attacks. Without it, one connection
 * carries the junk and then one of the other attacks.
 */
public final class HostileWindow {
  private static final int MAX_JUNK_CONNECTIONS = 200;

  /** About 3 GB at the default token size, for a peer that keeps asking for more. */
  private static final int MAX_JUNK_OFFERS = 2_048;

  /** Fewer, when the offers of a detectable attack follow in the same connection. */
  private static final int MAX_JUNK_OFFERS_BEFORE_ATTACK = 256;

  private static final int INVALID_OFFER_COUNT = 4;
  private static final int STALLED_OFFER_COUNT = 128;

  /** Stalling is last, because it holds the window to its end. */
  private static final List<Attack> FINAL_ATTACKS =
      List.of(
          Attack.BLACKHOLE,
          Attack.REPLAY,
          Attack.UNPAID_JUNK,
          Attack.FORGED_RECEIPTS,
          Attack.CORRUPT_CHUNKS,
          Attack.RECEIPT_STORM,
          Attack.STALL);

  private final HostilePhone phone;
  private final boolean isServerVisit;
  private final Deque<Attack> finalAttacks = new ArrayDeque<>(FINAL_ATTACKS);
  private final List<ReportId> peerReportIds = new ArrayList<>();
  private List<HostileEndpoint> junkConnections = List.of();
  private int connectionCount;

  HostileWindow(HostilePhone phone, boolean isServerVisit) {
    this.phone = phone;
    this.isServerVisit = isServerVisit;
    finalAttacks.retainAll(phone.attacks);
    if (!hasBlackholeConnection()) {
      finalAttacks.remove(Attack.BLACKHOLE);
    }
  }

  /**
   * Returns the connections to run at once next, or none if the phone is finished. The caller runs
   * and closes all of them before it calls this again.
   */
  public List<Endpoint> openConnections() {
    if (!hasAttack(Attack.RECONNECT)) {
      return connectionCount > 0 ? List.of() : List.of(openOnlyConnection());
    }
    boolean isPeerTaking = junkConnections.stream().anyMatch(HostileEndpoint::hasSentChunks);
    if (connectionCount == 0 || (isPeerTaking && connectionCount < MAX_JUNK_CONNECTIONS)) {
      junkConnections = List.of(openJunkConnection(), openJunkConnection());
      return List.copyOf(junkConnections);
    }
    junkConnections = List.of();
    Attack attack = finalAttacks.poll();
    return attack == null ? List.of() : List.of(openConnection(Stream.empty(), attack));
  }

  private HostileEndpoint openJunkConnection() {
    return openConnection(drawJunk(MAX_JUNK_OFFERS), null);
  }

  private Endpoint openOnlyConnection() {
    if (finalAttacks.isEmpty()) {
      return openJunkConnection();
    }
    Attack attack = Tampering.pickRandom(List.copyOf(finalAttacks), phone.random);
    return openConnection(drawJunk(MAX_JUNK_OFFERS_BEFORE_ATTACK), attack);
  }

  private HostileEndpoint openConnection(Stream<HostileReport> junk, @Nullable Attack attack) {
    HostileEnvironment environment = phone.environment;
    HostileIntake.Blackhole blackhole = selectBlackhole(attack);
    boolean isCopying = attack == Attack.REPLAY || attack == Attack.UNPAID_JUNK;
    connectionCount++;
    Stream<HostileReport> offers = attack == null ? junk : Stream.concat(junk, drawOffers(attack));
    Meeting meeting =
        new Meeting(
            new SilentReceiptLog(environment.receiptStore()),
            attack == Attack.REPLAY || attack == Attack.FORGED_RECEIPTS
                ? phone.requestForger
                : RequestLog.NONE,
            new HostileOfferSource(offers.iterator(), phone.strategy),
            new HostileIntake(isCopying ? phone.replayCache : null, blackhole, peerReportIds),
            environment.manifestVerifier(),
            environment.receiptVerifier(),
            new MeetingStatistics());
    HostileEndpoint endpoint =
        new HostileEndpoint(
            meeting,
            attack == null ? List::of : createFinalMessages(attack),
            attack == Attack.STALL);
    if (attack == Attack.REPLAY) {
      phone.recordedMessages = endpoint.getRecordedMessages();
    }
    return endpoint;
  }

  private HostileIntake.Blackhole selectBlackhole(@Nullable Attack attack) {
    if (attack == Attack.BLACKHOLE) {
      return phone.strategy.getBlackhole();
    }
    if (!hasAttack(Attack.BLACKHOLE) || connectionCount > 0) {
      return HostileIntake.Blackhole.NONE;
    }
    return hasBlackholeConnection()
        ? HostileIntake.Blackhole.LAST_CHUNK
        : phone.strategy.getBlackhole();
  }

  /** Claims that cost more than one chunk get their own connection after the junk, if possible. */
  private boolean hasBlackholeConnection() {
    return hasAttack(Attack.RECONNECT)
        && phone.strategy.getBlackhole() != HostileIntake.Blackhole.LAST_CHUNK;
  }

  private Stream<HostileReport> drawJunk(int maxCount) {
    if (!hasAttack(Attack.PAID_JUNK) && !hasAttack(Attack.DOUBLE_SPEND)) {
      return Stream.empty();
    }
    // The server takes whatever is offered, and a visit is long.
    return phone.strategy.drawJunk(
        isServerVisit ? MAX_JUNK_OFFERS : maxCount, connectionCount == 0 && !isServerVisit);
  }

  private Stream<HostileReport> drawOffers(Attack attack) {
    return switch (attack) {
      case REPLAY -> List.copyOf(phone.replayCache.getReports()).stream();
      case UNPAID_JUNK -> generateReports(INVALID_OFFER_COUNT, this::drawUnpaidReport);
      case CORRUPT_CHUNKS ->
          generateReports(INVALID_OFFER_COUNT, this::drawRealReport).map(phone.junk::corruptChunks);
      case STALL ->
          generateReports(STALLED_OFFER_COUNT, this::drawRealReport).map(phone.junk::stallChunks);
      default -> Stream.empty();
    };
  }

  /** Returns a report with a valid manifest and payment: an honest one at times, else junk. */
  private @Nullable HostileReport drawRealReport() {
    HostileReport honest = drawHonestReport();
    return honest != null && phone.random.nextInt(4) == 0 ? honest : phone.junk.drawPaidJunk();
  }

  private HostileReport drawUnpaidReport() {
    HostileReport honest = drawHonestReport();
    PaidManifest manifest = honest == null ? null : honest.manifest().get();
    return honest != null && manifest != null && phone.random.nextInt(6) == 0
        ? phone.junk.replacePayment(honest, manifest)
        : phone.junk.createUnpaidJunk(manifest);
  }

  private @Nullable HostileReport drawHonestReport() {
    List<HostileReport> reports = phone.replayCache.getReports();
    return reports.isEmpty() ? null : Tampering.pickRandom(reports, phone.random);
  }

  private Supplier<List<Message>> createFinalMessages(Attack attack) {
    List<Message> recordedMessages = phone.recordedMessages;
    return switch (attack) {
      case FORGED_RECEIPTS ->
          () ->
              List.of(
                  phone.random.nextInt(4) == 0
                      ? phone.requestForger.forgeList(peerReportIds, phone.forger.drawRealBatch())
                      : phone.forger.forgeBatch(peerReportIds));
      case RECEIPT_STORM -> () -> phone.forger.createStorm(peerReportIds);
      case REPLAY -> () -> createReplay(recordedMessages);
      case STALL -> () -> List.of(createUndecodableSketch());
      default -> List::of;
    };
  }

  /** Costs the peer a pass over everything that it holds. No cells follow if it asks for more. */
  private Message createUndecodableSketch() {
    return new Message.Sketch(
        phone.random.nextLong(),
        ByteString.copyFrom(new byte[DifferenceEstimator.COUNTER_COUNT]),
        LongArrayList.toList(phone.random.longs(Message.Sketch.CELL_COUNT)));
  }

  private List<Message> createReplay(List<Message> recordedMessages) {
    List<Message> messages = new ArrayList<>();
    SignedStatement oldBatch = phone.forger.drawRealBatch();
    if (oldBatch != null) {
      messages.add(new Message.Batch(oldBatch));
    }
    Message oldList = phone.requestForger.replayList();
    if (oldList != null && phone.random.nextBoolean()) {
      messages.add(oldList);
    }
    messages.addAll(recordedMessages);
    return messages;
  }

  private boolean hasAttack(Attack attack) {
    return phone.attacks.contains(attack);
  }
}
