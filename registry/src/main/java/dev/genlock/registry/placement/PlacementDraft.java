package dev.genlock.registry.placement;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.registry.roster.MemberHealth;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The targets under change in one planning pass, and the copies and memory that they commit each
 * node to. It is the throttle: a change is refused while a node is busy or would run out of memory.
 */
final class PlacementDraft {
  /** Why a replica is copied, which decides how much a node may take on. */
  enum Purpose {
    /** Restores the replication factor, or empties a draining node. */
    REPAIR(4, CapacityModel.Limit.REPAIR),
    REBALANCE(2, CapacityModel.Limit.REDISTRIBUTION),
    CACHE(4, CapacityModel.Limit.NEW_CACHE);

    private final int maxCopiesPerNode;
    private final CapacityModel.Limit memoryLimit;

    Purpose(int maxCopiesPerNode, CapacityModel.Limit memoryLimit) {
      this.maxCopiesPerNode = maxCopiesPerNode;
      this.memoryLimit = memoryLimit;
    }
  }

  private final ClusterImage image;
  private final ClusterLoad load;
  private final Map<Integer, Roster.Target> changedTargets = new TreeMap<>();
  private final Map<String, Integer> incomingCounts = new HashMap<>();
  private final Map<String, Integer> outgoingCounts = new HashMap<>();
  private final Map<String, Long> promisedBytes = new HashMap<>();
  private final MemberHealth health;

  PlacementDraft(ClusterImage image, ClusterLoad load) {
    this.image = image;
    this.load = load;
    this.health = new MemberHealth(image.nodes());
    for (Roster roster : image.rosters().values()) {
      if (hasPrimary(roster)) {
        findJoiners(roster, roster.target()).forEach(id -> countCopy(roster, roster.target(), id));
      }
    }
  }

  ClusterImage getImage() {
    return image;
  }

  Roster.Target getTarget(Roster roster) {
    return changedTargets.getOrDefault(roster.shardId(), roster.target());
  }

  boolean hasPrimary(Roster roster) {
    return health.findPrimaryCandidates(roster).contains(roster.primary());
  }

  /** Returns true if the voters of the shard are those of its target, and all are durable. */
  boolean isSettled(Roster roster) {
    List<String> voters = getTarget(roster).voters();
    return roster.voters().size() == voters.size() && roster.durable().equals(voters);
  }

  /** Returns the memory that {@code nodeId} uses, and will use for the copies under way. */
  long getCommittedBytes(String nodeId) {
    return load.getMemoryCommittedBytes(nodeId) + promisedBytes.getOrDefault(nodeId, 0L);
  }

  /** Returns true if a cache of {@code byteCount} leaves {@code node} its reserve. */
  boolean hasRoomForCache(NodeInfo node, long byteCount) {
    return hasRoom(node, byteCount, Purpose.CACHE);
  }

  private boolean hasRoom(NodeInfo node, long byteCount, Purpose purpose) {
    return getCommittedBytes(node.id()) + byteCount
        <= purpose.memoryLimit.getBytes(node.memoryLimitBytes());
  }

  /** Changes the target and returns true, unless the copies that it needs exceed a limit. */
  boolean trySetTarget(Roster roster, Roster.Target target, Purpose purpose) {
    List<String> joiners = findJoiners(roster, target);
    joiners.removeAll(findJoiners(roster, getTarget(roster)));
    if (!joiners.isEmpty()
        && outgoingCounts.getOrDefault(roster.primary(), 0) >= purpose.maxCopiesPerNode) {
      return false;
    }
    for (String nodeId : joiners) {
      NodeInfo node = Objects.requireNonNull(image.nodes().get(nodeId));
      if (incomingCounts.getOrDefault(nodeId, 0) >= purpose.maxCopiesPerNode
          || !hasRoom(node, getCopyBytes(roster, target, nodeId), purpose)) {
        return false;
      }
    }
    joiners.forEach(nodeId -> countCopy(roster, target, nodeId));
    changedTargets.put(roster.shardId(), target);
    return true;
  }

  /** Removes one cache from the target, which needs no copy and is never refused. */
  void removeCache(Roster roster, String nodeId) {
    Roster.Target target = getTarget(roster);
    List<String> caches = target.caches().stream().filter(id -> !id.equals(nodeId)).toList();
    changedTargets.put(
        roster.shardId(), new Roster.Target(target.primary(), target.voters(), caches));
    promisedBytes.merge(nodeId, -load.getShard(roster.shardId()).getViewMemoryBytes(), Long::sum);
  }

  List<TargetChange> getChanges() {
    List<TargetChange> changes = new ArrayList<>();
    changedTargets.forEach(
        (shardId, target) -> {
          Roster.Target expected = Objects.requireNonNull(image.rosters().get(shardId)).target();
          if (!target.equals(expected)) {
            changes.add(new TargetChange(shardId, expected, target));
          }
        });
    return changes;
  }

  /** Returns the live members of {@code target} that still need a copy of the shard. */
  private List<String> findJoiners(Roster roster, Roster.Target target) {
    List<String> joiners = new ArrayList<>(target.caches());
    roster.readers().forEach(reader -> joiners.remove(reader.nodeId()));
    target.voters().stream().filter(id -> !roster.durable().contains(id)).forEach(joiners::add);
    joiners.removeIf(id -> !health.isLive(id));
    return joiners;
  }

  private void countCopy(Roster roster, Roster.Target target, String nodeId) {
    incomingCounts.merge(nodeId, 1, Integer::sum);
    outgoingCounts.merge(roster.primary(), 1, Integer::sum);
    promisedBytes.merge(nodeId, getCopyBytes(roster, target, nodeId), Long::sum);
  }

  private long getCopyBytes(Roster roster, Roster.Target target, String nodeId) {
    ClusterLoad.Shard shard = load.getShard(roster.shardId());
    return target.voters().contains(nodeId) ? shard.memoryBytes() : shard.getViewMemoryBytes();
  }
}
