package dev.genlock.registry.catalog.rollout;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.Names;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.Route;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.GenerationRecord;
import dev.genlock.registry.catalog.state.Messages;
import dev.genlock.registry.catalog.state.RouteHistory;
import dev.genlock.registry.catalog.state.StoredManifest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns a rollout request into a {@link RoutePlan}. It changes nothing and checks no gate. */
public final class RoutePlanner {
  static final int MAX_ADMITTED_MANIFEST_COUNT = 256;
  private static final int MAX_DEPLOYMENT_COUNT = 10_000;
  private static final int MAX_MODEL_LENGTH = 200;
  private static final double DEFAULT_MIN_COVERAGE = 0.9;
  private static final Pattern EPOCH_SYNTAX = Pattern.compile("\\d{1,18}");

  private final CatalogEditor editor;
  private final List<Refusal> refusals = new ArrayList<>();

  private RoutePlanner(CatalogEditor editor) {
    this.editor = editor;
  }

  /**
   * Plans {@code request}.
   *
   * @throws GenlockException naming every deployment for which it is invalid
   */
  public static RoutePlan createPlan(CatalogEditor editor, AdminRequest.Rollout request) {
    if (request instanceof AdminRequest.Promotion promotion) {
      WatchPlanner.checkArguments(promotion);
    }
    RoutePlanner planner = new RoutePlanner(editor);
    RoutePlan plan =
        switch (request) {
          case AdminRequest.Admit admit ->
              planner.planManifests(admit.deployments(), null, checkRatio(admit.minCoverage(), 0));
          case AdminRequest.PromoteDeployments promote ->
              planner.planManifests(
                  promote.deployments(),
                  promote,
                  checkRatio(promote.minCoverage(), DEFAULT_MIN_COVERAGE));
          case AdminRequest.PromoteView promote -> planner.planViewPromotion(promote);
          case AdminRequest.Rollback rollback -> planner.planRollback(rollback);
          case AdminRequest.RevokeManifest revoke -> planner.planRevocation(revoke);
        };
    Messages.throwIfRefused(planner.refusals);
    return plan;
  }

  /** Plans a rollback of {@code deployment} by one step. */
  public static RoutePlan planRollback(CatalogEditor editor, String deployment) {
    return createPlan(editor, new AdminRequest.Rollback(List.of(deployment), null, null, false));
  }

  /** {@code promotion} is null for an admission. */
  private RoutePlan planManifests(
      Map<String, String> manifestIds,
      AdminRequest.@Nullable PromoteDeployments promotion,
      double minCoverage) {
    String model = promotion == null ? null : checkModel(promotion.model());
    RoutePlan plan = new RoutePlan(editor, minCoverage);
    planEach(
        manifestIds.keySet(),
        name -> {
          Names.checkName("deployment name", name);
          String manifestId = manifestIds.get(name);
          if (manifestId == null) {
            throw invalidArgument("deployment " + name + " has no manifest id");
          }
          Deployment before =
              Objects.requireNonNullElse(
                  editor.image.deployments.find(name), new Deployment(name, null, List.of()));
          Deployment after = admitManifest(before, editor.getManifest(manifestId));
          RouteHistory history = editor.getRouteHistory(name);
          boolean isStep =
              !manifestId.equals(before.activeManifestId())
                  || (model != null && !model.equals(before.activeModel()));
          if (promotion != null && promotion.watch() != null) {
            WatchPlanner.checkRollbackTarget(before, isStep);
          }
          if (promotion != null && isStep) {
            after =
                after
                    .withActive(manifestId, model)
                    .withWatch(WatchPlanner.createWatch(editor, promotion, List.of(manifestId)));
            history = history.withStep(createStep(before, List.of()));
          }
          plan.addChange(before, after, history, manifestId);
        });
    return plan;
  }

  private Deployment admitManifest(Deployment deployment, StoredManifest manifest) {
    Route route = deployment.findRoute(manifest.id());
    if (route == null && deployment.routes().size() >= MAX_ADMITTED_MANIFEST_COUNT) {
      throw GenlockException.limitExceeded(
          "deployment %s admits %d manifests, which is the limit; revoke the unused ones"
              .formatted(deployment.name(), MAX_ADMITTED_MANIFEST_COUNT));
    }
    List<Integer> viewIds =
        route != null
            ? route.viewIds()
            : manifest.views().stream().map(binding -> binding.viewIds().getFirst()).toList();
    return Routes.putRoute(editor, deployment, manifest.id(), viewIds);
  }

  private RoutePlan planViewPromotion(AdminRequest.PromoteView request) {
    RoutePlan plan = new RoutePlan(editor, checkRatio(request.minCoverage(), DEFAULT_MIN_COVERAGE));
    int viewId = editor.getView(request.view(), request.generation()).id();
    plan.getRequirement(viewId).newlyRouted = true;
    List<String> named = request.deployments();
    if (named == null) {
      editor.image.deployments.getAll().values().forEach(d -> moveRoutes(plan, request, d, viewId));
      return plan;
    }
    planEach(
        named,
        name -> {
          if (!moveRoutes(plan, request, editor.getDeployment(name), viewId)) {
            throw new GenlockException(
                ErrorCode.GENERATION_NOT_IN_MANIFEST,
                "no admitted manifest of deployment %s accepts %s"
                    .formatted(name, editor.getViewName(viewId)));
          }
        });
    return plan;
  }

  /** Returns whether any admitted manifest of {@code before} accepts {@code viewId}. */
  private boolean moveRoutes(
      RoutePlan plan, AdminRequest.PromoteView request, Deployment before, int viewId) {
    GenerationRecord view = editor.views.get(viewId);
    Deployment after = before;
    List<Route> movedRoutes = new ArrayList<>();
    boolean accepted = false;
    for (Route route : before.routes()) {
      List<StoredManifest.Binding> bindings = editor.getManifest(route.manifestId()).views();
      List<Integer> viewIds = new ArrayList<>(route.viewIds());
      for (int i = 0; i < bindings.size(); i++) {
        StoredManifest.Binding binding = bindings.get(i);
        if (binding.view().equals(view.name().name())
            && binding.viewIds().stream().anyMatch(id -> editor.views.resolveId(id) == viewId)) {
          viewIds.set(i, viewId);
          accepted = true;
        }
      }
      if (!viewIds.equals(route.viewIds())) {
        after = Routes.putRoute(editor, after, route.manifestId(), viewIds);
        movedRoutes.add(route);
      }
    }
    if (!movedRoutes.isEmpty()) {
      after =
          after.withWatch(
              WatchPlanner.createWatch(
                  editor, request, movedRoutes.stream().map(Route::manifestId).toList()));
      movedRoutes.remove(before.findActiveRoute());
      RouteHistory history = editor.getRouteHistory(before.name());
      plan.addChange(before, after, history.withStep(createStep(before, movedRoutes)), null);
    }
    return accepted;
  }

  private RoutePlan planRollback(AdminRequest.Rollback request) {
    checkReason(request);
    RoutePlan plan = new RoutePlan(editor, 0, request);
    Long epoch = request.epoch();
    List<String> names = request.deployments();
    if (names == null) {
      if (epoch == null) {
        throw invalidArgument("a rollback needs deployments or the epoch of a promotion");
      }
      names = findPromotedDeployments(epoch);
    }
    String to = request.to();
    planEach(
        names,
        name -> {
          Deployment before = editor.getDeployment(name);
          RollbackPlanner rollbackPlanner = new RollbackPlanner(editor, before);
          if (to != null && EPOCH_SYNTAX.matcher(to).matches()) {
            rollbackPlanner.rollBackToEpoch(Long.parseLong(to));
          } else if (to != null) {
            rollbackPlanner.rollBackToManifest(editor.getManifest(to).id());
          } else if (epoch != null) {
            rollbackPlanner.undoPromotion(epoch);
          } else if (!rollbackPlanner.rollBackToPreviousRoute()) {
            throw new GenlockException(
                ErrorCode.CONFLICT, "deployment " + name + " has no earlier route to roll back to");
          }
          Deployment after = rollbackPlanner.getDeployment(request.revoke());
          RouteHistory history = rollbackPlanner.getHistory();
          if (history.steps().size() < editor.getRouteHistory(name).steps().size()) {
            after = after.withWatch(null);
          }
          plan.addChange(before, after, history, after.activeManifestId());
          plan.markReappliedSources(rollbackPlanner.getRememberedViewIds());
        });
    return plan;
  }

  private static void checkReason(AdminRequest.Rollback request) {
    String reason = request.reason();
    if (request.acceptSharedGap() != (reason != null && !reason.isBlank())) {
      throw invalidArgument(
          "accept_shared_gap is %s and reason is %s; expected both or neither"
              .formatted(request.acceptSharedGap(), formatValue(reason)));
    }
    if (reason != null) {
      Names.checkText("reason", reason);
    }
  }

  private List<String> findPromotedDeployments(long epoch) {
    List<String> names =
        editor.routeHistories.values().stream()
            .filter(history -> history.steps().stream().anyMatch(step -> step.epoch() == epoch))
            .map(RouteHistory::deployment)
            .toList();
    checkPromotionIsRemembered(epoch, names);
    if (names.isEmpty()) {
      throw new GenlockException(
          ErrorCode.NOT_FOUND,
          "epoch %d is not a promotion that changed a route, or it is already rolled back"
              .formatted(epoch));
    }
    return names;
  }

  /** A deployment whose history starts after {@code epoch} may have been part of that promotion. */
  private void checkPromotionIsRemembered(long epoch, List<String> promotedNames) {
    List<String> unknownNames =
        editor.routeHistories.values().stream()
            .filter(history -> history.forgottenEpoch() >= Math.max(epoch, 1))
            .map(RouteHistory::deployment)
            .toList();
    if (!unknownNames.isEmpty()) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "the promotion at epoch %d may have included %s, but only the last %d promotions of a deployment are remembered; name the deployments to roll back together with the epoch (known: %s)"
              .formatted(
                  epoch,
                  Messages.formatList(unknownNames),
                  RouteHistory.MAX_STEP_COUNT,
                  promotedNames.isEmpty() ? "none" : Messages.formatList(promotedNames)));
    }
  }

  private RoutePlan planRevocation(AdminRequest.RevokeManifest request) {
    RoutePlan plan = new RoutePlan(editor, 0);
    String manifestId = editor.getManifest(request.manifestId()).id();
    Collection<String> names = request.deployments();
    if (names == null) {
      names =
          editor.image.deployments.getAll().values().stream()
              .filter(deployment -> deployment.findRoute(manifestId) != null)
              .map(Deployment::name)
              .toList();
      if (names.isEmpty()) {
        return plan;
      }
    }
    planEach(
        names,
        name -> {
          Deployment before = editor.getDeployment(name);
          if (manifestId.equals(before.activeManifestId()) && !request.force()) {
            throw new GenlockException(
                ErrorCode.CONFLICT,
                "manifest %s is active in deployment %s; promote another, roll back, or use force"
                    .formatted(manifestId, name));
          }
          Deployment after =
              Routes.removeRoute(before, manifestId)
                  .withWatch(WatchPlanner.planRevocation(editor, before, request));
          plan.addChange(before, after, editor.getRouteHistory(name), null);
        });
    return plan;
  }

  private RouteHistory.Step createStep(Deployment before, List<Route> otherRoutes) {
    return new RouteHistory.Step(
        editor.image.getNextEpoch(),
        editor.nowMicros,
        before.findActiveRoute(),
        List.copyOf(otherRoutes),
        false,
        null,
        before.activeModel());
  }

  private static @Nullable String checkModel(@Nullable String model) {
    if (model != null
        && (model.isBlank()
            || model.length() > MAX_MODEL_LENGTH
            || model.chars().anyMatch(Character::isISOControl))) {
      throw invalidArgument(
          "model is %s; expected 1 to %d printable characters"
              .formatted(formatValue(model), MAX_MODEL_LENGTH));
    }
    return model;
  }

  /** Plans each distinct deployment in name order, and collects the refusals. */
  private void planEach(Collection<String> names, Consumer<String> planOne) {
    if (names.isEmpty() || names.stream().anyMatch(Objects::isNull)) {
      throw invalidArgument(
          "deployments is " + formatValue(names) + "; expected at least one name");
    }
    if (names.size() > MAX_DEPLOYMENT_COUNT) {
      throw GenlockException.limitExceeded(
          "deployments has %d entries; the limit is %d"
              .formatted(names.size(), MAX_DEPLOYMENT_COUNT));
    }
    for (String name : new TreeSet<>(names)) {
      try {
        planOne.accept(name);
      } catch (GenlockException e) {
        refusals.add(Refusal.fromException(e));
      }
    }
  }

  private static double checkRatio(@Nullable Double minCoverage, double defaultValue) {
    if (minCoverage == null) {
      return defaultValue;
    }
    if (!(minCoverage >= 0 && minCoverage <= 1)) {
      throw invalidArgument("min_coverage is " + minCoverage + "; expected a ratio from 0 to 1");
    }
    return minCoverage;
  }
}
