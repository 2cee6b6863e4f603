package dev.genlock.harness.bench;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.genlock.launcher.cluster.ClusterOptions;
import java.util.Locale;

/** What goes wrong in a run of the benchmark. All but the overload begin after a third of it. */
public enum BenchFault {
  /** A run to compare the others with. */
  NONE,
  /** A store node gets SIGKILL. */
  KILL,
  /** A store node gets SIGSTOP. */
  PAUSE,
  /** All packets to and from a store node are dropped. */
  CUT_OFF,
  /** As {@link #CUT_OFF}, but the clients still reach the node. */
  ISOLATE,
  KILL_REGISTRY_LEADER,
  /** Every registry node gets SIGKILL. */
  KILL_REGISTRY,
  /** Every registry node gets SIGSTOP. */
  PAUSE_REGISTRY,
  /** All packets between the registry nodes and the other nodes are dropped. */
  ISOLATE_REGISTRY,
  /** The registry leader gets SIGKILL as soon as it has acknowledged the mass rollback. */
  KILL_LEADER_IN_ROLLBACK,
  /** See {@link NewServerRun}. */
  NEW_SERVER,
  /** See {@link OutageRun}. */
  OUTAGE,
  /** A store node is killed and started again at once. */
  RESTART,
  /** All nodes are killed and started again at once. */
  RESTART_ALL,
  /** A store node is killed, and stays down until its replicas are rebuilt on the others. */
  LOSE,
  /** See {@link OverloadRun}. */
  OVERLOAD,
  /** As many store nodes again are started, up to the limit of a local cluster. */
  DOUBLE_STORES,
  /** The last store node is drained, removed and stopped. */
  DRAIN,
  /** Every registry and store node is stopped and started, one at a time. */
  ROLLING_RESTART,
  /** All packets to and from the nodes of one zone are dropped for 20 s. */
  CUT_OFF_ZONE,
  /** See {@link DataReplacement}. */
  REPLACE,
  /** See {@link DataErasure}. */
  ERASE;

  /** The share of the capacity at which faults are measured. */
  static final double CAPACITY_FRACTION = 0.6;

  public boolean needsNamespaces() {
    return this == CUT_OFF || this == ISOLATE || this == CUT_OFF_ZONE || this == ISOLATE_REGISTRY;
  }

  boolean stopsRegistry() {
    return this == KILL_REGISTRY || this == PAUSE_REGISTRY || this == ISOLATE_REGISTRY;
  }

  /** Returns whether the run lasts until the change has ended. */
  boolean extendsRun() {
    return this == REPLACE
        || this == ERASE
        || this == RESTART_ALL
        || this == NEW_SERVER
        || this == OUTAGE
        || this == DOUBLE_STORES
        || this == DRAIN
        || this == ROLLING_RESTART
        || this == CUT_OFF_ZONE;
  }

  /** Returns the number of store nodes after a run that began with {@code storeNodeCount}. */
  int computeStoreNodeCount(int storeNodeCount) {
    return switch (this) {
      case DOUBLE_STORES -> Math.min(2 * storeNodeCount, ClusterOptions.MAX_STORE_NODE_COUNT);
      case DRAIN -> storeNodeCount - 1;
      default -> storeNodeCount;
    };
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
