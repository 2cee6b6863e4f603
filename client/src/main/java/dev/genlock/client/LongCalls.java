package dev.genlock.client;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Starts and follows the changes that the registry completes by itself. Its calls outlast request
 * timeouts and changes of the registry's leader. Thread-safe.
 */
final class LongCalls {
  /** A call gives up after this many request timeouts in a row. */
  private static final int MAX_ATTEMPT_COUNT = 10;

  private static final long FIRST_POLL_DELAY_NANOS = 20_000_000L;
  private static final long MAX_POLL_DELAY_NANOS = 100_000_000L;

  private final GenlockClient client;
  private final ClientContext context;
  private final String listName;

  /** {@code listName} names where a caller finds the outcome of a call that gave up. */
  LongCalls(GenlockClient client, ClientContext context, String listName) {
    this.client = client;
    this.context = context;
    this.listName = listName;
  }

  /** Sends a change under one idempotency key for all its attempts. */
  <R> CompletableFuture<R> sendChange(AdminRequest<R> change, AdminOptions options) {
    return context.submit(
        ErrorCode.OUTCOME_UNKNOWN,
        reply -> {
          AdminOptions keyed =
              options.idempotencyKey() != null
                  ? options
                  : options.withIdempotencyKey(context.createIdempotencyKey());
          failOnError(call(change, keyed, 1, reply).thenAccept(reply::complete), reply);
        });
  }

  /** Repeats {@code query} until {@code isFinal} accepts {@code first} or a reply. */
  <R> CompletableFuture<R> pollUntil(AdminRequest.Query<R> query, R first, Predicate<R> isFinal) {
    return context.submit(
        ErrorCode.OUTCOME_UNKNOWN, result -> handleReply(query, first, isFinal, result, 0));
  }

  private <R> void handleReply(
      AdminRequest.Query<R> query,
      R reply,
      Predicate<R> isFinal,
      CompletableFuture<R> result,
      int pollCount) {
    try {
      if (isFinal.test(reply)) {
        result.complete(reply);
      }
    } catch (GenlockException failure) {
      result.completeExceptionally(failure);
    }
    if (!result.isDone()) {
      context.loop.schedule(
          context.computeBackoffNanos(pollCount, FIRST_POLL_DELAY_NANOS, MAX_POLL_DELAY_NANOS),
          () ->
              failOnError(
                  call(query, AdminOptions.DEFAULT, 1, result)
                      .thenAccept(next -> handleReply(query, next, isFinal, result, pollCount + 1)),
                  result));
    }
  }

  /** Sends no further attempt once {@code operation} has been cancelled. */
  private <R> CompletableFuture<R> call(
      AdminRequest<R> request,
      AdminOptions options,
      int attemptNumber,
      CompletableFuture<?> operation) {
    CompletableFuture<R> attempt = client.callAdminAsync(request, options);
    ClientContext.cancelWhenDone(attempt, operation);
    return ClientContext.runFirst(attempt, error -> {})
        .exceptionallyCompose(
            error -> {
              if (!(error instanceof GenlockException failure)
                  || !failure.getCode().isRetryable()) {
                return CompletableFuture.failedFuture(error);
              }
              return attemptNumber < MAX_ATTEMPT_COUNT
                  ? call(request, options, attemptNumber + 1, operation)
                  : CompletableFuture.failedFuture(
                      new GenlockException(
                          ErrorCode.OUTCOME_UNKNOWN,
                          failure.getMessage() + "; " + listName + " shows the outcome"));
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
