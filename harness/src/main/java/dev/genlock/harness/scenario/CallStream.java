package dev.genlock.harness.scenario;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts calls at random intervals without waiting for earlier ones, up to a limit in flight. */
final class CallStream {
  private final Caller caller;
  private final int maxInFlightCount;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private int inFlightCount;

  CallStream(Caller caller, int maxInFlightCount) {
    this.caller = caller;
    this.maxInFlightCount = maxInFlightCount;
  }

  /** Completes once {@code stopped} is true and every call has ended, or when a call throws. */
  CompletableFuture<Void> run(
      Duration interval, BooleanSupplier stopped, Supplier<CompletableFuture<?>> startCall) {
    caller
        .repeatUntil(
            () -> {
              if (stopped.getAsBoolean() && inFlightCount == 0) {
                return CompletableFuture.completedFuture(true);
              }
              if (!stopped.getAsBoolean() && inFlightCount < maxInFlightCount) {
                inFlightCount++;
                startCall.get().whenComplete((_, failure) -> endCall(failure));
              }
              return caller.delayRandomly(interval).thenApply(_ -> false);
            })
        .whenComplete(
            (_, failure) -> {
              endCall(failure);
              completion.complete(null);
            });
    return completion;
  }

  private void endCall(@Nullable Throwable failure) {
    inFlightCount--;
    if (failure != null) {
      completion.completeExceptionally(failure);
    }
  }
}
