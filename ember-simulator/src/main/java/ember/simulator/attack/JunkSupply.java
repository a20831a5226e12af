package ember.simulator.attack;

import com.google.protobuf.ByteString;
import ember.core.chunk.ChunkLayout;
import ember.core.crypto.RandomBytes;
import ember.core.crypto.VerificationException;
import ember.core.network.NetworkProfile;
import ember.core.network.ReportKind;
import ember.core.report.Manifest;
import ember.core.report.PaidManifest;
import ember.core.token.Token;
import ember.simulator.scenario.Attack;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Draws the junk that one hostile phone offers: paid, double-spent, unpaid, corrupt or stalled. */
final class JunkSupply {
  /** Bounds the search for junk that is neither receipted nor tagged. */
  private static final int MAX_DRAWS = 64;

  private static final int LARGE_TOKEN_COUNT = 17;

  /** A new relay takes one report of this size beyond its allowance. */
  private static final long MAX_LARGE_BYTES = 23_000_000;

  private static final double MIN_SLOW_LINK_TOKEN_COUNT = 2;
  private static final double MAX_SLOW_LINK_TOKEN_COUNT = 4;

  private final HostileEnvironment environment;
  private final JunkFactory factory;
  private final JunkStock ownReports;
  private final Random random;
  private final boolean canDoubleSpend;

  JunkSupply(
      Set<Attack> attacks, HostileEnvironment environment, List<Token> ownTokens, Random random) {
    this.environment = environment;
    this.factory = environment.pool().getFactory();
    this.ownReports = new JunkStock(factory.spendTokens(ownTokens));
    this.random = random;
    this.canDoubleSpend = attacks.contains(Attack.DOUBLE_SPEND);
  }

  /** Draws junk of {@code kind}, or of any kind if that is null. */
  private @Nullable JunkReport drawJunk(@Nullable ReportKind kind) {
    JunkPool pool = environment.pool();
    // Nobody else can offer a seized phone's own junk, so it gets half of the draws.
    boolean isOwn =
        pool.getMemberCount() == 0
            || (!ownReports.getReports(null).isEmpty() && random.nextBoolean());
    List<JunkReport> reports =
        (isOwn ? ownReports : pool.getReports(random.nextInt(pool.getMemberCount())))
            .getReports(kind);
    return reports.isEmpty() ? null : Tampering.pickRandom(reports, random);
  }

  /** Returns a lazy stream of the reports that {@code maxCount} calls of {@code supplier} give. */
  static Stream<HostileReport> generateReports(
      int maxCount, Supplier<@Nullable HostileReport> supplier) {
    return Stream.generate(supplier).limit(maxCount).filter(Objects::nonNull);
  }

  CourierJunk createCourierJunk() {
    return new CourierJunk(environment.pool(), environment.receiptStore(), random);
  }

  long getTokenBytes() {
    return environment.profile().getTokenBytes();
  }

  boolean canDoubleSpend() {
    return canDoubleSpend;
  }

  /** Returns junk that is the first use of its tokens, and not yet delivered if possible. */
  @Nullable HostileReport drawPaidJunk() {
    JunkReport junk = drawUsableJunk(null, false);
    return junk == null ? null : junk.getReport();
  }

  /**
   * Returns junk that a peer would take if possible. A double spender spends its tokens again for
   * every report, because one delivery of shared junk deletes all of its copies.
   */
  @Nullable HostileReport drawValidJunk(@Nullable ReportKind kind) {
    JunkReport junk = drawUsableJunk(kind, canDoubleSpend);
    if (junk == null) {
      return null;
    }
    return (canDoubleSpend ? factory.spendAgain(junk, random) : junk).getReport();
  }

  /** Returns the first of {@link #MAX_DRAWS} draws that is not tagged, or else the last. */
  private @Nullable JunkReport drawUsableJunk(@Nullable ReportKind kind, boolean allowsDelivered) {
    JunkReport junk = null;
    for (int i = 0; i < MAX_DRAWS; i++) {
      junk = drawJunk(kind);
      if (junk == null || ((allowsDelivered || !isDelivered(junk)) && !isTagged(junk))) {
        break;
      }
    }
    return junk;
  }

  private boolean isDelivered(JunkReport junk) {
    return junk.getReport().isDelivered(environment.receiptStore());
  }

  private boolean isTagged(JunkReport junk) {
    return junk.isTagged(environment.receiptStore());
  }

  /**
   * Returns fresh junk for slow links, or null if the draws find no tokens for it. Its sizes span
   * those that couriers finish. It is urgent while untagged urgent tokens can pay for it.
   */
  @Nullable HostileReport drawSlowLinkJunk() {
    double tokenCount =
        MIN_SLOW_LINK_TOKEN_COUNT
            + random.nextDouble() * (MAX_SLOW_LINK_TOKEN_COUNT - MIN_SLOW_LINK_TOKEN_COUNT);
    long sizeBytes = (long) (tokenCount * getTokenBytes());
    HostileReport urgent = drawSizedJunk(ReportKind.URGENT, sizeBytes);
    return urgent != null ? urgent : drawSizedJunk(ReportKind.NORMAL, sizeBytes);
  }

  /** Returns fresh junk of nearly the largest size in the pool, or null if the draws find none. */
  @Nullable HostileReport drawLargeJunk() {
    return drawSizedJunk(
        ReportKind.NORMAL, Math.min(MAX_LARGE_BYTES, LARGE_TOKEN_COUNT * getTokenBytes()));
  }

  private @Nullable HostileReport drawSizedJunk(ReportKind kind, long sizeBytes) {
    for (int i = 0; i < MAX_DRAWS; i++) {
      JunkReport junk = drawJunk(kind);
      if (junk != null && junk.getReport().sizeBytes() >= sizeBytes && !isTagged(junk)) {
        return factory.spendOnSmallerReport(junk, sizeBytes, random).getReport();
      }
    }
    return null;
  }

  /** Returns junk with no, forged, foreign, too few or lifted tokens. */
  HostileReport createUnpaidJunk(@Nullable PaidManifest honestManifest) {
    NetworkProfile profile = environment.profile();
    JunkReport paid = drawJunk(null);
    List<Token> tokens = new ArrayList<>(paid == null ? List.of() : paid.getTokens());
    long sizeBytes = paid == null ? profile.getTokenBytes() : paid.getReport().sizeBytes();
    ReportKind kind = paid == null ? ReportKind.NORMAL : paid.getReport().kind();
    switch (random.nextInt(honestManifest == null ? 4 : 5)) {
      case 0 -> tokens.clear();
      case 1 -> tokens.replaceAll(token -> withIssuerSignature(token, forgeSignature(token)));
      case 2 -> tokens.replaceAll(this::claimOtherIssuer);
      case 3 -> {
        // Only the first token, for a report that needs more.
        tokens.subList(Math.min(1, tokens.size()), tokens.size()).clear();
        long paidBytes =
            tokens.isEmpty() ? sizeBytes : factory.getDenomination(tokens.get(0)).faceValueBytes();
        sizeBytes = paidBytes + 1;
      }
      default -> {
        return liftTokens(Objects.requireNonNull(honestManifest));
      }
    }
    return new JunkReport(factory, sizeBytes, kind, tokens, random.nextLong()).getReport();
  }

  private ByteString forgeSignature(Token token) {
    return RandomBytes.generate(random, token.issuerSignature().size());
  }

  private static Token withIssuerSignature(Token token, ByteString signature) {
    return new Token(token.denominationIndex(), token.key(), signature);
  }

  /** Returns a token whose signature is genuine, but from another issuer key than it claims. */
  private Token claimOtherIssuer(Token token) {
    int index = (token.denominationIndex() + 1) % environment.profile().getDenominations().size();
    return new Token(index, token.key(), token.issuerSignature());
  }

  /** Returns junk that carries the token keys and the payment of an honest report. */
  private HostileReport liftTokens(PaidManifest honest) {
    Manifest original;
    try {
      original = Manifest.parse(honest.manifest());
    } catch (VerificationException e) {
      throw new IllegalStateException("a stored manifest does not parse", e);
    }
    long sizeBytes = Math.min(original.sizeBytes(), environment.profile().getTokenBytes());
    JunkContent content = factory.content();
    ByteString manifest =
        new Manifest(
                sizeBytes,
                content.getMerkleRoot(sizeBytes),
                original.commitment(),
                original.tokenKeys())
            .encode();
    return new HostileReport(
        Manifest.computeReportId(environment.profile().getHasher(), manifest),
        sizeBytes,
        ReportKind.NORMAL,
        () -> new PaidManifest(manifest, honest.payment()),
        () -> content.openChunks(sizeBytes, false),
        HostileReport.ALL_CHUNKS);
  }

  /** Returns a real report with its payment replaced or extended by a hostile one. */
  HostileReport replacePayment(HostileReport report, PaidManifest original) {
    JunkReport junk = drawJunk(null);
    ByteString payment = junk == null ? ByteString.EMPTY : junk.getPaidManifest().payment();
    boolean isExtended = !payment.isEmpty() && random.nextBoolean();
    ByteString onePayment =
        payment.substring(0, Math.min(payment.size(), Manifest.PAYMENT_BYTES_PER_TOKEN));
    return report.withManifest(
        new PaidManifest(
            original.manifest(), isExtended ? original.payment().concat(onePayment) : payment));
  }

  HostileReport corruptChunks(HostileReport report) {
    return report.withChunks(() -> factory.content().openChunks(report.sizeBytes(), true));
  }

  /** Returns a report that stops after no chunk, one chunk, or all but its last. */
  HostileReport stallChunks(HostileReport report) {
    int lastIndex = ChunkLayout.countChunks(report.sizeBytes()) - 1;
    int choice = random.nextInt(8);
    return report.withMaxChunkCount(choice < 2 ? Math.min(choice, lastIndex) : lastIndex);
  }
}
