package dev.genlock.harness.history;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePSet;
import org.pcollections.PSet;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The checker's own model of the routes and of the stopped generations at one epoch. It shares no
 * code with the registry.
 *
 * @param interruptedGenerations were stopped at some time, so a new backfill may be in progress
 */
record RouteModel(
    PSortedMap<String, DeploymentState> deployments,
    PSet<GenerationName> stoppedGenerations,
    PSet<GenerationName> interruptedGenerations) {
  static final RouteModel EMPTY =
      new RouteModel(TreePMap.empty(), HashTreePSet.empty(), HashTreePSet.empty());

  /**
   * One deployment.
   *
   * @param routes the served generations of each admitted manifest
   * @param steps the promotions that can be undone, the oldest first
   * @param model the active model version, or null
   * @param watchedIds the manifests whose reads can cause an automatic rollback of the last step
   */
  record DeploymentState(
      @Nullable String activeManifestId,
      PSortedMap<String, List<GenerationName>> routes,
      List<Step> steps,
      @Nullable String model,
      PSet<String> watchedIds) {
    static final DeploymentState EMPTY =
        new DeploymentState(null, TreePMap.empty(), List.of(), null, HashTreePSet.empty());

    @Nullable ActiveRoute findActiveRoute() {
      return activeManifestId == null
          ? null
          : new ActiveRoute(activeManifestId, Objects.requireNonNull(routes.get(activeManifestId)));
    }

    List<Step> pushStep(PSortedMap<String, List<GenerationName>> replacedRoutes) {
      ActiveRoute active = findActiveRoute();
      PSortedMap<String, List<GenerationName>> saved =
          active == null
              ? replacedRoutes
              : replacedRoutes.plus(active.manifestId, active.generations);
      return Stream.concat(
              steps.stream(), Stream.of(new Step(active, model, saved, HashTreePSet.empty())))
          .toList();
    }
  }

  record ActiveRoute(String manifestId, List<GenerationName> generations) {}

  record ActiveModel(@Nullable ActiveRoute route, @Nullable String version) {}

  /**
   * What one promotion replaced.
   *
   * @param abandonedManifestIds those of {@code replacedRoutes} that a rollback has left since
   */
  record Step(
      @Nullable ActiveRoute active,
      @Nullable String model,
      PSortedMap<String, List<GenerationName>> replacedRoutes,
      PSet<String> abandonedManifestIds) {
    boolean isAbandoned() {
      return active != null && abandonedManifestIds.contains(active.manifestId);
    }

    Step abandon(List<ActiveRoute> leftRoutes) {
      List<String> manifestIds =
          leftRoutes.stream()
              .filter(left -> left.generations.equals(replacedRoutes.get(left.manifestId)))
              .map(ActiveRoute::manifestId)
              .toList();
      return new Step(active, model, replacedRoutes, abandonedManifestIds.plusAll(manifestIds));
    }

    /** {@code leftModels} are those that a rollback has left, each with its route. */
    Step abandonModels(List<ActiveModel> leftModels) {
      return active != null && leftModels.contains(new ActiveModel(active, model))
          ? abandon(List.of(active))
          : this;
    }
  }

  /** The accepted generations of each view binding of a manifest, the trained one first. */
  record Bindings(List<List<GenerationName>> accepted) {
    List<GenerationName> getTrainedRoute() {
      return accepted.stream().map(List::getFirst).toList();
    }
  }

  DeploymentState getDeployment(String name) {
    return deployments.getOrDefault(name, DeploymentState.EMPTY);
  }

  /** Returns the generations that a manifest must be served, or null if it must be refused. */
  @Nullable List<GenerationName> findReadableRoute(String deployment, String manifestId) {
    List<GenerationName> route = getDeployment(deployment).routes.get(manifestId);
    return route != null && route.stream().noneMatch(stoppedGenerations::contains) ? route : null;
  }

  /** Returns the state after an acknowledged request. */
  RouteModel apply(AdminRequest<?> request, Function<String, Bindings> getBindings) {
    return switch (request) {
      case AdminRequest.StopView stop -> stop(new GenerationName(stop.view(), stop.generation()));
      case AdminRequest.RetireView retire ->
          stop(new GenerationName(retire.view(), retire.generation()));
      case AdminRequest.BackfillView backfill ->
          new RouteModel(
              deployments,
              stoppedGenerations.minus(new GenerationName(backfill.view(), backfill.generation())),
              interruptedGenerations);
      case AdminRequest.Admit admit -> admit(admit.deployments(), null, getBindings);
      case AdminRequest.PromoteDeployments promotion ->
          admit(promotion.deployments(), promotion, getBindings);
      case AdminRequest.PromoteView promotion -> {
        GenerationName generation = new GenerationName(promotion.view(), promotion.generation());
        yield update(
            promotion.deployments(),
            (_, old) -> promote(old, generation, promotion.watch() != null, getBindings));
      }
      case AdminRequest.RevokeManifest revocation ->
          update(revocation.deployments(), (_, old) -> revoke(old, revocation.manifestId()));
      case AdminRequest.Rollback rollback when rollback.epoch() == null && rollback.to() == null ->
          update(rollback.deployments(), (_, old) -> rollBack(old, rollback.revoke()));
      default -> throw GenlockException.invalidArgument("the checker cannot model " + request);
    };
  }

  private RouteModel stop(GenerationName generation) {
    return new RouteModel(
        deployments, stoppedGenerations.plus(generation), interruptedGenerations.plus(generation));
  }

  private RouteModel update(
      @Nullable Collection<String> names,
      BiFunction<String, DeploymentState, DeploymentState> change) {
    PSortedMap<String, DeploymentState> updated = deployments;
    for (String name : names == null ? deployments.keySet() : names) {
      updated = updated.plus(name, change.apply(name, getDeployment(name)));
    }
    return new RouteModel(updated, stoppedGenerations, interruptedGenerations);
  }

  private RouteModel admit(
      Map<String, String> manifestIds,
      AdminRequest.@Nullable PromoteDeployments promotion,
      Function<String, Bindings> getBindings) {
    return update(
        manifestIds.keySet(),
        (name, old) -> {
          String id = Objects.requireNonNull(manifestIds.get(name));
          PSortedMap<String, List<GenerationName>> routes =
              old.routes.containsKey(id)
                  ? old.routes
                  : old.routes.plus(id, getBindings.apply(id).getTrainedRoute());
          if (promotion == null
              || (id.equals(old.activeManifestId)
                  && (promotion.model() == null || promotion.model().equals(old.model)))) {
            return new DeploymentState(
                old.activeManifestId, routes, old.steps, old.model, old.watchedIds);
          }
          return new DeploymentState(
              id,
              routes,
              old.pushStep(TreePMap.empty()),
              promotion.model(),
              promotion.watch() == null ? HashTreePSet.empty() : HashTreePSet.singleton(id));
        });
  }

  private static DeploymentState promote(
      DeploymentState old,
      GenerationName generation,
      boolean isWatched,
      Function<String, Bindings> getBindings) {
    PSortedMap<String, List<GenerationName>> routes = old.routes;
    PSortedMap<String, List<GenerationName>> replaced = TreePMap.empty();
    for (Map.Entry<String, List<GenerationName>> entry : old.routes.entrySet()) {
      List<GenerationName> route = new ArrayList<>(entry.getValue());
      List<List<GenerationName>> accepted = getBindings.apply(entry.getKey()).accepted;
      for (int i = 0; i < route.size(); i++) {
        if (accepted.get(i).contains(generation)) {
          route.set(i, generation);
        }
      }
      if (!route.equals(entry.getValue())) {
        routes = routes.plus(entry.getKey(), route);
        replaced = replaced.plus(entry.getKey(), entry.getValue());
      }
    }
    return replaced.isEmpty()
        ? old
        : new DeploymentState(
            old.activeManifestId,
            routes,
            old.pushStep(replaced),
            old.model,
            isWatched ? HashTreePSet.from(replaced.keySet()) : HashTreePSet.empty());
  }

  private static DeploymentState revoke(DeploymentState old, String manifestId) {
    String active = manifestId.equals(old.activeManifestId) ? null : old.activeManifestId;
    ActiveRoute target = old.steps.isEmpty() ? null : old.steps.getLast().active;
    return new DeploymentState(
        active,
        old.routes.minus(manifestId),
        old.steps,
        active == null ? null : old.model,
        target != null && target.manifestId.equals(manifestId)
            ? HashTreePSet.empty()
            : old.watchedIds.minus(manifestId));
  }

  /**
   * Undoes promotions until the routes differ, passing those that a rollback has abandoned. A
   * manifest that stops being active keeps its generations.
   */
  private static DeploymentState rollBack(DeploymentState old, boolean revoke) {
    List<ActiveRoute> leftRoutes = new ArrayList<>();
    List<ActiveRoute> leftInactiveRoutes = new ArrayList<>();
    List<ActiveModel> leftModels = new ArrayList<>();
    String model = old.model;
    ActiveRoute active = old.findActiveRoute();
    PSortedMap<String, List<GenerationName>> routes = old.routes;
    for (int index = old.steps.size() - 1; index >= 0; index--) {
      Step step = old.steps.get(index);
      if (active != null) {
        leftRoutes.add(active);
      }
      leftModels.add(new ActiveModel(active, model));
      model = step.model;
      active = step.active;
      for (Map.Entry<String, List<GenerationName>> entry : step.replacedRoutes.entrySet()) {
        List<GenerationName> current = routes.get(entry.getKey());
        if (current != null && !step.abandonedManifestIds.contains(entry.getKey())) {
          if (active == null || !active.manifestId.equals(entry.getKey())) {
            leftInactiveRoutes.add(new ActiveRoute(entry.getKey(), current));
          }
          routes = routes.plus(entry.getKey(), entry.getValue());
        }
      }
      if (step.isAbandoned() || (active == null && old.activeManifestId != null)) {
        continue;
      }
      String activeId = active == null ? null : active.manifestId;
      PSortedMap<String, List<GenerationName>> restored =
          active == null ? routes : routes.plus(active.manifestId, active.generations);
      if (Objects.equals(activeId, old.activeManifestId)
          && Objects.equals(model, old.model)
          && restored.equals(old.routes)) {
        continue;
      }
      ActiveRoute replaced = old.findActiveRoute();
      if (replaced != null && activeId != null && !activeId.equals(replaced.manifestId)) {
        restored = restored.plus(replaced.manifestId, replaced.generations);
      }
      leftRoutes.removeAll(Collections.singleton(active));
      List<ActiveRoute> abandonedRoutes = new ArrayList<>(leftRoutes);
      for (ActiveRoute left : leftInactiveRoutes) {
        if (!left.generations.equals(restored.get(left.manifestId))) {
          abandonedRoutes.add(left);
        }
      }
      for (ActiveRoute left : leftRoutes) {
        if (revoke && !left.manifestId.equals(activeId)) {
          restored = restored.minus(left.manifestId);
        }
      }
      leftModels.removeIf(left -> Objects.equals(left.version, step.model));
      List<Step> steps =
          old.steps.subList(0, index).stream()
              .map(kept -> kept.abandon(abandonedRoutes).abandonModels(leftModels))
              .toList();
      return new DeploymentState(activeId, restored, steps, model, HashTreePSet.empty());
    }
    return old;
  }
}
