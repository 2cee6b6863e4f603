package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.image.Address;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.KeyspacesReply;
import dev.genlock.protocol.admin.NodesReply;
import dev.genlock.registry.catalog.generation.Ownership;
import dev.genlock.registry.catalog.generation.SourceManager;
import dev.genlock.registry.catalog.rollout.ComparisonPlanner;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Evidence;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The queries about the state of the whole cluster. */
final class StatusHandlers {
  private StatusHandlers() {}

  static List<RequestHandler<?>> createHandlers() {
    return List.of(
        RequestHandler.forAsyncQuery(
            AdminRequest.GetStatus.class,
            (request, context) ->
                (request.deployments() == null
                        ? context.services.clusterSurveys
                        : context.services.partialSurveys)
                    .submit(request, context.options, () -> reportStatus(request, context))),
        RequestHandler.forQuery(
            AdminRequest.GetNodes.class, (_, context) -> context.leader.host.describeNodes()),
        RequestHandler.forQuery(
            AdminRequest.GetKeyspaces.class,
            (_, context) -> KeyspacesReply.fromImage(context.leader.host.getImage())),
        RequestHandler.forQuery(
            AdminRequest.GetHistory.class,
            (request, context) -> context.leader.stateMachine.getHistory(request)));
  }

  private static CompletableFuture<byte[]> reportStatus(
      AdminRequest.GetStatus request, RequestContext context) {
    Set<Integer> watchedIds = context.services.monitor.getWatchedIds();
    return context
        .runOnCurrentState(
            editor ->
                StatusReporter.createScope(editor, request, watchedIds)
                    .withIncludeReadStatistics(true))
        .thenCompose(scope -> queryClusterStatus(context, scope))
        .thenCompose(evidence -> encodeStatus(request, context, evidence));
  }

  /** Asks again if the reports change a baseline, and with it the comparisons. */
  private static CompletableFuture<Evidence> queryClusterStatus(
      RequestContext context, ShardStatusQuery.Scope scope) {
    ShardMonitor monitor = context.services.monitor;
    CompletableFuture<Evidence> first = monitor.queryStatus(scope);
    if (scope.comparisons().requests().isEmpty()) {
      return first;
    }
    return first
        .thenCompose(
            evidence ->
                context.runOnCurrentState(
                    editor -> {
                      SourceManager.recordObservations(editor, evidence.sources());
                      return scope.withComparisons(
                          new ComparisonPlanner(editor)
                              .planComparisons(scope.comparisons().targetIds()));
                    }))
        .thenCompose(updated -> updated.equals(scope) ? first : monitor.queryStatus(updated));
  }

  private static CompletableFuture<byte[]> encodeStatus(
      AdminRequest.GetStatus request, RequestContext context, Evidence evidence) {
    LeaderContext leader = context.leader;
    CatalogEditor editor = leader.createEditor();
    NodesReply nodes = leader.host.describeNodes();
    List<String> warnings = new ArrayList<>(context.services.erasures.listWarnings());
    warnings.addAll(context.services.historyNode.listWarnings());
    long confirmedEpoch = leader.host.getConfirmedEpoch();
    String fenceProblem = leader.host.describeFenceProblem();
    if (fenceProblem != null) {
      warnings.add(fenceProblem);
    }
    for (Address voter : leader.host.listLaggingVoters()) {
      warnings.add(
          "registry node %s stays behind the leader; check its disk and network".formatted(voter));
    }
    return leader.runInBackground(
        () ->
            StatusEncoder.encodeStatus(
                request,
                new StatusReporter(
                        editor, Ownership.omitForeignSizes(editor, context.options, evidence))
                    .createStatus(request, nodes, confirmedEpoch)
                    .withAddedWarnings(warnings)));
  }
}
