package dev.genlock.client.topology;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.core.definition.Durations;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends control requests, and repeats them with backoff until the request timeout. Thread-safe. */
public final class RequestRetrier {
  private static final long MIN_BACKOFF_NANOS = 10_000_000L;
  private static final long MAX_BACKOFF_NANOS = 500_000_000L;
  private static final long FIRST_ATTEMPT_TIMEOUT_NANOS = 5_000_000_000L;

  private final ClientContext context;
  private final MetadataSubscription subscription;

  public RequestRetrier(ClientContext context, MetadataSubscription subscription) {
    this.context = context;
    this.subscription = subscription;
  }

  /**
   * Sends a request until it succeeds or fails with a code that is not retryable. The three
   * functions run on the loop.
   *
   * @param timeoutCode the error at the deadline, if the request was sent at all
   * @param findTarget returns the link for the next attempt, or null to wait for one
   * @param createBody is called once, when the first target has been found
   * @param decodeReply also receives failures; it throws to report one
   */
  public <T> CompletableFuture<T> send(
      ErrorCode timeoutCode,
      Supplier<@Nullable NodeLink> findTarget,
      Supplier<ClientRequest.Body> createBody,
      Function<ClientReply.Body, T> decodeReply) {
    return send(Duration.ZERO, timeoutCode, findTarget, createBody, decodeReply);
  }

  /** Like the other {@code send}, with a deadline that is later by {@code extension}. */
  public <T> CompletableFuture<T> send(
      Duration extension,
      ErrorCode timeoutCode,
      Supplier<@Nullable NodeLink> findTarget,
      Supplier<ClientRequest.Body> createBody,
      Function<ClientReply.Body, T> decodeReply) {
    Duration timeout = context.options.requestTimeout().plus(extension);
    return context.submit(
        timeoutCode,
        future ->
            new Request<>(future, timeout, timeoutCode, findTarget, createBody, decodeReply)
                .attempt());
  }

  /**
   * Asks the metadata node, and repeats the request while it answers for an epoch below the
   * required one.
   */
  public <R extends ClientReply.Body, T> CompletableFuture<T> sendLookup(
      ClientRequest.Body request,
      Class<R> replyType,
      Function<R, Long> getEpoch,
      Function<R, T> convertReply) {
    long requiredEpoch = context.getRequiredEpoch();
    return send(
        ErrorCode.UNAVAILABLE,
        subscription::findLink,
        () -> request,
        reply -> {
          long epoch =
              reply instanceof ClientReply.Failure failure && failure.code() == ErrorCode.NOT_FOUND
                  ? failure.epoch()
                  : getEpoch.apply(expectReply(reply, replyType));
          if (epoch < requiredEpoch) {
            throw new GenlockException(
                ErrorCode.UNAVAILABLE,
                "the store node is at epoch " + epoch + ", before epoch " + requiredEpoch);
          }
          context.observeWriteEpoch(epoch);
          return convertReply.apply(expectReply(reply, replyType));
        });
  }

  /** Returns {@code reply} as the expected type, or throws the failure that it is. */
  public static <R extends ClientReply.Body> R expectReply(ClientReply.Body reply, Class<R> type) {
    if (reply instanceof ClientReply.Failure failure) {
      throw new GenlockException(failure.code(), failure.message());
    }
    return type.cast(reply);
  }

  private final class Request<T> {
    private final CompletableFuture<T> future;
    private final ErrorCode timeoutCode;
    private final Supplier<@Nullable NodeLink> findTarget;
    private final Supplier<ClientRequest.Body> createBody;
    private final Function<ClientReply.Body, T> decodeReply;
    private final Duration timeout;
    private final long deadlineNanos;
    private long attemptTimeoutNanos = FIRST_ATTEMPT_TIMEOUT_NANOS;
    private ClientRequest.@Nullable Body body;
    private int failureCount;
    private @Nullable String lastFailure;
    private boolean hasNodeReplied;

    Request(
        CompletableFuture<T> future,
        Duration timeout,
        ErrorCode timeoutCode,
        Supplier<@Nullable NodeLink> findTarget,
        Supplier<ClientRequest.Body> createBody,
        Function<ClientReply.Body, T> decodeReply) {
      this.future = future;
      this.timeout = timeout;
      deadlineNanos = context.loop.getNanoTime() + timeout.toNanos();
      this.timeoutCode = timeoutCode;
      this.findTarget = findTarget;
      this.createBody = createBody;
      this.decodeReply = decodeReply;
    }

    void attempt() {
      if (future.isDone()) {
        return;
      }
      long remainingNanos = deadlineNanos - context.loop.getNanoTime();
      GenlockException refusal = context.getClusterRefusal();
      if (refusal != null) {
        future.completeExceptionally(refusal);
      } else if (remainingNanos <= 0) {
        future.completeExceptionally(
            new GenlockException(
                lastFailure == null ? ErrorCode.UNAVAILABLE : timeoutCode,
                "the request did not succeed within %s; %s"
                    .formatted(
                        Durations.format(timeout),
                        lastFailure == null ? subscription.getLastFailure() : lastFailure)));
      } else {
        NodeLink link = findTarget.get();
        if (link == null) {
          scheduleRetry();
        } else {
          try {
            body = body == null ? createBody.get() : body;
            subscription.sendWatchedRequest(
                link, body, Math.min(remainingNanos, attemptTimeoutNanos), this::handleReply);
          } catch (RuntimeException e) {
            future.completeExceptionally(e);
          }
        }
      }
    }

    private void handleReply(ClientReply.Body reply) {
      try {
        future.complete(decodeReply.apply(reply));
      } catch (RuntimeException e) {
        if (!(e instanceof GenlockException error) || !error.getCode().isRetryable()) {
          future.completeExceptionally(e);
          return;
        }
        if (error.getCode() == ErrorCode.TIMEOUT) {
          attemptTimeoutNanos *= 2;
        }
        // The deadline usually cuts the last attempt short, which says less than an earlier reply.
        boolean isLocal = reply instanceof ClientReply.Failure failure && failure.epoch() == 0;
        if (!(hasNodeReplied && isLocal && error.getCode() == ErrorCode.TIMEOUT)) {
          lastFailure = error.getMessage();
          hasNodeReplied = !isLocal;
        }
        scheduleRetry();
      }
    }

    private void scheduleRetry() {
      attemptTimeoutNanos =
          Math.min(attemptTimeoutNanos, context.options.requestTimeout().toNanos());
      context.loop.schedule(
          context.computeBackoffNanos(failureCount++, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS),
          this::attempt);
    }
  }
}
