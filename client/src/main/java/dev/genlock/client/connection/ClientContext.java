package dev.genlock.client.connection;

import dev.genlock.client.ClientOptions;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.transport.EventLoop;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Owns what all parts of one client share: the loop, the known epochs, the estimate of cluster time
 * and the unfinished futures, which closing the client fails. Thread-safe.
 */
@SuppressWarnings("UndefinedEquals") // A CompletableFuture is equal only to itself.
public final class ClientContext {
  public final EventLoop loop;
  public final ClientOptions options;
  public final ClientClock clock;

  /** Whether this client shares the required epoch of another, which stands for the process. */
  public final boolean isSecondary;

  private final AtomicLong newestEpoch = new AtomicLong();
  private final AtomicLong writeEpoch = new AtomicLong();
  private final AtomicLong requiredEpoch;

  private record Operation(CompletableFuture<?> future, ErrorCode codeOnClose) {}

  /** Lock-free, so that the loop never waits for a preempted caller of a lower priority. */
  private final Map<Long, Operation> unfinishedOperations = new ConcurrentSkipListMap<>();

  private final AtomicLong operationCount = new AtomicLong();

  private volatile @Nullable GenlockException clusterRefusal;
  private volatile boolean closed;
  private volatile @Nullable String expectedClusterId;

  /** Creates the context of a secondary client of {@code primary}, unless that is null. */
  public ClientContext(EventLoop loop, ClientOptions options, @Nullable ClientContext primary) {
    isSecondary = primary != null;
    requiredEpoch = primary == null ? new AtomicLong() : primary.requiredEpoch;
    this.loop = loop;
    this.options = options;
    clock = new ClientClock(loop);
  }

  public long getNewestEpoch() {
    return Math.max(newestEpoch.get(), requiredEpoch.get());
  }

  public void observeEpoch(long epoch) {
    newestEpoch.accumulateAndGet(epoch, Math::max);
  }

  /**
   * Returns the epoch that a primary must have to accept a write. Epochs that the client knows only
   * from pings and routes do not count, so a write does not wait while a rollout reaches the nodes.
   */
  public long getWriteEpoch() {
    return Math.max(writeEpoch.get(), requiredEpoch.get());
  }

  /** As {@link #observeEpoch}, for the epoch of a definition or of a change of the shards. */
  public void observeWriteEpoch(long epoch) {
    observeEpoch(epoch);
    writeEpoch.accumulateAndGet(epoch, Math::max);
  }

  public long getRequiredEpoch() {
    return requiredEpoch.get();
  }

  public void requireEpoch(long epoch) {
    requiredEpoch.accumulateAndGet(epoch, Math::max);
  }

  /**
   * Returns the error of every call while the store nodes belong to another cluster or refuse the
   * credentials, or null.
   */
  public @Nullable GenlockException getClusterRefusal() {
    return clusterRefusal;
  }

  /** Returns the cluster id that each new connection states, or null before the first update. */
  public @Nullable String getExpectedClusterId() {
    return expectedClusterId;
  }

  public void setExpectedClusterId(String clusterId) {
    expectedClusterId = clusterId;
  }

  public void setClusterRefusal(@Nullable GenlockException error) {
    clusterRefusal = error;
  }

  /** Loop only. */
  public String createIdempotencyKey() {
    RandomGenerator random = loop.getRandom();
    return "%016x%016x".formatted(random.nextLong(), random.nextLong());
  }

  /**
   * Completes with a created time that is later than those of all earlier calls. After a suspension
   * or a step of the wall clock, that takes a node's reply within the write timeout.
   */
  public CompletableFuture<Long> reserveCreatedTimeAsync() {
    CompletableFuture<Long> reservation = clock.reserveCreatedTime();
    if (reservation.isDone()) {
      return reservation;
    }
    CompletableFuture<Long> result =
        submit(
            ErrorCode.UNAVAILABLE,
            future -> {
              CompletableFuture<Void> unused = reservation.thenAccept(future::complete);
              loop.schedule(
                  options.writeTimeout().toNanos(),
                  () -> {
                    if (!future.isDone()) {
                      future.completeExceptionally(createUnknownTimeError());
                    }
                  });
            });
    cancelWhenDone(reservation, result);
    return result;
  }

  /** Waits for {@link #reserveCreatedTimeAsync}. On the loop it throws UNAVAILABLE instead. */
  public long reserveCreatedTime() {
    CompletableFuture<Long> createdTime = reserveCreatedTimeAsync();
    if (createdTime.isDone() && !createdTime.isCompletedExceptionally()) {
      return createdTime.join();
    }
    if (loop.isCurrentThread()) {
      throw createUnknownTimeError();
    }
    return await(() -> createdTime);
  }

  private static GenlockException createUnknownTimeError() {
    return new GenlockException(
        ErrorCode.UNAVAILABLE,
        "no store node has reported cluster time since this machine was suspended or its wall clock stepped; retry the write");
  }

  /** Returns a delay that doubles with {@code failureCount}, with 50% jitter. Loop only. */
  public long computeBackoffNanos(int failureCount, long firstNanos, long maxNanos) {
    long limitNanos = Math.min(maxNanos, firstNanos << Math.min(failureCount, 20));
    return limitNanos / 2 + loop.getRandom().nextLong(limitNanos / 2);
  }

  /**
   * Runs {@code operation} on the loop with the future that it must complete. If the client closes
   * first, the future fails with {@code codeOnClose}.
   */
  public <T> CompletableFuture<T> submit(
      ErrorCode codeOnClose, Consumer<CompletableFuture<T>> operation) {
    CompletableFuture<T> future = new CompletableFuture<>();
    Long id = operationCount.incrementAndGet();
    unfinishedOperations.put(id, new Operation(future, codeOnClose));
    // A concurrent close either finds the operation, or has already set the flag.
    if (closed) {
      unfinishedOperations.remove(id);
      return CompletableFuture.failedFuture(createClosedError(ErrorCode.UNAVAILABLE));
    }
    CompletableFuture<T> unused =
        future.whenComplete((result, error) -> unfinishedOperations.remove(id));
    loop.execute(
        () -> {
          try {
            if (!closed) {
              operation.accept(future);
            }
          } catch (RuntimeException e) {
            future.completeExceptionally(e);
          }
        });
    return future;
  }

  public boolean isClosed() {
    return closed;
  }

  /** Refuses further operations, and returns false if that was done before. */
  public synchronized boolean markClosed() {
    boolean wasOpen = !closed;
    closed = true;
    return wasOpen;
  }

  public void failUnfinishedFutures() {
    for (Operation operation : unfinishedOperations.values()) {
      operation.future.completeExceptionally(createClosedError(operation.codeOnClose));
    }
  }

  public static GenlockException createClosedError(ErrorCode code) {
    return new GenlockException(code, "the client is closed");
  }

  /** Returns a future that completes with null, or fails with the exception of {@code source}. */
  public static CompletableFuture<Void> discardResult(CompletableFuture<?> source) {
    return runFirst(source.thenRun(() -> {}), error -> {});
  }

  /** Like {@code thenApply}, but cancelling the result also cancels {@code source}. */
  public static <T, R> CompletableFuture<R> convertResult(
      CompletableFuture<T> source, Function<T, R> converter) {
    CompletableFuture<R> result = source.thenApply(converter);
    cancelWhenDone(source, result);
    return result;
  }

  /** Cancels {@code step}, which ends its retries, once {@code operation} has an outcome. */
  public static void cancelWhenDone(CompletableFuture<?> step, CompletableFuture<?> operation) {
    CompletableFuture<?> unused = operation.whenComplete((result, error) -> step.cancel(false));
  }

  /** Starts an operation, and turns a refusal that it throws into a failed future. */
  public static <T> CompletableFuture<T> catchFailure(Supplier<CompletableFuture<T>> operation) {
    try {
      return operation.get();
    } catch (GenlockException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /**
   * Returns a future with the outcome of {@code source}, whose dependents run after {@code action}.
   * Both see the original exception, where {@code whenComplete} would wrap it.
   */
  public static <T> CompletableFuture<T> runFirst(
      CompletableFuture<T> source, Consumer<@Nullable Throwable> action) {
    CompletableFuture<T> result = new CompletableFuture<>();
    CompletableFuture<T> unused =
        source.whenComplete(
            (value, error) -> {
              Throwable cause = error instanceof CompletionException ? error.getCause() : error;
              action.accept(cause);
              if (cause == null) {
                result.complete(value);
              } else {
                result.completeExceptionally(cause);
              }
            });
    return result;
  }

  /** Returns a future that a caller may complete or cancel without an effect on {@code source}. */
  public static <T> CompletableFuture<T> copyOutcome(CompletableFuture<T> source) {
    return runFirst(source, error -> {});
  }

  private void checkBlockingAllowed() {
    if (loop.isCurrentThread()) {
      throw new IllegalStateException(
          "a blocking call on the client's event loop would deadlock; use the Async form");
    }
  }

  /** Starts an operation, waits for it, and rethrows its failure with the caller's stack trace. */
  public <T extends @Nullable Object> T await(Supplier<CompletableFuture<T>> operation) {
    return await(operation, result -> {});
  }

  /**
   * An interrupt cancels the operation. If that is too late, {@code closeResult} runs on the loop
   * with the result that the caller did not receive.
   */
  public <T extends @Nullable Object> T await(
      Supplier<CompletableFuture<T>> operation, Consumer<T> closeResult) {
    checkBlockingAllowed();
    CompletableFuture<T> future = operation.get();
    try {
      return future.get();
    } catch (InterruptedException e) {
      loop.execute(
          () -> {
            future.cancel(false);
            CompletableFuture<Void> unused = future.thenAccept(closeResult);
          });
      Thread.currentThread().interrupt();
      throw new GenlockException(ErrorCode.OUTCOME_UNKNOWN, "interrupted while waiting", e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof GenlockException cause) {
        throw new GenlockException(cause.getCode(), cause.getReason(), cause.getMessage(), cause);
      }
      throw new GenlockException(ErrorCode.INTERNAL, String.valueOf(e.getCause()), e.getCause());
    }
  }
}
