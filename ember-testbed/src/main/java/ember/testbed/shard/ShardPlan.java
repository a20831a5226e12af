package ember.testbed.shard;

import ember.link.HostPort;
import ember.simulator.scenario.Role;
import ember.simulator.scenario.Scenario;
import java.util.List;

/**
 * Which shard runs which node. The first shard runs the server and writes the result.
 *
 * @param index of this shard, from 0
 * @param hosts the address on which each shard listens
 */
public record ShardPlan(int index, List<HostPort> hosts) {
  /** A run on one machine, which opens no listener. */
  public static final ShardPlan SINGLE =
      new ShardPlan(0, List.of(new HostPort(HostPort.LOOPBACK_HOST, 0)));

  public ShardPlan {
    hosts = List.copyOf(hosts);
    if (index < 0 || index >= hosts.size()) {
      throw new IllegalArgumentException(
          "shard " + (index + 1) + " is not between 1 and " + hosts.size());
    }
    if (hosts.stream().distinct().count() < hosts.size()) {
      throw new IllegalArgumentException("two shards have the same address in " + hosts);
    }
  }

  public boolean isFirst() {
    return index == 0;
  }

  public boolean isSplit() {
    return hosts.size() > 1;
  }

  /**
   * Phones are split in contiguous blocks, because neighbours meet most often. Couriers, which move
   * the most bytes and have adjacent indexes, are spread round-robin.
   */
  public int findShard(Scenario scenario, int node) {
    if (node == Scenario.SERVER) {
      return 0;
    }
    return scenario.phones().get(node).role() == Role.COURIER
        ? node % hosts.size()
        : (int) ((long) node * hosts.size() / scenario.phones().size());
  }

  public boolean isLocal(Scenario scenario, int node) {
    return findShard(scenario, node) == index;
  }

  /** Returns where the server enrolls phones: the first host, one port above every shard's. */
  public HostPort getEnrollmentAddress() {
    int maxPort = hosts.stream().mapToInt(HostPort::port).max().orElseThrow();
    return new HostPort(hosts.get(0).host(), isSplit() ? maxPort + 1 : 0);
  }
}
