package dev.genlock.store.serving;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.protocol.control.MissingValueCounts;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.protocol.serving.RouteState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The sums of what this node's subscribers have reported for watched promotions. They are kept
 * until the watch ends, so a new registry leader finds them all. Owned by the node loop.
 */
final class WatchReports {
  private final Map<RouteKey, MissingValueCounts> countsByRoute = new LinkedHashMap<>();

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
        countsByRoute.merge(key, report.counts(), MissingValueCounts::add);
      }
    }
  }

  void removeEndedWatches(ClusterImage image) {
    countsByRoute.entrySet().removeIf(entry -> !isWatched(entry.getKey(), entry.getValue(), image));
  }

  List<NodeStatus.RouteUse> listCounts() {
    List<NodeStatus.RouteUse> uses = new ArrayList<>();
    countsByRoute.forEach(
        (key, counts) ->
            uses.add(
                new NodeStatus.RouteUse(key.deployment(), key.manifestId(), 0, 0, null, counts)));
    return uses;
  }

  private static boolean isWatched(RouteKey key, MissingValueCounts counts, ClusterImage image) {
    RouteState.Watch watch =
        RouteStates.findWatch(image.deployments().get(key.deployment()), key.manifestId());
    return watch != null && watch.epoch() == counts.watchEpoch();
  }
}
