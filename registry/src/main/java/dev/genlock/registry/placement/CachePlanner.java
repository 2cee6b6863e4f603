package dev.genlock.registry.placement;

import dev.genlock.core.image.CacheMode;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Adds and removes caches to match each keyspace's {@link CacheMode}. A node gains or loses all
 * shards of a keyspace in one change, unless it caches single hot shards.
 *
 * <p>Demand must persist before a cache is added, and must be absent far longer before one is
 * removed, because a copy costs more than an idle cache.
 */
final class CachePlanner {
  private static final long ADD_DELAY_NANOS = 2_000_000_000L;
  private static final long REMOVE_DELAY_NANOS = 300_000_000_000L;

  /**
   * The nodes that fetch their caches at once, from the present readers. More would be no faster,
   * and a node answers whole vectors only when it has every shard.
   */
  private static final int MIN_JOINING_NODE_LIMIT = 48;

  private static final int JOINERS_PER_READER = 2;

  /** Keys per second and reader below which no shard is hot. */
  private static final double MIN_HOT_READ_RATE = 500;

  /** The time for departing readers to be cleared and for the freed memory to be reported. */
  private static final long EVICTION_INTERVAL_NANOS = 10_000_000_000L;

  /** Since when a shard has had too few readers (positive sign) or too many (negative). */
  private record Imbalance(int sign, long sinceNanos) {}

  private final Map<Integer, Imbalance> imbalances = new HashMap<>();
  private final Map<String, Long> evictionNanos = new HashMap<>();

  /**
   * Runs one pass.
   *
   * @param layouts by keyspace id, in the order in which keyspaces get memory
   */
  void planCaches(
      PlacementDraft draft,
      ClusterLoad load,
      Map<Integer, KeyspaceLayout> layouts,
      Set<String> leavingIds,
      long nowNanos) {
    Map<Integer, List<Roster>> rostersByKeyspace = new LinkedHashMap<>();
    layouts.keySet().forEach(id -> rostersByKeyspace.put(id, new ArrayList<>()));
    for (Roster roster : draft.getImage().rosters().values()) {
      rostersByKeyspace.computeIfAbsent(roster.keyspaceId(), _ -> new ArrayList<>()).add(roster);
      draft.removeCaches(roster, leavingIds::contains);
    }
    imbalances.keySet().retainAll(draft.getImage().rosters().keySet());
    evictCachesOverMemoryLimit(draft, load, List.copyOf(rostersByKeyspace.values()), nowNanos);
    List<NodeInfo> nodes =
        draft.getImage().nodes().values().stream().filter(VoterLayout::isAssignable).toList();
    HotShards hotShards = new HotShards(draft, load, nodes);
    Set<String> joiningIds = new HashSet<>(draft.getJoiningCacheIds());
    layouts.forEach(
        (keyspaceId, layout) -> {
          Map<Boolean, List<Roster>> rostersByDelay =
              rostersByKeyspace.getOrDefault(keyspaceId, List.of()).stream()
                  .collect(Collectors.partitioningBy(Roster::isDelayed));
          placeDelayedReplicas(
              draft, load, rostersByDelay.getOrDefault(true, List.of()), joiningIds, nowNanos);
          List<Roster> rosters = rostersByDelay.getOrDefault(false, List.of());
          switch (layout.cacheMode()) {
            case ALL_NODES, DELAYED, CELLS ->
                cacheOnAllNodes(draft, load, rosters, nodes, joiningIds, nowNanos);
            case HOT_SHARDS ->
                rosters.forEach(roster -> resizeHotShard(draft, hotShards, roster, nowNanos));
            case NONE -> rosters.forEach(roster -> draft.removeCaches(roster, _ -> true));
          }
        });
  }

  /** A delayed shard needs its replicas whatever the demand, because its voters answer slowly. */
  private void placeDelayedReplicas(
      PlacementDraft draft,
      ClusterLoad load,
      List<Roster> rosters,
      Set<String> joiningIds,
      long nowNanos) {
    if (rosters.isEmpty()) {
      return;
    }
    Collection<NodeInfo> allNodes = draft.getImage().nodes().values();
    VoterTier tier = VoterTier.select(allNodes, rosters.getFirst().target().voters().size());
    rosters.forEach(roster -> draft.removeCaches(roster, tier.voterIds()::contains));
    cacheOnAllNodes(draft, load, rosters, tier.listReplicaNodes(allNodes), joiningIds, nowNanos);
  }

  private void cacheOnAllNodes(
      PlacementDraft draft,
      ClusterLoad load,
      List<Roster> rosters,
      List<NodeInfo> nodes,
      Set<String> joiningIds,
      long nowNanos) {
    List<Roster> dueRosters =
        rosters.stream()
            .filter(roster -> measureImbalanceNanos(roster, 1, nowNanos) >= ADD_DELAY_NANOS)
            .toList();
    int readerCount =
        rosters.stream().mapToInt(roster -> roster.listServingReaders().size()).min().orElse(0);
    int maxJoiningCount = Math.max(MIN_JOINING_NODE_LIMIT, JOINERS_PER_READER * readerCount);
    for (NodeInfo node : nodes) {
      if (joiningIds.size() >= maxJoiningCount && !joiningIds.contains(node.id())) {
        continue;
      }
      List<Roster> missing =
          dueRosters.stream()
              .filter(roster -> !draft.getTarget(roster).contains(node.id()))
              .toList();
      long byteCount = sumMemoryBytes(load, missing);
      if (!missing.isEmpty() && draft.hasFreeMemoryForCaches(node, missing.size(), byteCount)) {
        missing.forEach(roster -> draft.addCache(roster, node.id()));
        joiningIds.add(node.id());
      }
    }
  }

  private void resizeHotShard(
      PlacementDraft draft, HotShards hotShards, Roster roster, long nowNanos) {
    Roster.Target target = draft.getTarget(roster);
    int missingCount = hotShards.computeCacheCount(roster) - target.caches().size();
    long durationNanos = measureImbalanceNanos(roster, Integer.signum(missingCount), nowNanos);
    if (missingCount < 0 && durationNanos >= REMOVE_DELAY_NANOS) {
      draft.removeCaches(roster, Set.copyOf(target.caches().subList(0, -missingCount))::contains);
    } else if (missingCount > 0 && durationNanos >= ADD_DELAY_NANOS && draft.hasPrimary(roster)) {
      hotShards.addCaches(roster, missingCount);
    }
  }

  /** Returns for how long the shard's imbalance has had {@code sign}. */
  private long measureImbalanceNanos(Roster roster, int sign, long nowNanos) {
    Imbalance imbalance =
        imbalances.merge(
            roster.shardId(),
            new Imbalance(sign, nowNanos),
            (earlier, current) -> earlier.sign == sign ? earlier : current);
    return nowNanos - imbalance.sinceNanos;
  }

  /** A node that is short of memory gives up whole keyspaces, the last in the order first. */
  private void evictCachesOverMemoryLimit(
      PlacementDraft draft, ClusterLoad load, List<List<Roster>> keyspaces, long nowNanos) {
    evictionNanos.values().removeIf(nanos -> nowNanos - nanos >= EVICTION_INTERVAL_NANOS);
    for (NodeInfo node : draft.getImage().nodes().values()) {
      long usedBytes = load.getMemoryCommittedBytes(node.id());
      if (usedBytes <= CapacityModel.Limit.KEPT_CACHE.getBytes(node.memoryLimitBytes())
          || evictionNanos.putIfAbsent(node.id(), nowNanos) != null) {
        continue;
      }
      for (List<Roster> rosters : keyspaces.reversed()) {
        List<Roster> cached =
            rosters.stream().filter(roster -> draft.getTarget(roster).hasCache(node.id())).toList();
        long cacheBytes = sumMemoryBytes(load, cached);
        if (usedBytes
            > CapacityModel.getCacheLimitBytes(
                cacheBytes, /* isCached= */ true, node.memoryLimitBytes())) {
          cached.forEach(roster -> draft.removeCaches(roster, node.id()::equals));
          usedBytes -= cacheBytes;
        }
      }
    }
  }

  private static long sumMemoryBytes(ClusterLoad load, List<Roster> rosters) {
    return rosters.stream()
        .mapToLong(roster -> load.getShard(roster.shardId()).memoryBytes())
        .sum();
  }

  /** Chooses the caches of hot shards by the read rate that the targets assign to each node. */
  private static final class HotShards {
    private final PlacementDraft draft;
    private final ClusterLoad load;
    private final List<NodeInfo> nodes;
    private final double meanNodeReadRate;
    private final Map<String, Double> readRatesByNode = new HashMap<>();

    HotShards(PlacementDraft draft, ClusterLoad load, List<NodeInfo> nodes) {
      this.draft = draft;
      this.load = load;
      this.nodes = nodes;
      meanNodeReadRate =
          draft.getImage().rosters().values().stream().mapToDouble(this::getReadRate).sum()
              / Math.max(1, nodes.size());
    }

    /** Returns the caches that keep each reader's share below the mean load of a node. */
    int computeCacheCount(Roster roster) {
      double readerCount =
          Math.ceil(getReadRate(roster) / Math.max(meanNodeReadRate, MIN_HOT_READ_RATE));
      return Math.max(0, (int) readerCount - roster.target().voters().size());
    }

    void addCaches(Roster roster, int cacheCount) {
      if (readRatesByNode.isEmpty()) {
        draft.getImage().rosters().values().forEach(this::addReadRates);
      }
      Roster.Target target = draft.getTarget(roster);
      long byteCount = load.getShard(roster.shardId()).memoryBytes();
      double share =
          getReadRate(roster) / (target.voters().size() + target.caches().size() + cacheCount);
      List<NodeInfo> chosen =
          nodes.stream()
              .filter(node -> !target.contains(node.id()))
              .filter(node -> draft.hasFreeMemoryForCaches(node, 1, byteCount))
              .sorted(
                  Comparator.comparingDouble(
                          (NodeInfo node) -> readRatesByNode.getOrDefault(node.id(), 0.0))
                      .thenComparingLong(node -> draft.getCommittedBytes(node.id())))
              .limit(cacheCount)
              .toList();
      for (NodeInfo node : chosen) {
        draft.addCache(roster, node.id());
        readRatesByNode.merge(node.id(), share, Double::sum);
      }
    }

    private void addReadRates(Roster roster) {
      Roster.Target target = draft.getTarget(roster);
      double share = getReadRate(roster) / (target.voters().size() + target.caches().size());
      target.voters().forEach(id -> readRatesByNode.merge(id, share, Double::sum));
      target.caches().forEach(id -> readRatesByNode.merge(id, share, Double::sum));
    }

    private double getReadRate(Roster roster) {
      return load.getShard(roster.shardId()).readRate();
    }
  }
}
