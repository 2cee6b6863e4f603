package dev.genlock.registry.catalog.rollout;

import dev.genlock.core.definition.Durations;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.Route;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.RolloutReply;
import dev.genlock.protocol.admin.WatchStatus;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Evidence;
import dev.genlock.registry.catalog.state.Messages;
import dev.genlock.registry.catalog.state.StoredManifest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Owns the deployments: it passes each plan through the gates and commits it in one epoch. */
public final class RolloutManager {
  public static final long RECENT_READ_MICROS = 60_000_000;

  private RolloutManager() {}

  /** Executes a rollout. The process counts of the reply are 0; the leader fills them in. */
  public static RolloutReply executeRollout(
      CatalogEditor editor, AdminRequest.Rollout request, Evidence evidence) {
    RoutePlan plan = RoutePlanner.createPlan(editor, request);
    Messages.throwIfRefused(new Gates(editor, evidence).checkPlan(plan));

    List<String> warnings = new ArrayList<>(WatchPlanner.recordEndedWatches(editor, plan));
    if (request instanceof AdminRequest.PromoteDeployments) {
      warnings.addAll(UnchangedPromotions.listWarnings(editor, plan));
    }
    List<RolloutReply.Deployment> deployments = new ArrayList<>();
    for (RoutePlan.Change change : plan.changes) {
      Deployment deployment = change.deployment();
      editor.image.deployments.put(deployment);
      editor.routeHistories = editor.routeHistories.plus(deployment.name(), change.history());
      List<RolloutReply.ManifestUse> uses = new ArrayList<>();
      for (Route route : deployment.routes()) {
        StoredManifest manifest = editor.getManifest(route.manifestId());
        if (!manifest.admitted()) {
          editor.manifests = editor.manifests.plus(manifest.id(), manifest.withAdmitted(true));
        }
        uses.add(new RolloutReply.ManifestUse(manifest.id(), true, 0));
      }
      change
          .revokedManifestIds()
          .forEach(id -> uses.add(new RolloutReply.ManifestUse(id, false, 0)));
      deployments.add(
          new RolloutReply.Deployment(
              deployment.name(),
              deployment.activeManifestId(),
              uses,
              deployment.activeModel(),
              WatchStatus.fromWatch(deployment.watch())));
    }
    // A rollout that moved nothing must not return an epoch that names another promotion.
    editor.image.requireNewEpoch();
    recordChange(editor, request, plan);
    return new RolloutReply(editor.getEpoch(), deployments, warnings);
  }

  public static void deleteDeployment(
      CatalogEditor editor, AdminRequest.DeleteDeployment request, Evidence evidence) {
    String name = editor.getDeployment(request.deployment()).name();
    for (NodeStatus.RouteUse use : evidence.routes()) {
      if (!request.force()
          && use.deployment().equals(name)
          && editor.nowMicros - use.lastReadMicros() < RECENT_READ_MICROS) {
        throw new GenlockException(
            ErrorCode.CONFLICT,
            "deployment %s was read at %s under manifest %s; wait for 1m without reads, or use force"
                .formatted(name, Timestamps.format(use.lastReadMicros()), use.manifestId()));
      }
    }
    editor.image.deployments.remove(name);
    editor.routeHistories = editor.routeHistories.minus(name);
    editor.recordChange("delete deployment", name, List.of(name));
  }

  private static void recordChange(
      CatalogEditor editor, AdminRequest.Rollout request, RoutePlan plan) {
    Set<String> subjects = new LinkedHashSet<>();
    List<String> items = new ArrayList<>();
    Map<String, String> manifestIds = new HashMap<>();
    Set<Integer> requestViewIds = new TreeSet<>();
    for (RoutePlan.Change change : plan.changes) {
      String name = change.deployment().name();
      String manifestId =
          switch (request) {
            case AdminRequest.Admit admit -> admit.deployments().get(name);
            case AdminRequest.RevokeManifest revoke -> revoke.manifestId();
            case AdminRequest.PromoteView _ -> null;
            default -> change.deployment().activeManifestId();
          };
      subjects.add(name);
      subjects.addAll(change.revokedManifestIds());
      if (manifestId != null) {
        subjects.add(manifestId);
        manifestIds.put(name, manifestId);
        Route route = change.deployment().findRoute(manifestId);
        if (route != null && !route.requestViewNumbers().isEmpty()) {
          requestViewIds.addAll(editor.listRequestViewIds(route));
        }
      }
      String model =
          manifestId != null && manifestId.equals(change.deployment().activeManifestId())
              ? change.deployment().activeModel()
              : null;
      items.add(
          (manifestId == null ? name : name + "=" + manifestId)
              + (model == null ? "" : " model " + model));
    }
    List<String> generations = new ArrayList<>();
    Set<String> acceptedSources = new LinkedHashSet<>();
    plan.requirements.forEach(
        (viewId, requirement) -> {
          if (requirement.newlyRouted) {
            generations.add(editor.getViewName(viewId));
          }
          if (plan.acceptsGap(requirement)) {
            acceptedSources.add(editor.getSourceName(editor.views.get(viewId).sourceId()));
          }
        });
    subjects.addAll(generations);
    requestViewIds.forEach(id -> subjects.add(editor.getViewName(id)));
    String action =
        switch (request) {
          case AdminRequest.Admit _ -> "admit";
          case AdminRequest.PromoteDeployments _, AdminRequest.PromoteView _ -> "promote";
          case AdminRequest.Rollback rollback ->
              rollback.revoke() ? "rollback, revoke" : "rollback";
          case AdminRequest.RevokeManifest _ -> "revoke";
        };
    String summary = items.isEmpty() ? "no deployment" : Messages.formatList(items);
    if (!generations.isEmpty()) {
      summary += " (" + Messages.formatList(generations) + ")";
    }
    if (request instanceof AdminRequest.Promotion promotion && promotion.watch() != null) {
      summary +=
          "; watch %s, max_missing_fraction %s"
              .formatted(Durations.format(promotion.watch()), promotion.maxMissingFraction());
    }
    if (plan.rollback != null && plan.rollback.acceptSharedGap()) {
      subjects.addAll(acceptedSources);
      summary +=
          "; accepted shared gaps of %s: %s"
              .formatted(
                  acceptedSources.isEmpty() ? "no source" : Messages.formatList(acceptedSources),
                  plan.rollback.reason());
    }
    Map<String, Integer> indexes = new HashMap<>();
    subjects.forEach(subject -> indexes.put(subject, indexes.size()));
    List<Integer> manifestIndexes =
        subjects.stream()
            .map(subject -> indexes.getOrDefault(manifestIds.get(subject), -1))
            .toList();
    editor.recordChange(
        new CatalogEditor.Change(action, summary, List.copyOf(subjects), manifestIndexes, null));
  }
}
