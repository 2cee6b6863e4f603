package dev.genlock.harness.verify;

import java.util.Locale;

/** The planned changes that {@link Verification} makes, alone and with faults in their middle. */
public enum ClusterChange {
  /** Starts one more store node in each zone. */
  ADD_STORES,
  /** Drains, removes and stops one store node of each zone. */
  REMOVE_STORES,
  /** Moves a node's voters and caches away, and cancels the drain so that they return. */
  DRAIN_STORE,
  RESHARD,
  /** Reshards a keyspace to too few shards, which makes the planner reshard it again. */
  AUTOMATIC_RESHARD;

  boolean mayOverlap(Fault fault) {
    // A lost node is rebuilt on the one spare node, which a drain needs too.
    return this != DRAIN_STORE || fault != Fault.LOSE_STORE;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
