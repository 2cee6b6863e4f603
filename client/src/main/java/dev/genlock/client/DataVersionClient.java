package dev.genlock.client;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.admin.Refusal;
import java.util.concurrent.CompletableFuture;

/**
 * Replaces and rolls back the data of source generations. Its calls outlast request timeouts and
 * changes of the registry's leader. Thread-safe.
 */
public final class DataVersionClient {
  /** A call gives up after this many request timeouts in a row. */
  private static final int MAX_ATTEMPT_COUNT = 10;

  private static final long FIRST_POLL_DELAY_NANOS = 20_000_000L;
  private static final long MAX_POLL_DELAY_NANOS = 400_000_000L;

  private final GenlockClient client;
  private final ClientContext context;

  DataVersionClient(GenlockClient client, ClientContext context) {
    this.client = client;
    this.context = context;
  }

  /** Begins a replace load of the generation of {@code writer}, which {@code request} names. */
  public ReplaceLoad beginReplace(
      SourceWriter writer, AdminRequest.BeginReplace request, AdminOptions options) {
    return context.await(() -> beginReplaceAsync(writer, request, options));
  }

  public CompletableFuture<ReplaceLoad> beginReplaceAsync(
      SourceWriter writer, AdminRequest.BeginReplace request, AdminOptions options) {
    SourceGeneration source = writer.getSource();
    if (!request.source().equals(source.definition().name())
        || request.generation() != source.number()
        || options.dryRun()) {
      return CompletableFuture.failedFuture(
          GenlockException.invalidArgument(
              "request must name the writer's generation %s@%d, and options must not be a dry run"
                  .formatted(source.definition().name(), source.number())));
    }
    return sendStep(request, options)
        .thenApply(begun -> ReplaceLoad.start(client, context, writer, begun, options.caller()));
  }

  /** Restores an archived data version, and returns once every shard serves it. */
  public DataChangeReply rollBack(AdminRequest.RollBackSource request, AdminOptions options) {
    return context.await(() -> rollBackAsync(request, options));
  }

  public CompletableFuture<DataChangeReply> rollBackAsync(
      AdminRequest.RollBackSource request, AdminOptions options) {
    CompletableFuture<DataChangeReply> begun = sendStep(request, options);
    return options.dryRun() ? begun : begun.thenCompose(this::whenServed);
  }

  /** Completes once {@code change} is SERVED, or fails with the reason why it is FAILED. */
  public CompletableFuture<DataChangeReply> whenServed(DataChangeReply change) {
    return context.submit(ErrorCode.OUTCOME_UNKNOWN, served -> handleState(change, served, 0));
  }

  private void handleState(
      DataChangeReply change, CompletableFuture<DataChangeReply> served, int pollCount) {
    Refusal failure = change.failure();
    if (failure != null) {
      served.completeExceptionally(new GenlockException(failure.code(), failure.message()));
    } else if (change.state() == DataChangeReply.State.SERVED) {
      context.requireEpoch(change.epoch());
      served.complete(change);
    } else if (!served.isDone()) {
      context.loop.schedule(
          context.computeBackoffNanos(pollCount, FIRST_POLL_DELAY_NANOS, MAX_POLL_DELAY_NANOS),
          () ->
              failOnError(
                  call(createQuery(change), AdminOptions.DEFAULT, 1)
                      .thenAccept(next -> handleState(next, served, pollCount + 1)),
                  served));
    }
  }

  static AdminRequest.GetDataChange createQuery(DataChangeReply change) {
    GenerationName source = GenerationName.parse(change.generations().get(0).source());
    return new AdminRequest.GetDataChange(source.name(), source.number(), change.changeId());
  }

  /** Sends a step under one idempotency key for all its attempts. */
  CompletableFuture<DataChangeReply> sendStep(
      AdminRequest.DataChangeStep step, AdminOptions options) {
    return context.submit(
        ErrorCode.OUTCOME_UNKNOWN,
        reply -> {
          AdminOptions keyed =
              options.idempotencyKey() != null
                  ? options
                  : options.withIdempotencyKey(client.createIdempotencyKey());
          failOnError(call(step, keyed, 1).thenAccept(reply::complete), reply);
        });
  }

  private CompletableFuture<DataChangeReply> call(
      AdminRequest<DataChangeReply> request, AdminOptions options, int attemptNumber) {
    return ClientContext.runFirst(client.callAdminAsync(request, options), error -> {})
        .exceptionallyCompose(
            error -> {
              if (!(error instanceof GenlockException failure)
                  || !failure.getCode().isRetryable()) {
                return CompletableFuture.failedFuture(error);
              }
              return attemptNumber < MAX_ATTEMPT_COUNT
                  ? call(request, options, attemptNumber + 1)
                  : CompletableFuture.failedFuture(
                      new GenlockException(
                          ErrorCode.OUTCOME_UNKNOWN,
                          failure.getMessage() + "; the list of data versions shows the outcome"));
            });
  }

  private static void failOnError(CompletableFuture<?> operation, CompletableFuture<?> result) {
    CompletableFuture<?> unused =
        ClientContext.runFirst(
            operation,
            error -> {
              if (error != null) {
                result.completeExceptionally(error);
              }
            });
  }
}
