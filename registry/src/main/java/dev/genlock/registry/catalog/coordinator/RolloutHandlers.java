package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AccessPolicy;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.registry.catalog.generation.ManifestManager;
import dev.genlock.registry.catalog.rollout.ComparisonPlanner;
import dev.genlock.registry.catalog.rollout.Gates;
import dev.genlock.registry.catalog.rollout.RolloutManager;
import dev.genlock.registry.catalog.rollout.RoutePlan;
import dev.genlock.registry.catalog.rollout.RoutePlanner;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Evidence;
import dev.genlock.registry.catalog.state.RouteHistory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The requests that change the routes of deployments. */
final class RolloutHandlers {
  private RolloutHandlers() {}

  static List<RequestHandler<?>> createHandlers() {
    return List.of(
        createRolloutHandler(AdminRequest.Admit.class)
            .setGrowthEstimator(
                (request, state, image) ->
                    CatalogGrowth.estimateRoutes(request.deployments(), state, image)),
        createRolloutHandler(AdminRequest.PromoteDeployments.class)
            .setGrowthEstimator(
                (request, state, image) ->
                    CatalogGrowth.estimateRoutes(request.deployments(), state, image)),
        createRolloutHandler(AdminRequest.PromoteView.class)
            .setGrowthEstimator((_, _, _) -> CatalogSize.estimateRoute(1)),
        createRolloutHandler(AdminRequest.Rollback.class),
        createRolloutHandler(AdminRequest.RevokeManifest.class),
        RequestHandler.forAsyncQuery(
            AdminRequest.PreviewRollout.class, RolloutHandlers::previewRollout),
        RequestHandler.forChange(AdminRequest.DeleteDeployment.class)
            .setPreparation(
                (request, context) ->
                    RecentReads.queryDeployment(context.leader, request)
                        .thenCompose(context::commit))
            .setEdit(
                (request, command) ->
                    RolloutManager.deleteDeployment(command.editor, request, command.evidence)));
  }

  private static <R extends AdminRequest.Rollout> RequestHandler<R> createRolloutHandler(
      Class<R> type) {
    return RequestHandler.forChange(type)
        .setPreparation(
            (request, context) ->
                context
                    .services
                    .cells
                    .awaitSources(request, context)
                    .thenCompose(_ -> prepareRollout(request, context)))
        .setExecution(
            (request, command) ->
                RolloutManager.executeRollout(command.editor, request, command.evidence));
  }

  private static CompletableFuture<byte[]> prepareRollout(
      AdminRequest.Rollout request, RequestContext context) {
    Map<String, RouteHistory> histories = new LinkedHashMap<>();
    return ComparisonWait.run(
        context,
        editor -> planRound(editor, request, histories),
        evidence ->
            commitRollout(request, context, histories, evidence.withRoutes(List.of()))
                .thenApply(reply -> AdminCodec.decodeReply(request, reply))
                .thenApply(new RouteUsage(evidence)::addProcessCounts)
                .thenApply(AdminCodec::encodeChangeReply));
  }

  /**
   * Commits {@code request}. A rollback is refused if the route histories no longer equal {@code
   * histories}: after a concurrent automatic rollback it would undo a second promotion.
   */
  private static CompletableFuture<byte[]> commitRollout(
      AdminRequest.Rollout request,
      RequestContext context,
      Map<String, RouteHistory> histories,
      Evidence evidence) {
    return request instanceof AdminRequest.Rollback
        ? context.commitAction(
            command -> {
              checkHistories(command.editor, histories);
              return context.handler.execute(request, command);
            },
            evidence)
        : context.commit(evidence);
  }

  private static CompletableFuture<byte[]> previewRollout(
      AdminRequest.PreviewRollout preview, RequestContext context) {
    return context
        .runOnCurrentState(
            editor ->
                preview.manifests().stream()
                    .map(manifest -> ManifestManager.importManifest(editor, manifest))
                    .toList())
        .thenCompose(
            manifests ->
                previewRollout(
                    preview.rollout(),
                    context,
                    editor ->
                        manifests.forEach(
                            manifest -> ManifestManager.registerManifest(editor, manifest))));
  }

  private static CompletableFuture<byte[]> previewRollout(
      AdminRequest.Rollout request,
      RequestContext context,
      Consumer<CatalogEditor> registerManifests) {
    Map<String, RouteHistory> histories = new LinkedHashMap<>();
    return ComparisonWait.run(
        context,
        editor -> {
          registerManifests.accept(editor);
          return planRound(editor, request, histories);
        },
        evidence ->
            context
                .leader
                .previewOperation(
                    context.handler.createOperation(
                        command -> RequestHandlers.get(request).execute(request, command)),
                    evidence.withRoutes(List.of()),
                    context.options,
                    registerManifests)
                .thenApply(reply -> AdminCodec.decodeReply(request, reply))
                .thenApply(new RouteUsage(evidence)::addProcessCounts)
                .thenApply(AdminCodec::encodeReply));
  }

  /**
   * Plans the next survey, and adds to {@code histories} those of the concerned deployments. If one
   * has changed since an earlier round, a rollback would undo another step than its caller meant.
   */
  static ComparisonWait.Round planRound(
      CatalogEditor editor, AdminRequest.Rollout request, Map<String, RouteHistory> histories) {
    checkHistories(editor, histories);
    try {
      RoutePlan plan = RoutePlanner.createPlan(editor, request);
      plan.getDeployments()
          .forEach(
              deployment ->
                  histories.put(deployment.name(), editor.getRouteHistory(deployment.name())));
      return new ComparisonWait.Round(
          new ShardStatusQuery.Scope(
              plan.getNeededSourceIds(),
              plan.getNeededViewIds(),
              true,
              true,
              List.of(),
              AccessPolicy.findDeploymentNames(request),
              new ComparisonPlanner(editor).planComparisons(plan.getTargetSourceIds())),
          (current, evidence) -> new Gates(current, evidence).checkPlan(plan));
    } catch (GenlockException e) {
      // The state machine refuses it too, unless its idempotency key has a reply already.
      return new ComparisonWait.Round(
          new ShardStatusQuery.Scope(List.of(), List.of(), false, true, List.of(), null),
          (_, _) -> List.of());
    }
  }

  private static void checkHistories(CatalogEditor editor, Map<String, RouteHistory> histories) {
    histories.forEach(
        (name, history) -> {
          if (!history.equals(editor.getRouteHistory(name))) {
            throw new GenlockException(
                ErrorCode.CONFLICT,
                "deployment %s was promoted or rolled back while this command waited; see 'genlock history %1$s'"
                    .formatted(name));
          }
        });
  }
}
