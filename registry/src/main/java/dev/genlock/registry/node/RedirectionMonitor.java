package dev.genlock.registry.node;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.NodeInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * A follower's evidence that the leader does not serve the store nodes, although it keeps its Raft
 * heartbeats up: its disk hangs, or they cannot reach it. A store node asks a follower only after
 * the leader has been silent, so repeated requests from most of them, or from most voters of a
 * shard, show that, and that this node could serve them. Store nodes that are down cause no
 * election.
 */
final class RedirectionMonitor {
  private static final long MIN_DURATION_NANOS = 900_000_000L;

  /** Longer than a store node takes to try each follower of a group of five once. */
  private static final long MAX_GAP_NANOS = 3_000_000_000L;

  private static final long MIN_BACKOFF_NANOS = 5_000_000_000L;
  private static final long MAX_BACKOFF_NANOS = 80_000_000_000L;

  private record Series(long firstNanos, long lastNanos) {}

  private final Map<String, Series> seriesByNodeId = new HashMap<>();
  private long backoffNanos;
  private long electionNanos;

  void recordRedirection(String nodeId, long nowNanos) {
    seriesByNodeId.merge(
        nodeId,
        new Series(nowNanos, nowNanos),
        (earlier, _) -> new Series(earlier.firstNanos, nowNanos));
  }

  void handleLeaderChange() {
    seriesByNodeId.clear();
  }

  /** Returns true at most once per back-off, which doubles while elections do not help. */
  boolean tryStartElection(ClusterImage image, long nowNanos) {
    seriesByNodeId.values().removeIf(series -> nowNanos - series.lastNanos > MAX_GAP_NANOS);
    if (seriesByNodeId.isEmpty() || (backoffNanos > 0 && nowNanos - electionNanos < backoffNanos)) {
      return false;
    }
    Set<String> unservedIds = new HashSet<>();
    int servedCount = 0;
    for (NodeInfo node : image.nodes().values()) {
      Series series = seriesByNodeId.get(node.id());
      if (series != null && series.lastNanos - series.firstNanos >= MIN_DURATION_NANOS) {
        unservedIds.add(node.id());
      } else if (node.live()) {
        servedCount++;
      }
    }
    if (unservedIds.size() <= servedCount && !includesMajorityOfAShard(unservedIds, image)) {
      return false;
    }
    backoffNanos =
        nowNanos - electionNanos > 2 * MAX_BACKOFF_NANOS
            ? MIN_BACKOFF_NANOS
            : Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
    electionNanos = nowNanos;
    seriesByNodeId.clear();
    return true;
  }

  /**
   * Returns true if {@code nodeIds} has at least two nodes and includes a majority of some shard's
   * voters. With one node, a single faulty link could replace the registry leader.
   */
  private static boolean includesMajorityOfAShard(Set<String> nodeIds, ClusterImage image) {
    return nodeIds.size() > 1
        && image.rosters().values().stream()
            .anyMatch(
                roster ->
                    roster.voters().stream()
                            .filter(voter -> nodeIds.contains(voter.nodeId()))
                            .count()
                        >= roster.getMajority());
  }
}
