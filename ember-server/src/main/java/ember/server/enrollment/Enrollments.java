package ember.server.enrollment;

import ember.server.store.ObjectStore;
import ember.server.store.StoreProto;
import ember.server.store.StoredMessages;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Binds each invitation to exactly one request, on any number of servers and without a conditional
 * write. The servers agree in rounds: each writes a claim, lists the claims, and adopts the leading
 * one. A request has won once no other has a claim in its round or the one before. Thread-safe.
 */
final class Enrollments {
  private static final String PHONE_DIRECTORY = "enrollments";
  private static final String COURIER_DIRECTORY = "couriers";
  private static final String SUFFIX = ".phone";
  private static final Pattern CLAIM_NAME =
      Pattern.compile("[0-9a-f]{16}\\.([0-9a-f]+)(?:\\.([0-9]{1,9}))?");

  /**
   * One server's support for a request.
   *
   * @param isUnnumbered whether a server of version 0.1.0 wrote it. That server enrolls if it sees
   *     no other claim, so its claim leads round 0.
   */
  private record Claim(int round, boolean isUnnumbered, String requestHash) {
    static final Comparator<Claim> RANKING =
        Comparator.comparingInt(Claim::round)
            .thenComparing(Claim::isUnnumbered)
            .thenComparing(Claim::requestHash);
  }

  private final ObjectStore store;

  Enrollments(ObjectStore store) {
    this.store = store;
  }

  /** Returns true, once that is durable, if the invitation is bound to this very request. */
  boolean claimInvitation(Invitation invitation, StoreProto.Enrollment request) throws IOException {
    String directory = invitation.grant().isCourier() ? COURIER_DIRECTORY : PHONE_DIRECTORY;
    String key = directory + "/" + invitation.id() + SUFFIX;
    String requestHash = HexFormat.of().formatHex(request.getRequestHash().toByteArray());
    StoreProto.Enrollment recorded =
        StoredMessages.findMessage(store, key, StoreProto.Enrollment.parser());
    boolean isBound =
        recorded != null
            ? recorded.getRequestHash().equals(request.getRequestHash())
            : electRequest(invitation.id(), requestHash).equals(requestHash);
    if (isBound) {
      // Also on a retry: a crash may have left the record readable but not durable.
      StoredMessages.putMessage(store, key, recorded != null ? recorded : request);
      store.syncWrites();
    }
    return isBound;
  }

  /** Returns the hash of the winning request, which is the same for every caller. */
  private String electRequest(String invitationId, String ownRequestHash) throws IOException {
    String directory = "claims/" + invitationId.substring(0, 2);
    Claim leader =
        listClaims(directory, invitationId).stream()
            .max(Claim.RANKING)
            .orElse(new Claim(0, false, ownRequestHash));
    int round = leader.round();
    while (true) {
      Claim own = new Claim(round, false, leader.requestHash());
      store.putObject(
          directory + "/" + invitationId + "." + own.requestHash() + "." + round, new byte[0]);
      List<Claim> claims = listClaims(directory, invitationId);
      claims.add(own);
      claims.removeIf(claim -> claim.round() < own.round() - 1);
      if (round > 0
          && claims.stream().map(Claim::requestHash).allMatch(own.requestHash()::equals)) {
        return own.requestHash();
      }
      // A server enters the next round only with a request that it has itself claimed in this one.
      leader = Collections.max(claims, Claim.RANKING);
      boolean isLeading = leader.round() == round && leader.requestHash().equals(own.requestHash());
      round = isLeading ? round + 1 : leader.round();
    }
  }

  private List<Claim> listClaims(String directory, String invitationId) throws IOException {
    List<Claim> claims = new ArrayList<>();
    for (String name : store.listNames(directory, invitationId)) {
      Matcher matcher = CLAIM_NAME.matcher(name);
      if (matcher.matches()) {
        String round = matcher.group(2);
        claims.add(
            new Claim(
                round == null ? 0 : Integer.parseInt(round), round == null, matcher.group(1)));
      }
    }
    return claims;
  }

  Set<String> listCourierIds() throws IOException {
    return InvitationKeys.listIds(store, COURIER_DIRECTORY);
  }

  Set<String> listUsedIds() throws IOException {
    Set<String> ids = InvitationKeys.listIds(store, PHONE_DIRECTORY);
    ids.addAll(listCourierIds());
    return ids;
  }

  StoreProto.Enrollment readCourier(String invitationId) throws IOException {
    return StoredMessages.readMessage(
        store, COURIER_DIRECTORY + "/" + invitationId + SUFFIX, StoreProto.Enrollment.parser());
  }
}
