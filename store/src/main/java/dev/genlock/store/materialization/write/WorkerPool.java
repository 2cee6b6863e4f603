package dev.genlock.store.materialization.write;

/** The threads that evaluate costly expressions, away from the shard loop. */
public interface WorkerPool {
  /** Runs {@code task}, and then {@code onDone} on the shard loop, never inline. */
  void execute(Runnable task, Runnable onDone);
}
