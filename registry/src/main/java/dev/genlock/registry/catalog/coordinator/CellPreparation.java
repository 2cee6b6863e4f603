package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Cell;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.Route;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.host.WorkQueue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Makes a promotion wait until its deployments' cells serve its sources. Its reads would otherwise
 * go to the few replicas that hold every source.
 */
final class CellPreparation {
  private static final long POLL_INTERVAL_NANOS = 250_000_000;

  /** Cells keep the sources of a promotion for this long after it last waited for them. */
  private static final long RETENTION_NANOS = 600_000_000_000L;

  private final LeaderContext leader;
  private final Map<Deployment, Long> requestedNanosByDeployment = new LinkedHashMap<>();

  CellPreparation(LeaderContext leader) {
    this.leader = leader;
  }

  /** Returns, by deployment, the routes of waiting promotions and those of rollbacks. */
  Map<String, List<Route>> listPreparedRoutes() {
    Map<String, List<Route>> routesByName = new TreeMap<>();
    leader
        .stateMachine
        .getState()
        .routeHistories()
        .forEach((name, history) -> routesByName.put(name, new ArrayList<>(history.listRoutes())));
    requestedNanosByDeployment.values().removeIf(nanos -> getNanoTime() - nanos > RETENTION_NANOS);
    for (Deployment planned : requestedNanosByDeployment.keySet()) {
      routesByName.computeIfAbsent(planned.name(), _ -> new ArrayList<>()).addAll(planned.routes());
    }
    return routesByName;
  }

  /** Fails with UNAVAILABLE at {@code deadlineNanos}. A rollback or revocation never waits. */
  CompletableFuture<?> awaitSources(
      AdminRequest.Rollout request,
      RequestContext context,
      RolloutPrecondition precondition,
      long deadlineNanos) {
    if (leader.host.getImage().cells().isEmpty()
        || context.options.dryRun()
        || request instanceof AdminRequest.Rollback
        || request instanceof AdminRequest.RevokeManifest) {
      return CompletableFuture.completedFuture(true);
    }

    return context
        .runOnCurrentState(WorkQueue.ROLLOUTS, editor -> planDeployments(editor, precondition))
        .thenCompose(deployments -> pollCells(deployments, context, precondition, deadlineNanos));
  }

  private static List<Deployment> planDeployments(
      CatalogEditor editor, RolloutPrecondition precondition) {
    try {
      return precondition.createPlan(editor).getDeployments();
    } catch (GenlockException _) {
      // The state machine refuses it too, unless its idempotency key has a reply already.
      return List.of();
    }
  }

  private CompletableFuture<Boolean> pollCells(
      List<Deployment> deployments,
      RequestContext context,
      RolloutPrecondition precondition,
      long deadlineNanos) {
    precondition.checkState(leader.createEditor());
    ClusterImage image = leader.host.getImage();
    Map<String, List<Cell>> cellsByName = new HashMap<>();
    for (Cell cell : image.cells().values()) {
      cell.deployments()
          .forEach(name -> cellsByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(cell));
    }
    List<Deployment> waiting =
        deployments.stream()
            .filter(deployment -> !isServed(deployment, cellsByName.get(deployment.name()), image))
            .toList();
    waiting.forEach(deployment -> requestedNanosByDeployment.put(deployment, getNanoTime()));
    if (waiting.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    } else if (getNanoTime() - deadlineNanos >= 0) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE,
          "the cells of deployment %s are still copying the sources of its manifest; repeat the command"
              .formatted(waiting.getFirst().name()));
    }
    return context
        .services
        .monitor
        .awaitDelay(POLL_INTERVAL_NANOS)
        .thenCompose(_ -> pollCells(waiting, context, precondition, deadlineNanos));
  }

  private static boolean isServed(
      Deployment deployment, @Nullable List<Cell> cells, ClusterImage image) {
    if (cells == null) {
      return image.cells().isEmpty();
    }
    return deployment.routes().stream()
        .flatMap(route -> route.viewIds().stream())
        .distinct()
        .map(image.views()::get)
        .filter(Objects::nonNull)
        .allMatch(
            view ->
                cells.stream()
                    .allMatch(
                        cell ->
                            cell.getServedSources(view.keyspaceId()).contains(view.sourceId())));
  }

  private long getNanoTime() {
    return leader.host.getLoop().getNanoTime();
  }
}
