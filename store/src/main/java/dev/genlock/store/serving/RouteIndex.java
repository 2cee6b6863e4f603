package dev.genlock.store.serving;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.Route;
import dev.genlock.core.image.RouteChanges;
import dev.genlock.core.image.ViewEntry;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.security.Principal;
import dev.genlock.store.lease.Lease;
import dev.genlock.transform.ViewTransform;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link ServingRoutes} equal to the image's readable routes, in time proportional to
 * each change. Only a change to a view that a route uses, such as a forced stop, visits all
 * deployments. Owned by the node loop.
 */
final class RouteIndex {
  /** About a millisecond of work. */
  private static final int DEPLOYMENTS_PER_STEP = 100;

  private final IntObjectMap<View> views = new IntObjectHashMap<>();
  private final ArrayDeque<Withdrawal> withdrawals = new ArrayDeque<>();
  private final IntFunction<@Nullable ViewTransform> transforms;
  final LastReadTimes lastReadTimes = new LastReadTimes();
  private ServingRoutes routes = ServingRoutes.EMPTY;

  private static final class View {
    /** Null unless the generation is READY. */
    @Nullable ViewGeneration readable;

    /** The admitted routes that use the view. */
    int routeCount;
  }

  private record Withdrawal(long routeId, Lease lastLease) {}

  /** Read loops call {@code transforms}, with a view id. */
  RouteIndex(IntFunction<@Nullable ViewTransform> transforms) {
    this.transforms = transforms;
  }

  ServingRoutes getRoutes() {
    return routes;
  }

  /**
   * Starts to follow {@code deltas} from {@code previous}, whose last lease is {@code
   * previousLease}, to {@code image}. The update must be committed before the next one starts.
   */
  Update startUpdate(
      ClusterImage previous, Lease previousLease, List<ImageDelta> deltas, ClusterImage image) {
    return new Update(previous, previousLease, deltas, image);
  }

  private View getView(int viewId) {
    View view = views.get(viewId);
    if (view == null) {
      view = new View();
      views.put(viewId, view);
    }
    return view;
  }

  private void addRouteCount(int viewId, int count) {
    View view = getView(viewId);
    view.routeCount += count;
    if (view.routeCount == 0 && view.readable == null) {
      views.remove(viewId);
    }
  }

  /** The route changes of one lease grant, which are built in steps and take effect together. */
  final class Update {
    private final ClusterImage previous;
    private final Lease previousLease;
    private final ClusterImage image;
    private final Set<Integer> viewIds = new HashSet<>();
    private final Set<String> deploymentNames = new LinkedHashSet<>();
    private final Iterator<String> remainingNames;
    private final Map<Long, @Nullable ServingRoute> changes = new HashMap<>();
    private boolean changesUsedView;

    private Update(
        ClusterImage previous, Lease previousLease, List<ImageDelta> deltas, ClusterImage image) {
      this.previous = previous;
      this.previousLease = previousLease;
      this.image = image;
      for (ImageDelta delta : deltas) {
        delta.views().addKeysTo(viewIds, ViewEntry::id);
        delta.deployments().addNamesTo(deploymentNames);
      }
      for (int viewId : viewIds) {
        changesUsedView |= getView(viewId).routeCount > 0;
        updateView(viewId, image.views().get(viewId));
      }
      remainingNames = deploymentNames.iterator();
    }

    /** Follows the next few deployments, and returns whether the update can be committed. */
    boolean runStep() {
      for (int count = 0; count < DEPLOYMENTS_PER_STEP && remainingNames.hasNext(); count++) {
        String name = remainingNames.next();
        updateDeployment(name, previous.deployments().get(name), image.deployments().get(name));
      }
      return !remainingNames.hasNext();
    }

    /** Publishes the routes, and returns the deployments whose routes may have changed. */
    Set<String> commit(long leaseNowNanos) {
      if (changesUsedView) {
        for (Deployment deployment : image.deployments().values()) {
          for (Route route : deployment.routes()) {
            if (!Collections.disjoint(viewIds, route.viewIds())) {
              refreshRoute(deployment.name(), route);
              deploymentNames.add(deployment.name());
            }
          }
        }
      }
      commitChanges(leaseNowNanos);
      return deploymentNames;
    }

    private void updateView(int viewId, @Nullable ViewGeneration view) {
      getView(viewId).readable =
          view != null && view.state() == GenerationState.READY ? view : null;
      addRouteCount(viewId, 0);
      refreshRoute(viewId, List.of(viewId), null, null, new AtomicLong());
    }

    /** A route that changes but keeps its id is withdrawn, and replaced in the same update. */
    private void updateDeployment(
        String name, @Nullable Deployment before, @Nullable Deployment after) {
      RouteChanges routeChanges = RouteChanges.between(before, after);
      List<Route> removed = routeChanges.listRemoved(before);
      for (Route route : removed) {
        for (int viewId : route.viewIds()) {
          addRouteCount(viewId, -1);
        }
        withdrawRoute(route.id());
      }
      for (Route route : routeChanges.added()) {
        for (int viewId : route.viewIds()) {
          addRouteCount(viewId, 1);
        }
        refreshRoute(name, route);
      }
      if (after == null) {
        lastReadTimes.removeDeployment(name);
      } else if (!removed.isEmpty()) {
        lastReadTimes.retainManifests(name, after.routes(), removed);
      }
    }

    private void refreshRoute(String deploymentName, Route route) {
      refreshRoute(
          route.id(),
          route.viewIds(),
          Principal.RouteRoles.of(deploymentName, route.manifestId()),
          route.decodeFeatures(),
          lastReadTimes.getTime(deploymentName, route.manifestId()));
    }

    private void refreshRoute(
        long routeId,
        List<Integer> routeViewIds,
        Principal.@Nullable RouteRoles roles,
        @Nullable List<BitSet> features,
        AtomicLong lastReadMicros) {
      List<ServingRoute.View> routeViews = new ArrayList<>(routeViewIds.size());
      List<ViewGeneration> generations = new ArrayList<>(routeViewIds.size());
      for (int viewId : routeViewIds) {
        View view = views.get(viewId);
        ViewGeneration readable = view == null ? null : view.readable;
        if (readable == null) {
          withdrawRoute(routeId);
          return;
        }
        generations.add(readable);
        BitSet withheld = new BitSet();
        if (features != null) {
          withheld.set(0, readable.definition().features().size());
          withheld.andNot(features.get(routeViews.size()));
        }
        routeViews.add(
            new ServingRoute.View(
                viewId,
                readable.sourceId(),
                readable.definition().source().getGroupingIndex(),
                readable.keyspaceId(),
                readable.backfillEpoch(),
                withheld));
      }
      changes.put(
          routeId,
          new ServingRoute(
              routeViews,
              SourceFamily.groupSources(generations),
              transforms,
              roles,
              lastReadMicros));
    }

    /**
     * The route stays readable until its last lease ends, so a flip causes no refusals. Replies
     * carry that lease's epoch.
     */
    private void withdrawRoute(long routeId) {
      ServingRoute route = routes.findRoute(routeId);
      if (route != null && route.lastLease == null) {
        changes.put(routeId, new ServingRoute(route, previousLease));
        withdrawals.add(new Withdrawal(routeId, previousLease));
      }
    }

    /**
     * Publishes the pending route changes, and removes withdrawn routes whose lease has ended by
     * {@code leaseNowNanos}. It removes up to two per change, which bounds the number of withdrawn
     * routes.
     */
    private void commitChanges(long leaseNowNanos) {
      if (changes.isEmpty()) {
        return;
      }
      for (int count = 2 * changes.size();
          count > 0
              && !withdrawals.isEmpty()
              && !withdrawals.getFirst().lastLease.isValid(leaseNowNanos);
          count--) {
        Withdrawal withdrawal = withdrawals.removeFirst();
        ServingRoute route = routes.findRoute(withdrawal.routeId);
        if (route != null && route.lastLease != null && !route.lastLease.isValid(leaseNowNanos)) {
          changes.putIfAbsent(withdrawal.routeId, null);
        }
      }
      routes = routes.withChanges(changes);
    }
  }
}
