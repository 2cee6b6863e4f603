package dev.genlock.registry.placement;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.RosterDelta;
import dev.genlock.registry.roster.MemberHealth;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The targets under change in one planning pass, and the copies and memory that they commit each
 * node to. It is the throttle: a change is refused while a node is busy or would run out of memory.
 */
final class PlacementDraft {
  /** Why a voter is copied, which decides how much a node may take on. */
  enum Purpose {
    /** Restores the replication factor, or empties a draining node. */
    REPAIR(4, CapacityModel.Limit.REPAIR),
    REBALANCE(2, CapacityModel.Limit.REDISTRIBUTION);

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
  private final Map<String, Integer> replicaCounts = new HashMap<>();
  private final Set<String> joiningCacheIds = new HashSet<>();
  private final MemberHealth health;
  private final long maxReplicaCount;

  PlacementDraft(ClusterImage image, ClusterLoad load, long minHeapBytes) {
    this.image = image;
    this.load = load;
    this.health = new MemberHealth(image.nodes());
    maxReplicaCount = CapacityModel.getMaxReplicaCount(minHeapBytes);
    for (Roster roster : image.rosters().values()) {
      roster.target().voters().forEach(id -> replicaCounts.merge(id, 1, Integer::sum));
      roster.target().caches().forEach(id -> replicaCounts.merge(id, 1, Integer::sum));
      if (!hasPrimary(roster)) {
        continue;
      }
      findJoiningVoters(roster, roster.target()).forEach(id -> countVoterCopy(roster, id));
      for (String nodeId : roster.target().caches()) {
        if (roster.isJoining(nodeId) && health.isLive(nodeId)) {
          countCacheCopy(roster, nodeId);
        }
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

  /** Returns the live nodes that have yet to become readers of a shard that they should cache. */
  Set<String> getJoiningCacheIds() {
    return Collections.unmodifiableSet(joiningCacheIds);
  }

  /**
   * Returns true if {@code shardCount} caches of {@code byteCount} leave {@code node} its reserves.
   */
  boolean hasFreeMemoryForCaches(NodeInfo node, int shardCount, long byteCount) {
    return replicaCounts.getOrDefault(node.id(), 0) + shardCount <= maxReplicaCount
        && getCommittedBytes(node.id()) + byteCount
            <= CapacityModel.getCacheLimitBytes(
                byteCount, /* isCached= */ false, node.memoryLimitBytes());
  }

  private boolean hasFreeMemory(NodeInfo node, long byteCount, CapacityModel.Limit limit) {
    return getCommittedBytes(node.id()) + byteCount <= limit.getBytes(node.memoryLimitBytes());
  }

  /** Changes the voters and returns true, unless the copies that they need exceed a limit. */
  boolean trySetTarget(Roster roster, Roster.Target target, Purpose purpose) {
    List<String> joiners = findJoiningVoters(roster, target);
    joiners.removeAll(findJoiningVoters(roster, getTarget(roster)));
    if (!joiners.isEmpty()
        && outgoingCounts.getOrDefault(roster.primary(), 0) >= purpose.maxCopiesPerNode) {
      return false;
    }
    for (String nodeId : joiners) {
      NodeInfo node = Objects.requireNonNull(image.nodes().get(nodeId));
      if (incomingCounts.getOrDefault(nodeId, 0) >= purpose.maxCopiesPerNode
          || !hasFreeMemory(
              node, load.getShard(roster.shardId()).memoryBytes(), purpose.memoryLimit)) {
        return false;
      }
    }
    joiners.forEach(nodeId -> countVoterCopy(roster, nodeId));
    changedTargets.put(roster.shardId(), target);
    return true;
  }

  /** The primaries pace the copies to caches, so this is never refused. */
  void addCache(Roster roster, String nodeId) {
    Roster.Target target = getTarget(roster);
    List<String> caches = new ArrayList<>(target.caches());
    caches.add(-1 - Collections.binarySearch(caches, nodeId), nodeId);
    changedTargets.put(roster.shardId(), target.withCaches(caches));
    replicaCounts.merge(nodeId, 1, Integer::sum);
    countCacheCopy(roster, nodeId);
  }

  void removeCaches(Roster roster, Predicate<String> isRemoved) {
    Roster.Target target = getTarget(roster);
    if (target.caches().stream().anyMatch(isRemoved)) {
      changedTargets.put(
          roster.shardId(),
          target.withCaches(target.caches().stream().filter(isRemoved.negate()).toList()));
    }
  }

  TargetChanges getChanges() {
    TargetChanges result = new TargetChanges(new ArrayList<>(), new ArrayList<>());
    changedTargets.forEach(
        (shardId, target) -> {
          Roster.Target expected = Objects.requireNonNull(image.rosters().get(shardId)).target();
          if (!target.withCaches(expected.caches()).equals(expected)) {
            result.changes().add(new TargetChange(shardId, expected, target));
          } else if (!target.equals(expected)) {
            result
                .cacheChanges()
                .add(
                    new CacheChange(
                        shardId,
                        RosterDelta.Edit.between(
                            expected.caches(), target.caches(), Comparator.naturalOrder())));
          }
        });
    for (Roster roster : image.rosters().values()) {
      RosterDelta.Edit<Roster.Reader> readers =
          RosterDelta.Edit.between(
              roster.listDelayedReaders(), listReadyReplicas(roster), Roster.READER_ORDER);
      if (!readers.added().isEmpty() || !readers.removed().isEmpty()) {
        result
            .cacheChanges()
            .add(
                new CacheChange(
                    roster.shardId(), new RosterDelta.Edit<>(List.of(), List.of()), readers));
      }
    }
    return result;
  }

  /**
   * Returns the delayed replicas that clients should read. Lagging ones stay if they outnumber both
   * the others and the voters: the voters are then the likely cause, and could not take their load.
   */
  private List<Roster.Reader> listReadyReplicas(Roster roster) {
    if (!roster.isDelayed()) {
      return List.of();
    }
    List<NodeInfo> complete =
        roster.target().caches().stream()
            .map(image.nodes()::get)
            .filter(node -> node != null && node.live() && load.isServingDelayed(node, roster))
            .toList();
    List<NodeInfo> current =
        complete.stream().filter(node -> !load.isLagging(node, roster)).toList();
    boolean doMostLag =
        complete.size() - current.size() > Math.max(current.size(), roster.voters().size());
    return (doMostLag ? complete : current)
        .stream().map(node -> new Roster.Reader(node.id(), node.incarnation())).toList();
  }

  /** Returns the live voters of {@code target} that still need a copy of the shard. */
  private List<String> findJoiningVoters(Roster roster, Roster.Target target) {
    List<String> joiners = new ArrayList<>(target.voters());
    joiners.removeIf(id -> roster.durable().contains(id) || !health.isLive(id));
    return joiners;
  }

  private void countVoterCopy(Roster roster, String nodeId) {
    incomingCounts.merge(nodeId, 1, Integer::sum);
    outgoingCounts.merge(roster.primary(), 1, Integer::sum);
    promisedBytes.merge(nodeId, load.getShard(roster.shardId()).memoryBytes(), Long::sum);
  }

  private void countCacheCopy(Roster roster, String nodeId) {
    joiningCacheIds.add(nodeId);
    promisedBytes.merge(nodeId, load.getShard(roster.shardId()).memoryBytes(), Long::sum);
  }
}
