package dev.genlock.training.join;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs one task at a time beside the thread that owns it, which receives the task's exception. */
final class BackgroundThread implements AutoCloseable {
  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(null);

  /** Calls {@link #awaitTask}, and then starts {@code task}. */
  void startTask(Runnable task) {
    awaitTask();
    lastTask = CompletableFuture.runAsync(task, executor);
  }

  /** Waits for the last task, and throws its exception unless an earlier call did. */
  void awaitTask() {
    CompletableFuture<?> task = lastTask;
    lastTask = CompletableFuture.completedFuture(null);
    awaitResult(task);
  }

  /** Returns the result of {@code task}, or throws its exception unwrapped. */
  static <T> T awaitResult(CompletableFuture<T> task) {
    try {
      return task.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) e.getCause();
    }
  }

  /** Waits for the last task, and ignores its exception. */
  @Override
  public void close() {
    executor.close();
  }
}
