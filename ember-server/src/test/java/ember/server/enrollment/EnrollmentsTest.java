package ember.server.enrollment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import ember.disk.fake.FakeDisk;
import ember.server.store.DirectoryStore;
import ember.server.store.ObjectStore;
import ember.server.store.Spool;
import ember.server.store.StoreProto;
import ember.server.task.ParallelIo;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;

class EnrollmentsTest {
  private static final Invitation INVITATION =
      new Invitation("0123456789abcdef", new Grant("", 0, false), 0);

  /** Lets one store operation at a time through, in an order that a bit pattern chooses. */
  private static final class Interleaving {
    private final boolean[] isFinished = new boolean[2];
    private int pattern;

    Interleaving(int pattern) {
      this.pattern = pattern;
    }

    synchronized Object runInTurn(int serverIndex, Callable<Object> operation) throws Exception {
      while ((pattern & 1) != serverIndex && !isFinished[1 - serverIndex]) {
        wait();
      }
      pattern >>= 1;
      notifyAll();
      return operation.call();
    }

    synchronized void finishServer(int serverIndex) {
      isFinished[serverIndex] = true;
      notifyAll();
    }
  }

  private static StoreProto.Enrollment createRequest(int serverIndex) {
    return StoreProto.Enrollment.newBuilder()
        .setRequestHash(ByteString.copyFromUtf8("request " + serverIndex))
        .build();
  }

  private static boolean claimInTurn(ObjectStore store, Interleaving order, int serverIndex)
      throws IOException {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          try {
            return order.runInTurn(serverIndex, () -> method.invoke(store, arguments));
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    Class<?>[] interfaces = {ObjectStore.class};
    Object orderedStore =
        Proxy.newProxyInstance(interfaces[0].getClassLoader(), interfaces, handler);
    try {
      return new Enrollments((ObjectStore) orderedStore)
          .claimInvitation(INVITATION, createRequest(serverIndex));
    } finally {
      order.finishServer(serverIndex);
    }
  }

  private static ObjectStore createStore() {
    FakeDisk disk = new FakeDisk();
    return new DirectoryStore(disk, Path.of("/store"), new Spool(disk, Path.of("/spool")));
  }

  @Test
  void twoServersGrantOneInvitationExactlyOnceInAnyInterleaving() throws IOException {
    ParallelIo servers = ParallelIo.createDefault();
    Set<List<Boolean>> outcomes = new HashSet<>();
    Random random = new Random(1);
    // Every order of the first 10 operations, each with a random order of the later ones.
    for (int prefix = 0; prefix < 1 << 10; prefix++) {
      int pattern = random.nextInt() << 10 | prefix;
      ObjectStore store = createStore();
      Interleaving order = new Interleaving(pattern);

      List<Boolean> outcome = servers.mapItems(List.of(0, 1), i -> claimInTurn(store, order, i));

      outcomes.add(outcome);
      for (int index = 0; index < 2; index++) {
        assertThat(new Enrollments(store).claimInvitation(INVITATION, createRequest(index)))
            .as("the retry of request %d after pattern %d", index, pattern)
            .isEqualTo(outcome.get(index));
      }
    }
    assertThat(outcomes).containsExactlyInAnyOrder(List.of(true, false), List.of(false, true));
  }

  private static void putClaim(ObjectStore store, int serverIndex, String roundSuffix)
      throws IOException {
    String hash =
        HexFormat.of().formatHex(createRequest(serverIndex).getRequestHash().toByteArray());
    store.putObject("claims/01/" + INVITATION.id() + "." + hash + roundSuffix, new byte[0]);
  }

  @Test
  void resolvesClaimsThatBlockedEachOtherInReleasedFormat() throws IOException {
    ObjectStore store = createStore();
    putClaim(store, 0, "");
    putClaim(store, 1, "");

    assertThat(new Enrollments(store).claimInvitation(INVITATION, createRequest(0))).isFalse();
    assertThat(new Enrollments(store).claimInvitation(INVITATION, createRequest(1))).isTrue();
  }

  @Test
  void yieldsToReleasedServerThatMayHaveEnrolled() throws IOException {
    ObjectStore store = createStore();
    putClaim(store, 0, "");
    putClaim(store, 1, ".0");

    assertThat(new Enrollments(store).claimInvitation(INVITATION, createRequest(1))).isFalse();
    assertThat(new Enrollments(store).claimInvitation(INVITATION, createRequest(0))).isTrue();
  }
}
