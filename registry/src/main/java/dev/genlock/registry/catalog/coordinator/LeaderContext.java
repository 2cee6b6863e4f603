package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.registry.catalog.machine.CatalogStateMachine;
import dev.genlock.registry.catalog.machine.Operation;
import dev.genlock.registry.catalog.machine.PreparedCommand;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Evidence;
import dev.genlock.registry.host.CatalogHost;
import dev.genlock.registry.host.WorkQueue;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The coordinator's access to its host during one term of leadership. Every future that it returns
 * completes on the event loop, and fails with UNAVAILABLE once the term has ended.
 */
final class LeaderContext {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderContext.class);
  static final AdminOptions INTERNAL =
      AdminOptions.DEFAULT.withCaller(HistoryReply.REGISTRY_CALLER);

  final CatalogHost host;
  final CatalogStateMachine stateMachine;
  private final long rollbackWindowMicros;
  private final long startNanos;
  private boolean closed;

  LeaderContext(CatalogHost host, CatalogStateMachine stateMachine, Duration rollbackWindow) {
    this.host = host;
    startNanos = host.getLoop().getNanoTime();
    this.stateMachine = stateMachine;
    rollbackWindowMicros = TimeUnit.MICROSECONDS.convert(rollbackWindow);
  }

  void close() {
    closed = true;
  }

  long getNanoTime() {
    return host.getLoop().getNanoTime();
  }

  /** Returns for how long this term has lasted. */
  long getTermDurationNanos() {
    return getNanoTime() - startNanos;
  }

  boolean isClosed() {
    return closed;
  }

  /** Returns a private copy of the current state, which may be passed to another thread. */
  CatalogEditor createEditor() {
    return new CatalogEditor(
        stateMachine.getState(),
        new ImageEditor(host.getImage()),
        host.getClusterTimeMicros(),
        rollbackWindowMicros,
        true);
  }

  Evidence createEmptyEvidence() {
    return Evidence.createEmpty(host.getClusterTimeMicros());
  }

  /** Commits a command, or previews it for a dry run, and returns the encoded reply. */
  CompletableFuture<byte[]> execute(
      Operation operation, Evidence evidence, AdminOptions options, String requestHash) {
    if (options.dryRun()) {
      return previewOperation(operation, evidence, options, _ -> {});
    }
    PreparedCommand command = createCommand(operation, evidence, options, requestHash);
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    host.submit(
        (commandHost, image, timeMicros) ->
            stateMachine.executeCommand(command, commandHost, image, timeMicros),
        reply::complete,
        reply::completeExceptionally);
    return reply;
  }

  /** Returns the reply of a dry run, on a working copy that {@code setUp} has edited. */
  CompletableFuture<byte[]> previewOperation(
      Operation operation, Evidence evidence, AdminOptions options, Consumer<CatalogEditor> setUp) {
    PreparedCommand command = createCommand(operation, evidence, options.withDryRun(true), "");
    return awaitBarrier()
        .thenApply(
            _ ->
                stateMachine.previewCommand(
                    command, host.getImage(), host.getClusterTimeMicros(), setUp));
  }

  private PreparedCommand createCommand(
      Operation operation, Evidence evidence, AdminOptions options, String requestHash) {
    return new PreparedCommand(options, requestHash, rollbackWindowMicros, evidence, operation);
  }

  /** Completes once the state includes everything that was committed before this call. */
  CompletableFuture<Boolean> awaitBarrier() {
    CompletableFuture<Boolean> passed = new CompletableFuture<>();
    host.runAfterBarrier(() -> resume(passed, true), passed::completeExceptionally);
    return passed;
  }

  /** Completes once no lease can start on an epoch below the present one. */
  CompletableFuture<Boolean> awaitConfirmation() {
    CompletableFuture<Boolean> confirmed = new CompletableFuture<>();
    host.runWhenConfirmed(() -> resume(confirmed, true), confirmed::completeExceptionally);
    return confirmed;
  }

  <T> CompletableFuture<T> runInBackground(Supplier<T> task) {
    return runInBackground(WorkQueue.GENERAL, task);
  }

  /** Runs {@code task} off the event loop, which must stay free to grant leases. */
  <T> CompletableFuture<T> runInBackground(WorkQueue queue, Supplier<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    host.getBackgroundExecutor(queue)
        .execute(
            () -> {
              try {
                T value = task.get();
                host.getLoop().execute(() -> resume(result, value));
              } catch (RuntimeException | StackOverflowError e) {
                host.getLoop().execute(() -> result.completeExceptionally(e));
              }
            });
    return result;
  }

  /** Completes {@code future} with {@code value}, unless the term has ended. */
  <T> void resume(CompletableFuture<T> future, T value) {
    if (closed) {
      future.completeExceptionally(
          new GenlockException(ErrorCode.UNAVAILABLE, "the registry leader changed; retry"));
    } else {
      future.complete(value);
    }
  }

  /** Logs the failure of work that a poll repeats, unless it is null, a refusal or an outage. */
  static void logDefect(String message, @Nullable Throwable failure) {
    if (failure != null && !(getCause(failure) instanceof GenlockException)) {
      LOG.error(message, failure);
    }
  }

  static Throwable getCause(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }
}
