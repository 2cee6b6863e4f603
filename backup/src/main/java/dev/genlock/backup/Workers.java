package dev.genlock.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs blocking tasks on a fixed number of threads. Thread-safe. */
final class Workers implements AutoCloseable {
  @FunctionalInterface
  interface Task<T, R> {
    R runTask(T input) throws IOException, InterruptedException;
  }

  private final ExecutorService threads;

  Workers(int threadCount) {
    threads = Executors.newFixedThreadPool(threadCount);
  }

  /**
   * Returns the results in the order of {@code inputs}. After a failure no further task starts, and
   * the first failure is thrown once all others have ended.
   */
  <T, R> List<R> runTasks(List<T> inputs, Task<T, R> task)
      throws IOException, InterruptedException {
    AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    List<Callable<Optional<R>>> calls = new ArrayList<>();
    for (T input : inputs) {
      calls.add(
          () -> {
            try {
              return failure.get() == null ? Optional.of(task.runTask(input)) : Optional.empty();
            } catch (IOException | InterruptedException | RuntimeException | Error e) {
              failure.compareAndSet(null, e);
              return Optional.empty();
            }
          });
    }
    List<Future<Optional<R>>> results = threads.invokeAll(calls);
    return switch (failure.get()) {
      case null -> results.stream().map(result -> result.resultNow().orElseThrow()).toList();
      case IOException e -> throw e;
      case InterruptedException e -> throw e;
      case RuntimeException e -> throw e;
      case Throwable e -> throw (Error) e;
    };
  }

  @Override
  public void close() {
    threads.close();
  }
}
