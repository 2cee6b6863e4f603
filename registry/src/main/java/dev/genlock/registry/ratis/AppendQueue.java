package dev.genlock.registry.ratis;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.util.function.CheckedSupplier;

/**
 * Starts each request that changes a follower's log only after the previous one has completed.
 * Ratis checks a request against the log and writes it later, on another thread, so its check is
 * valid only if no other request is between these steps. Thread-safe.
 */
final class AppendQueue {
  private final AtomicReference<CompletableFuture<Boolean>> lastCompletion =
      new AtomicReference<>(CompletableFuture.completedFuture(true));

  boolean isEmpty() {
    return lastCompletion.get().isDone();
  }

  <T> CompletableFuture<T> submitRequest(
      CheckedSupplier<CompletableFuture<T>, IOException> startRequest) {
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    return lastCompletion
        .getAndSet(completion)
        .thenCompose(
            _ -> {
              try {
                return startRequest.get();
              } catch (IOException e) {
                return CompletableFuture.failedFuture(e);
              }
            })
        .whenComplete((_, _) -> completion.complete(true));
  }
}
