package dev.genlock.harness.verify;

import java.util.Locale;

/** The faults that {@link Verification} injects into real processes. */
public enum Fault {
  KILL_STORE(Target.STORE, Group.NONE),
  /** Keeps a store node down until its replicas have been rebuilt on the others. */
  LOSE_STORE(Target.STORE, Group.ALONE),
  KILL_REGISTRY_LEADER(Target.REGISTRY_LEADER, Group.REGISTRY_RESTART),
  KILL_LEADER_IN_PROMOTION(Target.REGISTRY_LEADER, Group.ALONE),
  /** Kills every registry node. */
  KILL_REGISTRY(Target.REGISTRY, Group.ALONE),
  /** Pauses every registry node. */
  PAUSE_REGISTRY(Target.REGISTRY, Group.ALONE),
  /**
   * Cuts the registry nodes off from all other processes. With a partition, that makes three
   * groups.
   */
  ISOLATE_REGISTRY(Target.REGISTRY, Group.NONE),
  KILL_GATEWAY(Target.GATEWAY, Group.NONE),
  KILL_ALL(Target.STORE, Group.ALONE),
  /** All nodes restart, one store node with an empty disk. */
  KILL_ALL_WIPE_DISK(Target.STORE, Group.ALONE),
  /** All nodes restart, one store node and one registry node with an old disk. */
  KILL_ALL_OLD_DISKS(Target.STORE, Group.ALONE),
  PAUSE_STORE(Target.STORE, Group.NONE),
  PAUSE_REGISTRY_LEADER(Target.REGISTRY_LEADER, Group.NONE),
  PAUSE_CLIENT(Target.CLIENT, Group.NONE),
  PAUSE_GATEWAY(Target.GATEWAY, Group.NONE),
  /** Cuts a store node off from the other nodes, but not from its clients. */
  ISOLATE_STORE(Target.STORE, Group.NONE),
  ISOLATE_REGISTRY_LEADER(Target.REGISTRY_LEADER, Group.NONE),
  PARTITION(Target.ANY, Group.NONE),
  ONE_WAY_PARTITION(Target.ANY, Group.NONE),
  WIPE_STORE_DISK(Target.STORE, Group.STORE_DATA_LOSS),
  OLD_STORE_DISK(Target.STORE, Group.STORE_DATA_LOSS),
  CORRUPT_STORE_FILE(Target.STORE, Group.STORE_DATA_LOSS),
  FULL_STORE_DISK(Target.STORE, Group.NONE),
  WIPE_REGISTRY_DISK(Target.REGISTRY, Group.REGISTRY_RESTART),
  OLD_REGISTRY_DISK(Target.REGISTRY, Group.REGISTRY_RESTART),
  CORRUPT_REGISTRY_FILE(Target.REGISTRY, Group.REGISTRY_RESTART),
  FULL_REGISTRY_DISK(Target.REGISTRY, Group.REGISTRY_RESTART),
  /** Kills a node inside a write, and again inside the first write of its recovery. */
  TEAR_STORE_WRITES(Target.STORE, Group.NONE),
  TEAR_REGISTRY_WRITES(Target.REGISTRY, Group.REGISTRY_RESTART),
  TEAR_ALL_WRITES(Target.STORE, Group.ALONE),
  /** Fails one sync of a node's log, whose data the node must write again. */
  FAIL_STORE_SYNC(Target.STORE, Group.NONE),
  FAIL_REGISTRY_SYNC(Target.REGISTRY, Group.REGISTRY_RESTART),
  FAIL_ALL_SYNCS(Target.STORE, Group.ALONE),
  CLOCK_STEP(Target.ANY, Group.WALL_CLOCK),
  /** Kills the store and registry nodes of one zone. */
  KILL_ZONE(Target.STORE, Group.ALONE),
  /** Cuts the store and registry nodes of one zone off from the other nodes. */
  ISOLATE_ZONE(Target.STORE, Group.NONE),
  /** Stops each store and registry node in turn with SIGTERM, and waits for its recovery. */
  ROLLING_RESTART(Target.STORE, Group.ALONE);

  /** The process that a fault is applied to. */
  enum Target {
    STORE,
    REGISTRY,
    REGISTRY_LEADER,
    GATEWAY,
    CLIENT,
    ANY
  }

  /** Two faults of one group, other than NONE, would exceed what the cluster tolerates. */
  enum Group {
    NONE,
    ALONE,
    STORE_DATA_LOSS,
    REGISTRY_RESTART,
    WALL_CLOCK
  }

  private final Target target;
  private final Group group;

  Fault(Target target, Group group) {
    this.target = target;
    this.group = group;
  }

  Target getTarget() {
    return target;
  }

  boolean mayOverlap(Fault other) {
    return group != Group.ALONE
        && other.group != Group.ALONE
        && (group == Group.NONE || group != other.group);
  }

  /** Returns whether reads are promised to continue while this is the only fault. */
  boolean keepsReadsAvailable() {
    return switch (this) {
      case KILL_ALL,
          KILL_ALL_WIPE_DISK,
          KILL_ALL_OLD_DISKS,
          TEAR_ALL_WRITES,
          FAIL_ALL_SYNCS,
          PARTITION,
          ONE_WAY_PARTITION ->
          false;
      default -> true;
    };
  }

  boolean needsNamespaces() {
    return switch (this) {
      case ISOLATE_STORE,
          ISOLATE_ZONE,
          ISOLATE_REGISTRY,
          ISOLATE_REGISTRY_LEADER,
          PARTITION,
          ONE_WAY_PARTITION,
          FULL_STORE_DISK,
          FULL_REGISTRY_DISK ->
          true;
      default -> false;
    };
  }

  boolean needsCompiler() {
    return switch (this) {
      case TEAR_STORE_WRITES,
          TEAR_REGISTRY_WRITES,
          TEAR_ALL_WRITES,
          FAIL_STORE_SYNC,
          FAIL_REGISTRY_SYNC,
          FAIL_ALL_SYNCS ->
          true;
      default -> false;
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
