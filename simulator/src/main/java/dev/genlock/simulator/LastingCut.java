package dev.genlock.simulator;

import dev.genlock.core.image.Address;
import dev.genlock.core.image.Roster;
import dev.genlock.harness.history.DataCall;
import dev.genlock.harness.history.EventCall;
import dev.genlock.harness.history.Operation;
import dev.genlock.simulator.machine.Scheduler;
import dev.genlock.simulator.machine.SimulatedHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;

/**
 * Cuts one direction or one port of one node, from a random time of the fault period until long
 * after it. The other nodes must serve again while the cut lasts.
 */
final class LastingCut {
  private static final long SECOND_NANOS = 1_000_000_000L;

  /** The length of the interval in which the checked calls begin. */
  private static final long CHECKED_NANOS = 3 * SECOND_NANOS;

  /** The time from the end of that interval to the end of the cut, by which they must succeed. */
  private static final long COMPLETION_NANOS = 7 * SECOND_NANOS;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final long checkStartNanos;

  private final Kind kind;

  /** The store nodes of which the cluster must do without one. */
  private final List<String> cutStoreIds = new ArrayList<>();

  private boolean hasConnectedMajority;

  private enum Kind {
    STORE_AND_ONE_STORE,
    STORE_AND_ALL_STORES,
    STORE_AND_REGISTRY_LEADER,
    STORE_AND_ALL_REGISTRIES,
    REGISTRY_AND_ALL_STORES,
    REGISTRY_AND_ALL_REGISTRIES,
    PEER_PORT,
    CLIENT_PORT,
    REGISTRY_PORT
  }

  /** Begins within {@code faultNanos}. Calls are checked from {@code recoveryNanos} after those. */
  LastingCut(
      SimulatedCluster cluster, RandomGenerator random, long faultNanos, long recoveryNanos) {
    this.cluster = cluster;
    this.random = random;
    scheduler = cluster.scheduler;
    kind = pickElement(List.of(Kind.values()));
    checkStartNanos = scheduler.getNowNanos() + faultNanos + recoveryNanos;
    scheduler.schedule(random.nextLong(faultNanos), this::beginCut);
    scheduler.schedule(faultNanos + recoveryNanos, this::beginCheck);
  }

  /** Returns the time after which no checked call begins. */
  long getCheckEndNanos() {
    return checkStartNanos + CHECKED_NANOS;
  }

  long getEndNanos() {
    return getCheckEndNanos() + COMPLETION_NANOS;
  }

  void checkOperation(Operation operation) {
    if (!hasConnectedMajority
        || operation.invokeNanos() < checkStartNanos
        || operation.invokeNanos() > getCheckEndNanos()
        || !isChecked(operation.call())) {
      return;
    }
    scheduler.incrementCounter("lasting_cut.checked_call");
    if (operation.hasUnknownOutcome() || operation.completeNanos() > getEndNanos()) {
      scheduler.reportFailure(
          new IllegalStateException(
              "LIVENESS: the majority did not serve during a lasting cut: %s, %s"
                  .formatted(kind, operation)));
    }
  }

  private static boolean isChecked(Operation.Call call) {
    return switch (call) {
      case Operation.Read _,
          DataCall.Lookup _,
          Operation.Write _,
          DataCall.Push _,
          EventCall.PushEvents _,
          EventCall.ReadAggregates _ ->
          true;
      default -> false;
    };
  }

  private void beginCheck() {
    hasConnectedMajority =
        cutStoreIds.isEmpty() || !cutStoreIds.stream().allMatch(this::isRequired);
    scheduler.incrementCounter(
        hasConnectedMajority ? "lasting_cut.with_majority" : "lasting_cut.without_majority");
  }

  /**
   * Returns whether the other faults have left a shard without a majority of current replicas on
   * other nodes, and without a running one that could be copied.
   */
  private boolean isRequired(String nodeId) {
    for (Roster roster : cluster.getImage().rosters().values()) {
      List<String> otherIds = roster.durable().stream().filter(id -> !id.equals(nodeId)).toList();
      if (otherIds.size() < roster.getMajority()
          && roster.durable().contains(nodeId)
          && otherIds.stream().allMatch(id -> roster.findReader(id) == null)) {
        return true;
      }
    }
    return false;
  }

  private void beginCut() {
    SimulatedStoreServer store = pickElement(cluster.storeServers);
    int leaderIndex =
        cluster.registryServers.stream()
            .map(Server::getHost)
            .toList()
            .indexOf(cluster.consensus.findLeaderHost());
    int registryIndex = Math.max(0, leaderIndex);
    Server registry = cluster.registryServers.get(registryIndex);
    scheduler.incrementCounter("lasting_cut." + kind.name().toLowerCase(Locale.ROOT));
    scheduler.trace("fault", () -> "LASTING_CUT of the kind " + kind);
    switch (kind) {
      case STORE_AND_ONE_STORE -> {
        List<SimulatedStoreServer> peers =
            cluster.storeServers.stream().filter(peer -> !peer.equals(store)).toList();
        SimulatedStoreServer peer = pickElement(peers);
        cutStoreIds.add(peer.getHost().getName());
        cutOneDirection(store, List.of(peer));
      }
      case STORE_AND_ALL_STORES -> cutOneDirection(store, cluster.storeServers);
      case STORE_AND_REGISTRY_LEADER -> cutOneDirection(store, List.of(registry));
      case STORE_AND_ALL_REGISTRIES -> cutOneDirection(store, cluster.registryServers);
      case REGISTRY_AND_ALL_STORES -> cutOneDirection(registry, cluster.storeServers);
      case REGISTRY_AND_ALL_REGISTRIES -> cutOneDirection(registry, cluster.registryServers);
      case PEER_PORT -> {
        cutStoreIds.add(store.getHost().getName());
        blockPort(store.getPeerAddress());
      }
      case CLIENT_PORT -> blockPort(store.getClientAddress());
      case REGISTRY_PORT -> blockPort(cluster.registryAddresses.get(registryIndex));
    }
  }

  private void cutOneDirection(Server node, List<? extends Server> others) {
    if (node instanceof SimulatedStoreServer) {
      cutStoreIds.add(node.getHost().getName());
    }
    boolean outbound = random.nextBoolean();
    boolean retransmits = random.nextBoolean();
    for (Server other : others) {
      if (!other.equals(node)) {
        SimulatedHost from = (outbound ? node : other).getHost();
        SimulatedHost to = (outbound ? other : node).getHost();
        scheduler.trace(from.getName(), () -> "cannot reach " + to.getName());
        cluster.network.cut(from, to, getEndNanos() - scheduler.getNowNanos(), retransmits);
      }
    }
  }

  private void blockPort(Address address) {
    scheduler.trace(address.host(), () -> "has the blocked port " + address.port());
    cluster.network.blockPort(address);
    scheduler.schedule(
        getEndNanos() - scheduler.getNowNanos(), () -> cluster.network.unblockPort(address));
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
