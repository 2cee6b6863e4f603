package dev.genlock.store.serving;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.protocol.control.MissingValueCounts;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.protocol.serving.RouteState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The sums of what this node's subscribers have reported for watched promotions. They are kept
 * until the watch ends, so a new registry leader finds them all. Owned by the node loop.
 */
final class WatchReports {
  /** A repeat is listed this often, in case a reply is lost. The leader then keeps it. */
  private static final int REPEAT_LISTING_COUNT = 3;

  private static final int MAX_REPEATED_FEATURE_COUNT = 500_000;

  private final Map<RouteKey, MissingValueCounts> countsByRoute = new LinkedHashMap<>();

  /** Only the leader can tell whether it has the original of a repeat, so they are not summed. */
  private final ArrayDeque<Repeat> repeats = new ArrayDeque<>();

  private long repeatedFeatureCount;
  private long listingCount;

  private record Repeat(RouteKey key, MissingValueCounts counts, long listingCount) {
    long getWeight() {
      return 16 + counts.valueCounts().length + 8L * counts.getSequences().size();
    }
  }

  void addReports(
      Principal principal, ClientRequest.ReportMissingValues request, ClusterImage image) {
    if (request.routes().size() > ClientRequest.ReportMissingValues.MAX_COUNT) {
      throw GenlockException.limitExceeded(
          "one request may report at most "
              + ClientRequest.ReportMissingValues.MAX_COUNT
              + " routes");
    }
    for (ClientRequest.RouteMissingValues report : request.routes()) {
      RouteKey key = report.key();
      if (isWatched(key, report.counts(), image)
          && principal.mayRead(Principal.RouteRoles.of(key.deployment(), key.manifestId()))) {
        if (!report.counts().isRepeat()) {
          countsByRoute.merge(key, report.counts(), MissingValueCounts::add);
        } else if (repeatedFeatureCount < MAX_REPEATED_FEATURE_COUNT) {
          repeats.add(new Repeat(key, report.counts(), listingCount));
          repeatedFeatureCount += repeats.getLast().getWeight();
        }
      }
    }
  }

  void removeEndedWatches(ClusterImage image) {
    countsByRoute.entrySet().removeIf(entry -> !isWatched(entry.getKey(), entry.getValue(), image));
    repeats.removeIf(repeat -> !isWatched(repeat.key, repeat.counts, image));
    repeatedFeatureCount = repeats.stream().mapToLong(Repeat::getWeight).sum();
  }

  List<NodeStatus.RouteUse> listCounts() {
    List<NodeStatus.RouteUse> uses = new ArrayList<>();
    countsByRoute.forEach((key, counts) -> uses.add(createUse(key, counts)));
    repeats.forEach(repeat -> uses.add(createUse(repeat.key, repeat.counts)));
    listingCount++;
    while (!repeats.isEmpty()
        && listingCount - repeats.getFirst().listingCount >= REPEAT_LISTING_COUNT) {
      repeatedFeatureCount -= repeats.removeFirst().getWeight();
    }
    return uses;
  }

  private static NodeStatus.RouteUse createUse(RouteKey key, MissingValueCounts counts) {
    return new NodeStatus.RouteUse(key.deployment(), key.manifestId(), 0, 0, null, counts);
  }

  private static boolean isWatched(RouteKey key, MissingValueCounts counts, ClusterImage image) {
    RouteState.Watch watch =
        RouteStates.findWatch(image.deployments().get(key.deployment()), key.manifestId());
    return watch != null && watch.epoch() == counts.watchEpoch();
  }
}
