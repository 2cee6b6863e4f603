package dev.genlock.registry.catalog.rollout;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.Route;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.registry.catalog.continuity.Lookbacks;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.GenerationRecord;
import dev.genlock.registry.catalog.state.RouteHistory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The routes that a rollout would set, and what must hold for the generations in them. Every
 * rollout gets its requirements from {@link #addChange}, so none can skip a gate.
 */
public final class RoutePlan {
  /** The new state of one deployment, and the manifests that it no longer admits. */
  record Change(Deployment deployment, RouteHistory history, List<String> revokedManifestIds) {}

  /** What must hold for one view generation, beyond being READY. */
  static final class Requirement {
    final Set<String> deployments = new LinkedHashSet<>();
    final Set<Integer> replacedViewIds = new TreeSet<>();
    boolean newlyRouted;

    /** The features of an aggregate that its new routes read. Empty stands for all. */
    final BitSet features = new BitSet();

    /**
     * Whether each deployment that newly routes to it reads its source generation, and no other one
     * of that source, in its active route.
     */
    boolean sharesSource = true;

    /** The retired source generation that a route of the rollback read instead of its own. */
    @Nullable Integer retiredSourceId;
  }

  final List<Change> changes = new ArrayList<>();
  final SortedMap<Integer, Requirement> requirements = new TreeMap<>();

  /** The lowest accepted ratio of fresh rows, or 0 if coverage is not checked. */
  final double minCoverage;

  private final CatalogEditor editor;

  /** The request, if it is a rollback. */
  final AdminRequest.@Nullable Rollback rollback;

  RoutePlan(CatalogEditor editor, double minCoverage) {
    this(editor, minCoverage, null);
  }

  RoutePlan(CatalogEditor editor, double minCoverage, AdminRequest.@Nullable Rollback rollback) {
    this.rollback = rollback;
    this.editor = editor;
    this.minCoverage = minCoverage;
  }

  /** Returns the deployments as the rollout would leave them. */
  public List<Deployment> getDeployments() {
    return changes.stream().map(Change::deployment).toList();
  }

  /** Returns whether the gate of the source of {@code requirement}'s view generation is skipped. */
  boolean acceptsGap(Requirement requirement) {
    return rollback != null
        && rollback.acceptSharedGap()
        && requirement.newlyRouted
        && requirement.sharesSource;
  }

  /** Returns the source generations that are newly routed to, and must pass the gate. */
  public List<Integer> getTargetSourceIds() {
    Set<Integer> ids = new TreeSet<>();
    requirements.forEach(
        (viewId, requirement) -> {
          ViewGeneration view = editor.image.views.find(viewId);
          if (view != null && requirement.newlyRouted && !acceptsGap(requirement)) {
            ids.add(view.sourceId());
          }
        });
    return List.copyOf(ids);
  }

  /** Returns the source generations whose progress the gates need. */
  public List<Integer> getNeededSourceIds() {
    Set<Integer> ids = new TreeSet<>();
    ComparisonPlanner comparisons = new ComparisonPlanner(editor);
    getTargetSourceIds().forEach(id -> ids.addAll(comparisons.listNeededIds(id)));
    return List.copyOf(ids);
  }

  /** Returns the view generations whose coverage the gates need. */
  public List<Integer> getNeededViewIds() {
    Set<Integer> ids = new TreeSet<>();
    requirements.forEach(
        (viewId, requirement) -> {
          if (!requirement.replacedViewIds.isEmpty()) {
            ids.add(viewId);
            ids.addAll(requirement.replacedViewIds);
          }
        });
    ids.removeIf(id -> editor.getViewState(id) != GenerationState.READY);
    return List.copyOf(ids);
  }

  /**
   * Adds the new state of a deployment.
   *
   * @param requestedManifestId the manifest that the request names or makes active. Its generations
   *     count as newly routed unless the active route serves them, even if it is admitted already.
   */
  void addChange(
      Deployment before,
      Deployment after,
      RouteHistory history,
      @Nullable String requestedManifestId) {
    Route activeBefore = before.findActiveRoute();
    Set<Integer> sharedIds = rollback == null ? Set.of() : Routes.listSoleSourceIds(editor, before);
    Map<String, Route> unmatchedRoutes = new LinkedHashMap<>();
    before.routes().forEach(route -> unmatchedRoutes.put(route.manifestId(), route));
    for (Route route : after.routes()) {
      Route previous = unmatchedRoutes.remove(route.manifestId());
      if (previous != null && !previous.equals(route)) {
        require(after.name(), route, previous, sharedIds);
      }
      if (previous == null || route.manifestId().equals(requestedManifestId)) {
        require(after.name(), route, activeBefore, sharedIds);
      }
    }
    changes.add(new Change(after, history, List.copyOf(unmatchedRoutes.keySet())));
  }

  /** Notes which of {@code viewIds}, from a rollback's history, now read another source. */
  void markReappliedSources(Set<Integer> viewIds) {
    for (int viewId : viewIds) {
      int resolvedId = editor.resolveViewId(viewId);
      int sourceId = editor.views.get(viewId).sourceId();
      Requirement requirement = requirements.get(resolvedId);
      if (requirement != null && editor.views.get(resolvedId).sourceId() != sourceId) {
        requirement.retiredSourceId = sourceId;
      }
    }
  }

  Requirement getRequirement(int viewId) {
    return requirements.computeIfAbsent(viewId, id -> new Requirement());
  }

  private void require(
      String deployment, Route route, @Nullable Route replaced, Set<Integer> sharedSourceIds) {
    List<Integer> replacedIds = replaced == null ? List.of() : replaced.viewIds();
    ListMultimap<String, Integer> replacedIdsByName =
        Multimaps.index(
            minCoverage > 0 ? replacedIds : List.of(), id -> editor.views.get(id).name().name());
    for (int viewId : route.viewIds()) {
      Requirement requirement = getRequirement(viewId);
      requirement.deployments.add(deployment);
      boolean isServed = replacedIds.contains(viewId);
      ViewGeneration generation = editor.image.views.find(viewId);
      if (generation != null && generation.definition().isAggregate()) {
        // The gate has passed only the windows that the replaced route reads.
        if (isServed
            && computeLookbackMicros(generation, route)
                <= computeLookbackMicros(generation, Objects.requireNonNull(replaced))) {
          continue;
        }
        requirement.features.or(RouteFeatures.selectFeatures(route, generation));
      } else if (isServed) {
        continue;
      }
      requirement.newlyRouted = true;
      GenerationRecord view = editor.views.get(viewId);
      requirement.sharesSource &= sharedSourceIds.contains(view.sourceId());
      if (!isServed) {
        requirement.replacedViewIds.addAll(replacedIdsByName.get(view.name().name()));
      }
    }
  }

  private static long computeLookbackMicros(ViewGeneration view, Route route) {
    return Lookbacks.computeMicros(
        RouteFeatures.limitView(view.definition(), RouteFeatures.selectFeatures(route, view)));
  }
}
