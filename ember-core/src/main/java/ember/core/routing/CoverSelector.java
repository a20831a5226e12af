package ember.core.routing;

import ember.core.meeting.Offer;
import java.nio.ByteBuffer;
import java.util.Random;

/**
 * Draws the arriving reports that a phone promotes exactly as it does its own, so that no offer
 * shows which are its own.
 *
 * <p>Each promoted report is scarce once. A relay that promotes a fixed part of the scarce bytes
 * that it takes therefore keeps cover in a fixed ratio to captures, in any city. A courier takes
 * too many reports for that rule, and matches its own captures instead.
 */
final class CoverSelector {
  static final int ENCODED_BYTES = 2 * Double.BYTES + Long.BYTES;

  private static final int STATE_ORDINARY = 0;
  static final int STATE_COVER = 1;

  /** As a share of the buffer: the most that one meeting earns, and the credit of a sure draw. */
  private static final double UNIT_SHARE = 0.04;

  /** No arrival is certain to be cover, or a peer could choose which junk is promoted. */
  private static final double MAX_PROBABILITY = 0.7;

  private final EmberSettings settings;
  private final BufferView buffer;
  private final SlowLinkRules slowLinks;
  private final Random random;
  private double creditBytes;

  /** What the latest meeting earned. It pays only for the reports of later peers. */
  private double pendingBytes;

  private long pendingUntilMillis;

  CoverSelector(EmberSettings settings, BufferView buffer, SlowLinkRules slowLinks, Random random) {
    this.settings = settings;
    this.buffer = buffer;
    this.slowLinks = slowLinks;
    this.random = random;
  }

  /** The only test of ownership that may affect what a phone offers. */
  static boolean isOwnOrCover(HeldReport report) {
    return report.isOwn() || report.getRoutingState() == STATE_COVER;
  }

  /** Returns the routing state of the report that {@code offer} has started to deliver. */
  int drawState(Offer offer) {
    Tier tier = Tier.fromHint(offer.hint());
    if (tier == Tier.ORDINARY) {
      return STATE_ORDINARY;
    }
    if (drawsBySize()) {
      return drawWithProbability(slowLinks.computeCoverProbability(offer.sizeBytes()));
    }
    double unitBytes = UNIT_SHARE * buffer.getCapacityBytes();
    long nowMillis = buffer.getElapsedMillis();
    if (nowMillis >= pendingUntilMillis) {
      creditBytes += settings.coverRatio * Math.min(pendingBytes, unitBytes);
      pendingBytes = 0;
      pendingUntilMillis = nowMillis + MeetingCounter.MIN_INTERVAL_MILLIS;
    }
    if (tier == Tier.SCARCE && buffer.getRole() == PhoneRole.RELAY) {
      pendingBytes += (double) offer.sizeBytes();
    }
    return drawWithProbability(Math.min(MAX_PROBABILITY, creditBytes / unitBytes));
  }

  /** On slow links nearly all scarce reports that arrive whole are junk, so they earn no credit. */
  private boolean drawsBySize() {
    return buffer.getRole() == PhoneRole.RELAY && slowLinks.hasSlowSamples();
  }

  private int drawWithProbability(double coverProbability) {
    return random.nextDouble() < coverProbability ? STATE_COVER : STATE_ORDINARY;
  }

  /** Only a complete report spends credit, so transfers that never end cannot use it up. */
  void recordCompletion(HeldReport report) {
    double sizeBytes = (double) report.getSummary().sizeBytes();
    if (report.isOwn()) {
      creditBytes += buffer.getRole() == PhoneRole.COURIER ? sizeBytes : 0;
    } else if (isOwnOrCover(report) && !drawsBySize()) {
      creditBytes -= sizeBytes;
    }
  }

  void writeState(ByteBuffer output) {
    output.putDouble(creditBytes).putDouble(pendingBytes).putLong(pendingUntilMillis);
  }

  void readState(ByteBuffer input) {
    creditBytes = input.getDouble();
    pendingBytes = input.getDouble();
    pendingUntilMillis = input.getLong();
  }
}
