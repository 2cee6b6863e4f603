package dev.genlock.store.materialization;

/** The threads that evaluate costly expressions, away from the protocol loop. */
public interface WorkerPool {
  /** Runs {@code task}, and then {@code onDone} on the protocol loop, never inline. */
  void execute(Runnable task, Runnable onDone);
}
