package ember.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ember.disk.fake.FakeDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Nodes that deny an acknowledged write, as stubs. {@code StaleNodeIT} uses Garage. */
@Timeout(120)
class StaleReplicaTest {
  private static final String KEY = "revocation.time";
  private static final byte[] CONTENT = {1};

  @AutoClose private final StubNode first = new StubNode();
  @AutoClose private final StubNode second = new StubNode();
  @AutoClose private final StubNode third = new StubNode();
  private final FakeDisk disk = new FakeDisk();
  private final ReadLeases leases =
      new ReadLeases(
          new DirectoryStore(disk, Path.of("/leases"), new Spool(disk, Path.of("/spool"))),
          Duration.ZERO);
  private final List<StubNode> nodes = List.of(first, second, third);
  private final S3Replicas replicas =
      new S3Replicas(
          new S3Settings(
              "bucket", nodes.stream().map(StubNode::getUri).toList(), "region", "id", "secret"));
  private final S3Store store = new S3Store(replicas, leases);
  private final ReplicaMonitor monitor = new ReplicaMonitor(replicas, leases);

  StaleReplicaTest() throws IOException {}

  /** Stops exactly {@code downNodes}, and runs one round of the monitor's probes and update. */
  private void setDownNodes(StubNode... downNodes) throws IOException {
    nodes.forEach(node -> node.isDown = List.of(downNodes).contains(node));
    replicas.getEndpoints().forEach(endpoint -> endpoint.getLiveness().runProbe());
    monitor.updateLease();
  }

  private static void putObject(StubNode... targets) {
    Stream.of(targets).forEach(node -> node.objects.put(KEY, CONTENT));
  }

  private void assertReadsAreRefused() {
    assertThatThrownBy(() -> store.listNames(""))
        .isInstanceOf(UnconfirmedReadException.class)
        .hasMessageContaining(third.getUri().toString());
    assertThatThrownBy(() -> store.findObject(KEY)).isInstanceOf(UnconfirmedReadException.class);
  }

  @Test
  void findsObjectThatOnlyOneNodeHolds() throws IOException {
    putObject(third);

    assertThat(store.listNames("")).containsExactly(KEY);
    assertThat(store.findObject(KEY)).isEqualTo(CONTENT);
    assertThat(store.findObject("other.time")).isNull();
  }

  @Test
  void refusesReadsWithoutLeaseUnlessTheyMayBeStale() throws IOException {
    putObject(third);
    setDownNodes(third);

    assertReadsAreRefused();
    assertThat(store.allowStaleReads().listNames("")).isEmpty();
  }

  @Test
  void confirmsReadsAfterOneNodeFailsAndAfterAnotherRestarts() throws IOException {
    putObject(second, third);
    setDownNodes();
    setDownNodes(third);
    assertThat(store.findObject("other.time")).isNull();

    setDownNodes(first, third);
    setDownNodes(third);
    assertThat(store.listNames("")).containsExactly(KEY);
  }

  @Test
  void refusesReadsWhenSurvivorsLackKeyOfInventory() throws IOException {
    putObject(third);
    setDownNodes();
    setDownNodes(third);

    assertReadsAreRefused();
  }

  @Test
  void refusesReadsWhenSurvivorHadOutageSinceInventory() throws IOException {
    setDownNodes();
    setDownNodes(first);
    putObject(second, third);
    setDownNodes(first, second);
    second.objects.clear();
    setDownNodes(third);
    assertReadsAreRefused();

    setDownNodes();
    assertThat(store.listNames("")).containsExactly(KEY);
  }

  @Test
  void withdrawsLeaseWhenSurvivorRestartsWithEmptyDatabase() throws IOException {
    setDownNodes();
    putObject(second, third);
    setDownNodes(third);
    assertThat(store.listNames("")).containsExactly(KEY);

    setDownNodes(second, third);
    second.objects.clear();
    setDownNodes(third);
    assertReadsAreRefused();
  }
}
