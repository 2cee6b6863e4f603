package dev.genlock.registry.catalog.coordinator;

import dev.genlock.protocol.admin.AdminEnvelope;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.registry.catalog.coordinator.RequestHandler.Trait;
import dev.genlock.registry.catalog.machine.CommandContext;
import dev.genlock.registry.catalog.machine.Operation;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Evidence;
import dev.genlock.registry.host.WorkQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** One administrative request on the leader, with the steps that its preparation can take. */
final class RequestContext {
  final AdminRequest<?> request;
  final AdminOptions options;
  final RequestHandler<?> handler;
  final LeaderServices services;
  final LeaderContext leader;

  RequestContext(AdminRequest<?> request, AdminOptions options, LeaderServices services) {
    this.request = request;
    handler = RequestHandlers.get(request);
    this.options = handler.hasTrait(Trait.IDEMPOTENT) ? options.withIdempotencyKey(null) : options;
    this.services = services;
    leader = services.leader;
  }

  RequestContext withOptions(AdminOptions newOptions) {
    return new RequestContext(request, newOptions, services);
  }

  /** Returns the end of the request's timeout, counted from now. */
  long computeDeadlineNanos() {
    return leader.getNanoTime() + options.resolveTimeout().toNanos();
  }

  /** Runs {@code task}, unless an earlier attempt of this request under its key still does. */
  CompletableFuture<byte[]> shareAttempts(Supplier<CompletableFuture<byte[]>> task) {
    return options.idempotencyKey() == null
        ? task.get()
        : services.repeatedRequests.joinOrStart(new AdminEnvelope(request, options), task);
  }

  /** Yields the reply of the handler's execution, if its estimated growth fits. */
  CompletableFuture<byte[]> commit() {
    return commit(leader.createEmptyEvidence());
  }

  /** As {@link #commit()}, with what store nodes have reported. */
  CompletableFuture<byte[]> commit(Evidence evidence) {
    return admitEstimatedGrowth(
        () -> commitAction(command -> handler.execute(request, command), evidence));
  }

  /** As {@link #commitAction}, for a request whose reply is only the epoch. */
  CompletableFuture<byte[]> commitEdit(Consumer<CommandContext> edit) {
    return commitAction(Operation.fromEdit(edit).action());
  }

  /** Yields the reply of {@code action}, which replaces the handler's estimate and execution. */
  CompletableFuture<byte[]> commitAction(Function<CommandContext, Object> action) {
    return commitAction(action, leader.createEmptyEvidence());
  }

  CompletableFuture<byte[]> commitAction(
      Function<CommandContext, Object> action, Evidence evidence) {
    String requestHash = IdempotencyKeys.computeRequestHash(this);
    return leader.execute(handler.createOperation(action), evidence, options, requestHash);
  }

  /** Runs {@code command} if the growth that the handler estimates fits. */
  CompletableFuture<byte[]> admitEstimatedGrowth(Supplier<CompletableFuture<byte[]>> command) {
    CatalogSize growth =
        handler.estimateGrowth(request, leader.stateMachine.getState(), leader.host.getImage());
    if (growth.storeBytes() > 0) {
      services.quota.checkArchives(request);
    }
    return services.quota.admitGrowth(growth, CatalogQuota.Share.OPERATIONS, command);
  }

  /** Commits after {@code measureGrowth}, which is too slow for the event loop, has shown a fit. */
  CompletableFuture<byte[]> measureAndCommit(Function<CatalogEditor, CatalogSize> measureGrowth) {
    return runOnCurrentState(measureGrowth)
        .thenCompose(
            growth ->
                services.quota.admitGrowth(growth, CatalogQuota.Share.OPERATIONS, this::commit));
  }

  <T> CompletableFuture<T> runOnCurrentState(Function<CatalogEditor, T> task) {
    return runOnCurrentState(WorkQueue.GENERAL, task);
  }

  /** Runs {@code task} in the background, on a private copy that has every earlier change. */
  <T> CompletableFuture<T> runOnCurrentState(WorkQueue queue, Function<CatalogEditor, T> task) {
    return leader
        .awaitBarrier()
        .thenCompose(
            _ -> {
              CatalogEditor editor = leader.createEditor();
              return leader.runInBackground(queue, () -> task.apply(editor));
            });
  }

  /** Yields the store nodes' reports on the unretired generations of the source {@code name}. */
  CompletableFuture<Evidence> querySourceStatus(String name) {
    return services.monitor.querySourceStatuses(leader.createEditor().listGroupingIds(name));
  }
}
