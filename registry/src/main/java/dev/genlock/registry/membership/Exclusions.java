package dev.genlock.registry.membership;

import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The nodes that stay marked failed although they reach the registry, each for a back-off. */
final class Exclusions {
  private record Exclusion(String reason, long backoffNanos, long endNanos) {}

  private final FailureTimeouts.Backoff backoff;
  private final Map<String, Exclusion> exclusionsByNodeId = new TreeMap<>();

  Exclusions(FailureTimeouts.Backoff backoff) {
    this.backoff = backoff;
  }

  /** Returns the duration of the exclusion. */
  long excludeNode(String nodeId, String reason, int nodeCount, long nowNanos) {
    Exclusion previous = exclusionsByNodeId.get(nodeId);
    long backoffNanos =
        previous == null
            ? backoff.minNanos()
            : backoff.computeNextNanos(previous.backoffNanos, nodeCount);
    exclusionsByNodeId.put(nodeId, new Exclusion(reason, backoffNanos, nowNanos + backoffNanos));
    return backoffNanos;
  }

  /** Makes the node's exclusion last at least until {@code endNanos}. */
  void extendExclusion(String nodeId, String reason, long endNanos) {
    exclusionsByNodeId.merge(
        nodeId,
        new Exclusion(reason, backoff.minNanos(), endNanos),
        (previous, _) ->
            new Exclusion(reason, previous.backoffNanos, Math.max(previous.endNanos, endNanos)));
  }

  void removeExclusion(String nodeId) {
    exclusionsByNodeId.remove(nodeId);
  }

  /** Returns null unless the node is excluded. */
  @Nullable String findReason(String nodeId, long nowNanos) {
    Exclusion exclusion = exclusionsByNodeId.get(nodeId);
    return exclusion != null && nowNanos < exclusion.endNanos ? exclusion.reason : null;
  }

  /** Returns why the node is excluded, or was until recently, or null. */
  @Nullable String describeExclusion(String nodeId, long nowNanos) {
    Exclusion exclusion = exclusionsByNodeId.get(nodeId);
    if (exclusion == null) {
      return null;
    }
    return nowNanos < exclusion.endNanos
        ? exclusion.reason
        : "it was excluded until %d s ago; %s"
            .formatted(
                TimeUnit.NANOSECONDS.toSeconds(nowNanos - exclusion.endNanos), exclusion.reason);
  }

  SortedSet<String> listExcludedIds(long nowNanos) {
    SortedSet<String> nodeIds = new TreeSet<>(exclusionsByNodeId.keySet());
    nodeIds.removeIf(nodeId -> findReason(nodeId, nowNanos) == null);
    return nodeIds;
  }

  /** Forgets the exclusions that ended long ago, and returns the number of the others. */
  int countRecent(long nowNanos) {
    exclusionsByNodeId
        .values()
        .removeIf(entry -> nowNanos - entry.endNanos > FailureTimeouts.BACKOFF_RESET_NANOS);
    return exclusionsByNodeId.size();
  }
}
