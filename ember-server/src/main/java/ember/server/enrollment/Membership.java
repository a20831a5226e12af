package ember.server.enrollment;

import ember.core.network.NetworkProfile;
import ember.server.store.ObjectStore;
import ember.server.store.StoreDirectories;
import ember.server.store.StoreProto;
import ember.server.store.StoredMessages;
import ember.server.task.ParallelIo;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Lists, revokes, suspends and reinstates invitations. It works while servers run. Thread-safe. */
public final class Membership {
  private static final String REVOCATIONS = "revocations";

  /**
   * One invitation as the coordinator sees it.
   *
   * @param lastVisit when its courier last connected; null for other phones
   */
  public record Member(Invitation invitation, InvitationState state, @Nullable Instant lastVisit) {}

  private final ObjectStore store;
  private final Invitations invitations;
  private final Enrollments enrollments;

  public Membership(ObjectStore store, NetworkProfile profile) {
    this.store = store;
    this.invitations = new Invitations(store, profile);
    this.enrollments = new Enrollments(store);
  }

  public Invitations getInvitations() {
    return invitations;
  }

  Enrollments getEnrollments() {
    return enrollments;
  }

  /** Lists every invitation, oldest first. */
  public List<Member> listMembers() throws IOException {
    Set<String> usedIds = enrollments.listUsedIds();
    Map<String, InvitationState> blockedStates = listBlockedStates();
    List<Member> members = new ArrayList<>();
    for (Invitation invitation : invitations.listInvitations()) {
      boolean isUsed = usedIds.contains(invitation.id());
      InvitationState state =
          blockedStates.getOrDefault(
              invitation.id(), isUsed ? InvitationState.USED : InvitationState.OPEN);
      Instant lastVisit =
          isUsed && invitation.grant().isCourier()
              ? InvitationKeys.findTime(store, StoreDirectories.VISITS, invitation.id())
              : null;
      members.add(new Member(invitation, state, lastVisit));
    }
    return members;
  }

  /** Returns the state of each revoked or suspended invitation, by its ID. */
  Map<String, InvitationState> listBlockedStates() throws IOException {
    Map<String, InvitationState> states = new HashMap<>();
    for (StoreProto.Suspension suspension : readSuspensions().values()) {
      suspension.getInvitationIdsList().forEach(id -> states.put(id, InvitationState.SUSPENDED));
    }
    InvitationKeys.listIds(store, REVOCATIONS)
        .forEach(id -> states.put(id, InvitationState.REVOKED));
    return states;
  }

  /** Revokes for good. Running servers apply it to new connections, and to open ones in seconds. */
  public void revokeInvitations(Collection<String> invitationIds) throws IOException {
    ParallelIo.createDefault()
        .forEachItem(invitationIds, id -> InvitationKeys.putCurrentTime(store, REVOCATIONS, id));
    store.syncWrites();
  }

  /** Suspends the open invitations and the couriers, and returns how many those are. */
  public int suspendRevivableInvitations() throws IOException {
    List<String> ids = new ArrayList<>();
    for (Member member : listMembers()) {
      if (member.state() == InvitationState.OPEN
          || (member.state() == InvitationState.USED && member.invitation().grant().isCourier())) {
        ids.add(member.invitation().id());
      }
    }
    StoredMessages.putMessage(
        store,
        StoreDirectories.SUSPENSIONS + "/" + UUID.randomUUID() + ".list",
        StoreProto.Suspension.newBuilder()
            .setCreatedUnixMillis(System.currentTimeMillis())
            .addAllInvitationIds(ids)
            .build());
    store.syncWrites();
    return ids.size();
  }

  /** Suspends, unless a suspension since {@code unixMillis} already accounts for the restore. */
  public synchronized void suspendForRestoreAfter(long unixMillis) throws IOException {
    if (readSuspensions().values().stream().allMatch(s -> s.getCreatedUnixMillis() < unixMillis)) {
      LoggerFactory.getLogger(Membership.class)
          .error(
              "suspended {} open invitations and couriers; see 'ember invitation reinstate --help'",
              suspendRevivableInvitations());
    }
  }

  /** Ends the suspension of the given invitations. A revoked one stays revoked. */
  public void reinstateInvitations(Set<String> invitationIds) throws IOException {
    for (Map.Entry<String, StoreProto.Suspension> entry : readSuspensions().entrySet()) {
      List<String> remainingIds = new ArrayList<>(entry.getValue().getInvitationIdsList());
      if (remainingIds.removeIf(invitationIds::contains)) {
        StoredMessages.putMessage(
            store,
            entry.getKey(),
            entry.getValue().toBuilder()
                .clearInvitationIds()
                .addAllInvitationIds(remainingIds)
                .build());
      }
    }
    store.syncWrites();
  }

  private Map<String, StoreProto.Suspension> readSuspensions() throws IOException {
    Map<String, StoreProto.Suspension> suspensions = new HashMap<>();
    for (String name : store.listNames(StoreDirectories.SUSPENSIONS)) {
      String key = StoreDirectories.SUSPENSIONS + "/" + name;
      suspensions.put(key, StoredMessages.readMessage(store, key, StoreProto.Suspension.parser()));
    }
    return suspensions;
  }

  void recordVisit(String invitationId) throws IOException {
    InvitationKeys.putCurrentTime(store, StoreDirectories.VISITS, invitationId);
  }
}
