package dev.genlock.store.serving;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.Route;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.ReadStatistics;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.RouteKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What this node's subscribers have reported about their reads in about the last minute. It holds
 * only deployments, manifests and views of the image, which bounds its size. Owned by the node
 * loop.
 */
final class ReadReports {
  private static final long PERIOD_NANOS = 15_000_000_000L;
  private static final long RETENTION_NANOS = 60_000_000_000L + PERIOD_NANOS / 2;

  /** The inner maps are by manifest id, as in {@link NodeStatus.RouteUse}. */
  private record Period(long startNanos, Map<String, Map<String, ReadStatistics>> byDeployment) {}

  private final ArrayDeque<Period> periods = new ArrayDeque<>();

  void addReports(
      Principal principal, ClientRequest.ReportReads request, ClusterImage image, long nowNanos) {
    if (request.routes().size() > ClientRequest.ReportReads.MAX_COUNT) {
      throw GenlockException.limitExceeded(
          "one request may report at most " + ClientRequest.ReportReads.MAX_COUNT + " routes");
    }
    removeExpiredPeriods(nowNanos);
    if (periods.isEmpty() || nowNanos - periods.getLast().startNanos() > PERIOD_NANOS) {
      periods.add(new Period(nowNanos, new HashMap<>()));
    }
    for (ClientRequest.RouteReads report : request.routes()) {
      String name = report.key().deployment();
      Deployment deployment = image.deployments().get(name);
      if (deployment != null
          && principal.mayRead(Principal.RouteRoles.of(name, report.key().manifestId()))) {
        ReadStatistics reads = selectRoutedViews(report.reads(), deployment, image);
        Route route = deployment.findRoute(report.key().manifestId());
        periods
            .getLast()
            .byDeployment()
            .computeIfAbsent(name, _ -> new HashMap<>())
            .merge(route == null ? "" : route.manifestId(), reads, ReadStatistics::add);
      }
    }
  }

  /**
   * Adds the statistics of each manifest of the deployments {@code names}, or of all, to {@code
   * uses}.
   */
  List<NodeStatus.RouteUse> appendStatistics(
      List<NodeStatus.RouteUse> uses,
      @Nullable List<String> names,
      ClusterImage image,
      long nowNanos) {
    removeExpiredPeriods(nowNanos);
    Map<RouteKey, ReadStatistics> totals =
        new TreeMap<>(
            Comparator.comparing(RouteKey::deployment).thenComparing(RouteKey::manifestId));
    for (Period period : periods) {
      for (String name : names == null ? period.byDeployment().keySet() : names) {
        period
            .byDeployment()
            .getOrDefault(name, Map.of())
            .forEach(
                (id, reads) -> totals.merge(new RouteKey(name, id), reads, ReadStatistics::add));
      }
    }
    List<NodeStatus.RouteUse> result = new ArrayList<>(uses);
    totals.forEach(
        (key, reads) -> {
          if (image.deployments().containsKey(key.deployment())) {
            result.add(
                new NodeStatus.RouteUse(key.deployment(), key.manifestId(), 0, 0, reads, null));
          }
        });
    return result;
  }

  /** Returns only each deployment's number of vectors, without a manifest. */
  List<NodeStatus.RouteUse> countVectors(long nowNanos) {
    removeExpiredPeriods(nowNanos);
    Map<String, Long> counts = new TreeMap<>();
    for (Period period : periods) {
      period
          .byDeployment()
          .forEach(
              (name, reads) ->
                  reads
                      .values()
                      .forEach(part -> counts.merge(name, part.vectorCount(), Long::sum)));
    }
    return counts.entrySet().stream()
        .map(
            count ->
                new NodeStatus.RouteUse(
                    count.getKey(),
                    "",
                    0,
                    0,
                    new ReadStatistics(0, count.getValue(), Map.of(), Map.of()),
                    null))
        .toList();
  }

  private void removeExpiredPeriods(long nowNanos) {
    while (!periods.isEmpty() && nowNanos - periods.getFirst().startNanos() > RETENTION_NANOS) {
      periods.removeFirst();
    }
  }

  private static ReadStatistics selectRoutedViews(
      ReadStatistics reads, Deployment deployment, ClusterImage image) {
    Map<String, List<Long>> selected = new HashMap<>();
    for (var route : deployment.routes()) {
      for (int viewId : route.viewIds()) {
        ViewGeneration view = image.views().get(viewId);
        if (view != null) {
          String name = view.definition().name() + "@" + view.number();
          selected.compute(name, (_, _) -> reads.statusCounts().get(name));
        }
      }
    }
    return selected.size() == reads.statusCounts().size()
        ? reads
        : reads.withStatusCounts(selected);
  }
}
