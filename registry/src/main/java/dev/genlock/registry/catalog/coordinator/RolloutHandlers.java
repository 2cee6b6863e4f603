package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AccessPolicy;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.registry.catalog.generation.ManifestManager;
import dev.genlock.registry.catalog.rollout.ComparisonPlanner;
import dev.genlock.registry.catalog.rollout.Gates;
import dev.genlock.registry.catalog.rollout.RolloutManager;
import dev.genlock.registry.catalog.rollout.RoutePlan;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Evidence;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The requests that change the routes of deployments. */
final class RolloutHandlers {
  /** Covers the pause between a client's attempts. */
  private static final long PRECONDITION_RETENTION_NANOS = 10_000_000_000L;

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
            (request, context) -> context.shareAttempts(() -> startRollout(request, context)))
        .setExecution(
            (request, command) ->
                RolloutManager.executeRollout(command.editor, request, command.evidence));
  }

  /** An attempt that follows a retryable failure keeps the precondition of the first. */
  private static CompletableFuture<byte[]> startRollout(
      AdminRequest.Rollout request, RequestContext context) {
    Map<String, RolloutPrecondition> openRollouts = context.services.openRollouts;
    String key = context.options.dryRun() ? null : context.options.idempotencyKey();
    RolloutPrecondition earlier = key == null ? null : openRollouts.remove(key);
    RolloutPrecondition precondition =
        new RolloutPrecondition(
            request, earlier == null ? context.leader.createEditor() : earlier.getArrivalState());
    return prepareRollout(request, context, precondition)
        .whenComplete(
            (_, failure) -> {
              if (key != null
                  && failure != null
                  && LeaderContext.getCause(failure) instanceof GenlockException refusal
                  && refusal.getCode().isRetryable()) {
                openRollouts.put(key, precondition);
                context
                    .leader
                    .host
                    .getLoop()
                    .schedule(
                        PRECONDITION_RETENTION_NANOS, () -> openRollouts.remove(key, precondition));
              }
            });
  }

  private static CompletableFuture<byte[]> prepareRollout(
      AdminRequest.Rollout request, RequestContext context, RolloutPrecondition precondition) {
    long deadlineNanos = context.computeDeadlineNanos();
    return context
        .services
        .cells
        .awaitSources(request, context, precondition, deadlineNanos)
        .thenCompose(
            _ ->
                ComparisonWait.awaitEvidence(
                    context, editor -> planRound(editor, request, precondition), deadlineNanos))
        .thenCompose(
            evidence ->
                commitRollout(request, context, precondition, evidence.withRoutes(List.of()))
                    .thenApply(reply -> AdminCodec.decodeReply(request, reply))
                    .thenApply(new RouteUsage(evidence)::addProcessCounts)
                    .thenApply(AdminCodec::encodeChangeReply));
  }

  private static CompletableFuture<byte[]> commitRollout(
      AdminRequest.Rollout request,
      RequestContext context,
      RolloutPrecondition precondition,
      Evidence evidence) {
    return context.admitEstimatedGrowth(
        () ->
            context.commitAction(
                command -> {
                  precondition.checkState(command.editor);
                  precondition.shareFeatureMasks(command.editor);
                  return context.handler.execute(request, command);
                },
                evidence));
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
    RolloutPrecondition precondition =
        new RolloutPrecondition(request, context.leader.createEditor());
    return ComparisonWait.run(
        context,
        editor -> {
          registerManifests.accept(editor);
          return planRound(editor, request, precondition);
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

  /** Plans the next survey, or throws if {@code precondition} no longer holds. */
  static ComparisonWait.Round planRound(
      CatalogEditor editor, AdminRequest.Rollout request, RolloutPrecondition precondition) {
    precondition.checkState(editor);
    try {
      RoutePlan plan = precondition.createPlan(editor);
      return new ComparisonWait.Round(
          new ShardStatusQuery.Scope(
                  plan.getNeededSourceIds(),
                  plan.getNeededViewIds(),
                  true,
                  true,
                  List.of(),
                  AccessPolicy.findDeploymentNames(request))
              .withComparisons(
                  new ComparisonPlanner(editor).planComparisons(plan.getTargetSourceIds())),
          (current, evidence) -> new Gates(current, evidence).checkPlan(plan));
    } catch (GenlockException e) {
      // The state machine refuses it too, unless its idempotency key has a reply already.
      return new ComparisonWait.Round(
          new ShardStatusQuery.Scope(List.of(), List.of(), false, true, List.of(), null),
          (_, _) -> List.of());
    }
  }
}
