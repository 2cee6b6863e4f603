package dev.genlock.registry.catalog.coordinator;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Lets concurrent callers with equal keys share one run of a task. Loop only. */
final class SharedTasks<K> {
  private final Map<K, CompletableFuture<byte[]>> runningTasks = new HashMap<>();

  CompletableFuture<byte[]> joinOrStart(K key, Supplier<CompletableFuture<byte[]>> startTask) {
    CompletableFuture<byte[]> running = runningTasks.get(key);
    if (running != null) {
      return running;
    }
    CompletableFuture<byte[]> started = startTask.get();
    runningTasks.put(key, started);
    var _ = started.whenComplete((_, _) -> runningTasks.remove(key));
    return started;
  }
}
