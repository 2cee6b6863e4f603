package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.PromotionWatch;
import dev.genlock.protocol.control.MissingValueCounts;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.serving.RouteKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/**
 * The last counts that each store process has reported for the running watches. A process holds its
 * sums only in memory, so they are kept here after it has ended. Those of a process that ended
 * under an earlier leader are lost.
 */
final class WatchCounts {
  private record Origin(String nodeId, long incarnation, RouteKey route) {}

  private record ReportId(RouteKey route, Map<Long, Long> sequences) {}

  private final Map<Origin, MissingValueCounts> countsByOrigin = new HashMap<>();

  /** The reports that clients have repeated at another node, until their originals are found. */
  private final Map<ReportId, MissingValueCounts> repeats = new HashMap<>();

  /** The cluster at the start of this term. */
  private final long initialEpoch;

  private final Map<String, NodeInfo> initialNodes;

  /** The ids of those of {@link #initialNodes} whose process has answered. */
  private final Set<String> reportedNodeIds = new HashSet<>();

  WatchCounts(ClusterImage image) {
    initialEpoch = image.epoch();
    initialNodes = image.nodes();
  }

  /**
   * Returns false only if {@code watch} began in this term, or if this leader has heard from every
   * store process that has run between the promotion and the start of the term.
   */
  boolean mayLackCounts(PromotionWatch watch) {
    return watch.storeDigest() == PromotionWatch.UNKNOWN_STORES
        || (watch.epoch() <= initialEpoch
            && watch.storeDigest()
                != PromotionWatch.computeStoreDigest(
                    initialNodes.values(), node -> reportedNodeIds.contains(node.id())));
  }

  /** {@code uses} has the sums since the start of the process {@code node}. */
  void putCounts(NodeInfo node, List<NodeStatus.RouteUse> uses) {
    if (initialNodes.containsKey(node.id()) && node.incarnation() <= initialEpoch) {
      reportedNodeIds.add(node.id());
    }
    for (NodeStatus.RouteUse use : uses) {
      RouteKey route = new RouteKey(use.deployment(), use.manifestId());
      MissingValueCounts counts = Objects.requireNonNull(use.missingValues());
      if (counts.isRepeat()) {
        repeats.put(new ReportId(route, counts.getSequences()), counts);
      } else {
        countsByOrigin.put(new Origin(node.id(), node.incarnation(), route), counts);
      }
    }
  }

  /** Removes the counts of every watch other than those of {@code deployments}. */
  void retainWatches(List<Deployment> deployments) {
    Set<Map.Entry<String, Long>> watches =
        deployments.stream()
            .map(
                deployment ->
                    Map.entry(
                        deployment.name(), Objects.requireNonNull(deployment.watch()).epoch()))
            .collect(Collectors.toSet());
    BiPredicate<RouteKey, MissingValueCounts> hasEnded =
        (route, counts) -> !watches.contains(Map.entry(route.deployment(), counts.watchEpoch()));
    countsByOrigin
        .entrySet()
        .removeIf(entry -> hasEnded.test(entry.getKey().route, entry.getValue()));
    repeats.entrySet().removeIf(entry -> hasEnded.test(entry.getKey().route, entry.getValue()));
  }

  Map<RouteKey, MissingValueCounts> computeTotals() {
    Map<RouteKey, MissingValueCounts> totals = new HashMap<>();
    countsByOrigin.forEach(
        (origin, counts) -> totals.merge(origin.route, counts, MissingValueCounts::add));
    repeats
        .entrySet()
        .removeIf(
            repeat -> {
              MissingValueCounts total = totals.get(repeat.getKey().route);
              return total != null && total.includesReport(repeat.getValue());
            });
    repeats.forEach((id, counts) -> totals.merge(id.route, counts, MissingValueCounts::add));
    return totals;
  }
}
