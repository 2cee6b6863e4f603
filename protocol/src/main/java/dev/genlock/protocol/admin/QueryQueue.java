package dev.genlock.protocol.admin;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Limits the number of costly queries that run at once. Equal queries that wait share one run,
 * which begins after all of them have arrived, so each sees every earlier change. Thread-safe.
 */
public final class QueryQueue<R> {
  private record Run<R>(Supplier<CompletableFuture<R>> task, CompletableFuture<R> result) {}

  /** An owner's reply omits the sizes of other teams' sources. */
  private record Key(AdminRequest<?> query, List<String> ownedNames) {}

  private final int maxRunningCount;

  // Guarded by this.
  private final Map<Key, Run<R>> waitingRuns = new LinkedHashMap<>();
  private int runningCount;

  public QueryQueue(int maxRunningCount) {
    this.maxRunningCount = maxRunningCount;
  }

  /** {@code task} runs on this thread, or on the one that completes an earlier task. */
  public CompletableFuture<R> submit(
      AdminRequest<?> query, AdminOptions options, Supplier<CompletableFuture<R>> task) {
    List<String> ownedNames = options.ownedNames();
    Run<R> run;
    synchronized (this) {
      run =
          waitingRuns.computeIfAbsent(
              new Key(query, ownedNames == null ? List.of() : ownedNames),
              key -> new Run<>(task, new CompletableFuture<>()));
    }
    startNextRun();
    return run.result.copy();
  }

  private void startNextRun() {
    Run<R> run;
    synchronized (this) {
      if (runningCount == maxRunningCount || waitingRuns.isEmpty()) {
        return;
      }
      Iterator<Run<R>> runs = waitingRuns.values().iterator();
      run = runs.next();
      runs.remove();
      runningCount++;
    }
    CompletableFuture<R> unused =
        CompletableFuture.completedFuture(run.task)
            .thenCompose(Supplier::get)
            .whenComplete(
                (reply, failure) -> {
                  synchronized (this) {
                    runningCount--;
                  }
                  if (failure == null) {
                    run.result.complete(reply);
                  } else {
                    run.result.completeExceptionally(failure);
                  }
                  startNextRun();
                });
  }
}
