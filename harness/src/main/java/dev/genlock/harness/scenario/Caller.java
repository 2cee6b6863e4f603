package dev.genlock.harness.scenario;

import dev.genlock.client.GenlockClient;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.manifest.AcceptedGeneration;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ViewBinding;
import dev.genlock.harness.history.Operation;
import dev.genlock.harness.history.Operation.Admin;
import dev.genlock.harness.history.Operation.Call;
import dev.genlock.harness.history.Operation.Generation;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DefinitionsReply;
import dev.genlock.protocol.admin.EpochReply;
import dev.genlock.protocol.admin.RolloutReply;
import dev.genlock.protocol.admin.ViewReply;
import dev.genlock.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One client on its event loop, with the means to record its calls. The actors of a scenario run
 * only on that loop.
 *
 * @param name unique among all callers of a history
 * @param clock the history's time in nanoseconds since the Unix epoch, which also dates rows
 * @param recorder receives each completed operation, on the loop
 * @param wasOutOfMemorySince whether a fault has filled a store node at any time since the given
 *     one
 */
public record Caller(
    String name,
    GenlockClient client,
    EventLoop loop,
    LongSupplier clock,
    Consumer<Operation> recorder,
    LongPredicate wasOutOfMemorySince) {

  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Creates a caller of a cluster whose memory no fault fills. */
  public Caller(
      String name,
      GenlockClient client,
      EventLoop loop,
      LongSupplier clock,
      Consumer<Operation> recorder) {
    this(name, client, loop, clock, recorder, _ -> false);
  }

  RandomGenerator getRandom() {
    return loop.getRandom();
  }

  <T> T pickElement(List<T> elements) {
    return elements.get(getRandom().nextInt(elements.size()));
  }

  /** Returns a key below {@code keyCount}. Low keys are much more frequent. */
  long pickKey(int keyCount) {
    return (long) (Math.pow(getRandom().nextDouble(), 3) * keyCount);
  }

  /** Completes after an exponentially distributed delay. */
  CompletableFuture<Void> delayRandomly(Duration mean) {
    CompletableFuture<Void> timer = new CompletableFuture<>();
    long delayNanos = (long) (mean.toNanos() * Math.min(4, getRandom().nextExponential()));
    loop.schedule(delayNanos, () -> timer.complete(null));
    return timer;
  }

  void recordCall(long invokeNanos, Call call, @Nullable Throwable failure) {
    recorder.accept(new Operation(name, invokeNanos, clock.getAsLong(), call, getCode(failure)));
  }

  /** Repeats {@code step}, one run after another, until it yields true. */
  CompletableFuture<Void> repeatUntil(Supplier<CompletableFuture<Boolean>> step) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    runStep(step, result);
    return result;
  }

  /**
   * Repeats {@code step} after random pauses with the mean {@code interval}. It notices within a
   * short time that {@code stopped} is true, however long the pauses are.
   */
  CompletableFuture<Void> repeatRandomly(
      Duration interval, BooleanSupplier stopped, Supplier<CompletableFuture<?>> step) {
    return repeatUntil(
        () ->
            delayRandomly(POLL_INTERVAL)
                .thenCompose(
                    _ ->
                        !stopped.getAsBoolean()
                                && getRandom().nextLong(interval.toNanos())
                                    < POLL_INTERVAL.toNanos()
                            ? step.get().thenApply(_ -> false)
                            : CompletableFuture.completedFuture(stopped.getAsBoolean())));
  }

  /** Starts {@code action} on the loop, from any thread. */
  CompletableFuture<Void> runOnLoop(Supplier<CompletableFuture<Void>> action) {
    return CompletableFuture.supplyAsync(action, loop::execute).thenCompose(run -> run);
  }

  /** Runs {@code step} for each of {@code elements}, one after another, on the loop. */
  <T> CompletableFuture<Void> runInOrder(List<T> elements, Function<T, CompletableFuture<?>> step) {
    CompletableFuture<Void> calls = CompletableFuture.completedFuture(null);
    for (T element : elements) {
      calls = calls.thenComposeAsync(_ -> step.apply(element), loop::execute).thenAccept(_ -> {});
    }
    return calls;
  }

  private void runStep(Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Void> result) {
    CompletableFuture.completedFuture(null)
        .thenComposeAsync(_ -> step.get(), loop::execute)
        .whenComplete(
            (done, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              } else if (done) {
                result.complete(null);
              } else {
                runStep(step, result);
              }
            });
  }

  /** Repeats {@code attempt} while it fails with a code that {@code isRetried} accepts. */
  <T> CompletableFuture<T> retryCall(
      Supplier<CompletableFuture<T>> attempt, Predicate<ErrorCode> isRetried) {
    return attempt
        .get()
        .exceptionallyCompose(
            failure ->
                isRetried.test(Objects.requireNonNull(getCode(failure)))
                    ? delayRandomly(RETRY_DELAY).thenCompose(_ -> retryCall(attempt, isRetried))
                    : CompletableFuture.failedFuture(failure));
  }

  /** Calls the registry until the outcome is known, and records that. A refusal yields empty. */
  public <R> CompletableFuture<Optional<R>> callAdmin(AdminRequest<R> request) {
    return callAdmin(request, _ -> true);
  }

  /** The result fails after a refusal whose code {@code isExpected} does not accept. */
  <R> CompletableFuture<Optional<R>> callAdmin(
      AdminRequest<R> request, Predicate<ErrorCode> isExpected) {
    return callAdmin(request, AdminOptions.DEFAULT, isExpected);
  }

  /** Like {@link #callAdmin(AdminRequest)}, for a rollout that waits up to {@code timeout}. */
  CompletableFuture<Optional<RolloutReply>> callRollout(
      AdminRequest.Rollout request, Duration timeout) {
    return callAdmin(request, AdminOptions.DEFAULT.withTimeout(timeout), _ -> true);
  }

  private <R> CompletableFuture<Optional<R>> callAdmin(
      AdminRequest<R> request, AdminOptions options, Predicate<ErrorCode> isExpected) {
    long invokeNanos = clock.getAsLong();
    return callUnrecorded(request, options)
        .handle(
            (reply, failure) -> {
              recordCall(invokeNanos, describeCall(request, reply), failure);
              if (failure != null && !isExpected.test(Objects.requireNonNull(getCode(failure)))) {
                throw new CompletionException(failure);
              }
              return Optional.ofNullable(reply);
            });
  }

  /**
   * Calls the registry until the outcome is known. The call is not recorded as an {@link Admin},
   * because a history models the routes of only one operator.
   */
  <R> CompletableFuture<R> callUnrecorded(AdminRequest<R> request) {
    return callUnrecorded(request, AdminOptions.DEFAULT);
  }

  private <R> CompletableFuture<R> callUnrecorded(
      AdminRequest<R> request, AdminOptions baseOptions) {
    AdminOptions options =
        baseOptions
            .withCaller(name)
            .withIdempotencyKey(name + "-" + Long.toHexString(getRandom().nextLong()));
    long invokeNanos = clock.getAsLong();
    return retryCall(() -> client.callAdminAsync(request, options), ErrorCode::isRetryable)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    getCode(failure) == ErrorCode.INSUFFICIENT_MEMORY
                            && !wasOutOfMemorySince.test(invokeNanos)
                        ? new IllegalStateException(
                            "MEMORY: refused without a memory fault: " + request, failure)
                        : failure));
  }

  /** Repeats {@code query} at short intervals until its reply is one that {@code isFinal} takes. */
  <R> CompletableFuture<R> pollUntil(AdminRequest.Query<R> query, Predicate<R> isFinal) {
    return callUnrecorded(query)
        .thenCompose(
            reply ->
                isFinal.test(reply)
                    ? CompletableFuture.completedFuture(reply)
                    : delayRandomly(POLL_INTERVAL).thenCompose(_ -> pollUntil(query, isFinal)));
  }

  private static Admin describeCall(AdminRequest<?> request, @Nullable Object reply) {
    List<Generation> generations = new ArrayList<>();
    long epoch = 0;
    String manifestId = null;
    switch (reply) {
      case EpochReply change -> epoch = change.epoch();
      case RolloutReply rollout -> epoch = rollout.epoch();
      case ViewReply view ->
          generations.add(new Generation(view.name(), view.generation(), view.fingerprint()));
      case DefinitionsReply definitions -> {
        epoch = definitions.epoch();
        for (DefinitionsReply.View view : definitions.views()) {
          generations.add(new Generation(view.name(), view.generation(), view.fingerprint()));
        }
      }
      case Manifest manifest -> {
        manifestId = manifest.id();
        for (ViewBinding binding : manifest.views()) {
          for (AcceptedGeneration accepted : binding.generations()) {
            generations.add(
                new Generation(binding.view(), accepted.number(), accepted.fingerprint()));
          }
        }
      }
      case null, default -> {}
    }
    return new Admin(request, epoch, generations, manifestId);
  }

  /** Returns the code of a failed call. Any other exception is a defect, and is rethrown. */
  static @Nullable ErrorCode getCode(@Nullable Throwable failure) {
    return switch (failure) {
      case null -> null;
      case GenlockException error -> error.getCode();
      case CompletionException wrapper -> getCode(wrapper.getCause());
      default -> throw new CompletionException(failure);
    };
  }
}
