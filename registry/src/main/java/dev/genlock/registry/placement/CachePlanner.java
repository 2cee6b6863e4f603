package dev.genlock.registry.placement;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides how many readers each shard should have, and adds and removes caches to match.
 *
 * <p>A vector has a key in several keyspaces. If every node reads all of them but the largest, the
 * node that holds the vector's key of the largest answers alone. So each other keyspace that is
 * being read is cached on every node, the smallest first, while memory lasts and the cost of
 * applying its writes everywhere is low or repaid by the saved messages. A cluster larger than
 * {@link #MAX_READER_COUNT} caches them together on that many nodes, and a vector then needs at
 * most two messages. Those nodes receive a message of every vector, so this ends where it would
 * load them more than one message per keyspace loads each node. From there on, and for the other
 * keyspaces, only hot shards get caches.
 *
 * <p>Demand must persist before a cache is added, and must be absent far longer before one is
 * removed, because a copy costs more than an idle cache.
 */
public final class CachePlanner {
  /** Every commit waits for every reader, so each one adds latency and a way to stall. */
  public static final int MAX_READER_COUNT = 48;

  private static final long ADD_DELAY_NANOS = 2_000_000_000L;
  private static final long REMOVE_DELAY_NANOS = 300_000_000_000L;

  /** Keys per second below which the messages of a keyspace do not matter. */
  private static final double MIN_READ_RATE = 200;

  /** Rows per second that any node can apply for a few percent of one core. */
  private static final double CHEAP_WRITE_RATE = 50_000;

  /** The cost of a request and its reply, in units of applying one row to a cache. */
  private static final double MESSAGE_COST_IN_ROWS = 12;

  /** Keys per second and reader below which no shard is hot. */
  private static final double MIN_HOT_READ_RATE = 500;

  /** The time for departing readers to be cleared and for the freed memory to be reported. */
  private static final long EVICTION_INTERVAL_NANOS = 10_000_000_000L;

  /** Since when a shard has had too few readers (positive sign) or too many (negative). */
  private record Imbalance(int sign, long sinceNanos) {}

  private final Map<Integer, Imbalance> imbalances = new HashMap<>();
  private final Map<String, Long> evictionNanos = new HashMap<>();

  /** The keys per second that the targets assign to each node. Recomputed in every pass. */
  private final Map<String, Double> readRatesByNode = new HashMap<>();

  /** When each keyspace last qualified for caches on all nodes. */
  private final Map<Integer, Long> qualifiedNanosByKeyspace = new HashMap<>();

  /** Returns the keyspaces that have qualified for caches on all nodes within the removal delay. */
  Set<Integer> getQualifiedKeyspaceIds() {
    return qualifiedNanosByKeyspace.keySet();
  }

  void planCaches(PlacementDraft draft, ClusterLoad load, Set<String> leavingIds, long nowNanos) {
    List<NodeInfo> nodes =
        draft.getImage().nodes().values().stream()
            .filter(node -> !leavingIds.contains(node.id()))
            .toList();
    removeUnaffordableCaches(draft, leavingIds, nowNanos);
    measureNodes(draft, load);
    List<KeyspaceLoad> keyspaces = measureKeyspaces(draft.getImage(), load);
    KeyspaceLoad largest =
        keyspaces.reversed().stream()
            .filter(keyspace -> keyspace.readRate() >= MIN_READ_RATE)
            .findFirst()
            .orElse(null);
    double meanNodeReadRate =
        keyspaces.stream().mapToDouble(KeyspaceLoad::readRate).sum() / Math.max(1, nodes.size());
    long readKeyspaceCount =
        keyspaces.stream().filter(keyspace -> keyspace.readRate() >= MIN_READ_RATE).count();
    boolean savesMessages = nodes.size() < MAX_READER_COUNT * readKeyspaceCount;
    List<NodeInfo> cacheNodes = chooseCacheNodes(draft, nodes);
    boolean smallerIsIncomplete = false;
    imbalances.keySet().retainAll(draft.getImage().rosters().keySet());
    qualifiedNanosByKeyspace.values().removeIf(nanos -> nowNanos - nanos >= REMOVE_DELAY_NANOS);
    Map<Integer, List<Roster>> rostersByKeyspace =
        draft.getImage().rosters().values().stream()
            .collect(Collectors.groupingBy(Roster::keyspaceId));
    for (KeyspaceLoad keyspace : keyspaces) {
      int keyspaceId = keyspace.keyspace().id();
      List<Roster> rosters = rostersByKeyspace.getOrDefault(keyspaceId, List.of());
      boolean everywhere =
          !keyspace.equals(largest)
              && savesMessages
              && isWorthCaching(keyspace, cacheNodes.size())
              && fitsEverywhere(rosters, cacheNodes, draft, load);
      if (everywhere) {
        qualifiedNanosByKeyspace.put(keyspaceId, nowNanos);
      } else if (keyspace.equals(largest)) {
        qualifiedNanosByKeyspace.remove(keyspaceId);
      }
      if (everywhere
          && !keyspace.isCached()
          && (keyspace.keyspace().reshard() != null
              || ReshardPlanner.shrinksBeforeCaching(draft.getImage(), load, keyspace))) {
        continue;
      }
      boolean incomplete = false;
      for (Roster roster : rosters) {
        int readerCount =
            everywhere
                ? countReadersWith(draft.getTarget(roster), cacheNodes)
                : countReadersForRate(roster, load, meanNodeReadRate);
        boolean mayAdd = !everywhere || !smallerIsIncomplete;
        incomplete |=
            resize(
                draft,
                load,
                roster,
                everywhere ? cacheNodes : nodes,
                readerCount,
                mayAdd,
                nowNanos);
      }
      smallerIsIncomplete |= everywhere && incomplete;
    }
  }

  /** Takes nodes from each zone in turn, first those that have the most caches already. */
  private static List<NodeInfo> chooseCacheNodes(PlacementDraft draft, List<NodeInfo> nodes) {
    if (nodes.size() <= MAX_READER_COUNT) {
      return nodes;
    }
    Map<String, Integer> cacheCounts = new HashMap<>();
    for (Roster roster : draft.getImage().rosters().values()) {
      draft.getTarget(roster).caches().forEach(id -> cacheCounts.merge(id, 1, Integer::sum));
    }
    List<NodeInfo> sorted = new ArrayList<>(nodes);
    sorted.sort(Comparator.comparingInt(node -> -cacheCounts.getOrDefault(node.id(), 0)));
    Map<String, Integer> zoneSizes = new HashMap<>();
    Map<String, Integer> ranksInZone = new HashMap<>();
    sorted.forEach(
        node -> ranksInZone.put(node.id(), zoneSizes.merge(node.zone(), 1, Integer::sum)));
    sorted.sort(Comparator.comparingInt(node -> ranksInZone.getOrDefault(node.id(), 0)));
    return sorted.subList(0, MAX_READER_COUNT);
  }

  private static int countReadersWith(Roster.Target target, List<NodeInfo> cacheNodes) {
    return target.voters().size()
        + target.caches().size()
        + (int) cacheNodes.stream().filter(node -> !target.contains(node.id())).count();
  }

  private void measureNodes(PlacementDraft draft, ClusterLoad load) {
    readRatesByNode.clear();
    for (Roster roster : draft.getImage().rosters().values()) {
      Roster.Target target = draft.getTarget(roster);
      double share =
          load.getShard(roster.shardId()).readRate()
              / (target.voters().size() + target.caches().size());
      target.voters().forEach(id -> readRatesByNode.merge(id, share, Double::sum));
      target.caches().forEach(id -> readRatesByNode.merge(id, share, Double::sum));
    }
  }

  /** Returns the keyspaces in ascending order of size. */
  private static List<KeyspaceLoad> measureKeyspaces(ClusterImage image, ClusterLoad load) {
    return image.keyspaces().values().stream()
        .map(keyspace -> KeyspaceLoad.measure(image, load, keyspace))
        .sorted(Comparator.comparingLong(KeyspaceLoad::viewByteCount))
        .toList();
  }

  /**
   * With r of n nodes as readers, full caching saves a message on (n - r) / n of the reads, and
   * applies every write n - r more times.
   */
  private static boolean isWorthCaching(KeyspaceLoad keyspace, int nodeCount) {
    return keyspace.readRate() >= MIN_READ_RATE
        && (keyspace.writeRate() <= CHEAP_WRITE_RATE
            || keyspace.readRate() * MESSAGE_COST_IN_ROWS >= keyspace.writeRate() * nodeCount);
  }

  /** Returns true if most nodes have, or have room for, all of {@code rosters}. */
  private static boolean fitsEverywhere(
      List<Roster> rosters, List<NodeInfo> nodes, PlacementDraft draft, ClusterLoad load) {
    int fittingCount = 0;
    for (NodeInfo node : nodes) {
      long missingBytes =
          rosters.stream()
              .filter(roster -> !draft.getTarget(roster).contains(node.id()))
              .mapToLong(roster -> load.getShard(roster.shardId()).getViewMemoryBytes())
              .sum();
      fittingCount += missingBytes == 0 || draft.hasRoomForCache(node, missingBytes) ? 1 : 0;
    }
    return 2 * fittingCount > nodes.size();
  }

  /** Returns the readers that keep each one's share of the shard below the mean load of a node. */
  private static int countReadersForRate(Roster roster, ClusterLoad load, double meanNodeReadRate) {
    double readRate = load.getShard(roster.shardId()).readRate();
    long readerCount = (long) Math.ceil(readRate / Math.max(meanNodeReadRate, MIN_HOT_READ_RATE));
    return Math.clamp(readerCount, roster.target().voters().size(), MAX_READER_COUNT);
  }

  /** Moves the shard towards {@code readerCount}. Returns true if it can still gain a cache. */
  private boolean resize(
      PlacementDraft draft,
      ClusterLoad load,
      Roster roster,
      List<NodeInfo> nodes,
      int readerCount,
      boolean mayAdd,
      long nowNanos) {
    Roster.Target target = draft.getTarget(roster);
    int missingCount = readerCount - target.voters().size() - target.caches().size();
    int sign = Integer.signum(missingCount);
    Imbalance imbalance = imbalances.get(roster.shardId());
    if (imbalance == null || imbalance.sign != sign) {
      imbalance = new Imbalance(sign, nowNanos);
      imbalances.put(roster.shardId(), imbalance);
    }
    long durationNanos = nowNanos - imbalance.sinceNanos;
    if (missingCount < 0 && durationNanos >= REMOVE_DELAY_NANOS) {
      target.caches().stream().limit(-missingCount).forEach(id -> draft.removeCache(roster, id));
    }
    if (missingCount <= 0 || !draft.hasPrimary(roster)) {
      return false;
    }
    long byteCount = load.getShard(roster.shardId()).getViewMemoryBytes();
    List<NodeInfo> candidates =
        nodes.stream()
            .filter(node -> node.live() && !target.contains(node.id()))
            .filter(node -> draft.hasRoomForCache(node, byteCount))
            .sorted(
                Comparator.comparingDouble(
                        (NodeInfo node) -> readRatesByNode.getOrDefault(node.id(), 0.0))
                    .thenComparingLong(node -> draft.getCommittedBytes(node.id())))
            .limit(missingCount)
            .toList();
    int addedCount = 0;
    if (mayAdd && durationNanos >= ADD_DELAY_NANOS) {
      double share = load.getShard(roster.shardId()).readRate() / readerCount;
      for (NodeInfo node : candidates) {
        if (tryAddCache(draft, roster, node.id())) {
          addedCount++;
          readRatesByNode.merge(node.id(), share, Double::sum);
        }
      }
    }
    return durationNanos >= ADD_DELAY_NANOS && addedCount < candidates.size();
  }

  private static boolean tryAddCache(PlacementDraft draft, Roster roster, String nodeId) {
    Roster.Target target = draft.getTarget(roster);
    List<String> caches = new ArrayList<>(target.caches());
    caches.add(nodeId);
    Collections.sort(caches);
    return draft.trySetTarget(
        roster,
        new Roster.Target(target.primary(), target.voters(), List.copyOf(caches)),
        PlacementDraft.Purpose.CACHE);
  }

  /** Removes the caches of leaving nodes, and the oldest of nodes that are short of memory. */
  private void removeUnaffordableCaches(
      PlacementDraft draft, Set<String> leavingIds, long nowNanos) {
    evictionNanos.values().removeIf(nanos -> nowNanos - nanos >= EVICTION_INTERVAL_NANOS);
    Set<String> recentlyEvictedIds = new HashSet<>(evictionNanos.keySet());
    for (Roster roster : draft.getImage().rosters().values()) {
      for (String nodeId : draft.getTarget(roster).caches()) {
        NodeInfo node = Objects.requireNonNull(draft.getImage().nodes().get(nodeId));
        if (leavingIds.contains(nodeId)) {
          draft.removeCache(roster, nodeId);
        } else if (!recentlyEvictedIds.contains(nodeId)
            && draft.getCommittedBytes(nodeId)
                > CapacityModel.Limit.KEPT_CACHE.getBytes(node.memoryLimitBytes())) {
          draft.removeCache(roster, nodeId);
          evictionNanos.put(nodeId, nowNanos);
        }
      }
    }
  }
}
