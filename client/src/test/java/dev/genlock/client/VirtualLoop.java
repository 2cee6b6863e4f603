package dev.genlock.client;

import dev.genlock.protocol.transport.EventLoop;
import java.util.Comparator;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** An event loop in virtual time, which runs on the test's thread when the test advances it. */
final class VirtualLoop implements EventLoop {
  static final long START_MICROS = 1_800_000_000_000_000L;

  /** Negative, as a monotonic clock may be. */
  private static final long START_NANOS = -1_000_000_000L;

  private record Task(long dueNanos, long sequence, Runnable action) {}

  private final TreeSet<Task> tasks =
      new TreeSet<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
  private final Random random = new Random(7);
  private long elapsedNanos;
  private long nextSequence;
  private boolean running;

  private long suspendedNanos;
  long wallClockErrorMicros;

  /** Runs when the test's thread has submitted a task, so that blocking calls can finish. */
  Runnable afterExternalSubmit = () -> {};

  long getTrueTimeMicros() {
    return START_MICROS + (elapsedNanos + suspendedNanos) / 1000;
  }

  @Override
  public long getNanoTime() {
    return START_NANOS + elapsedNanos;
  }

  @Override
  public long getWallTimeMicros() {
    return getTrueTimeMicros() + wallClockErrorMicros;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public boolean isCurrentThread() {
    return running;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
    if (!running) {
      afterExternalSubmit.run();
    }
  }

  @Override
  public Timer schedule(long delayNanos, Runnable action) {
    Task task = new Task(elapsedNanos + Math.max(0, delayNanos), nextSequence++, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  /** Advances the time without running the tasks that become due. */
  void pauseForMillis(long millis) {
    elapsedNanos += millis * 1_000_000;
  }

  /** Advances all clocks but the monotonic one. */
  void suspendForMillis(long millis) {
    suspendedNanos += millis * 1_000_000;
  }

  @Override
  public long getSuspendedNanos() {
    return suspendedNanos;
  }

  void runForMillis(long millis) {
    long endNanos = elapsedNanos + millis * 1_000_000;
    while (!tasks.isEmpty() && tasks.first().dueNanos <= endNanos) {
      runNextTask();
    }
    elapsedNanos = endNanos;
  }

  /** Runs tasks until {@code future} is done, and returns it. */
  <T> CompletableFuture<T> runUntilDone(CompletableFuture<T> future) {
    long endNanos = elapsedNanos + TimeUnit.MINUTES.toNanos(2);
    while (!future.isDone()) {
      if (tasks.isEmpty() || elapsedNanos > endNanos) {
        throw new AssertionError("the future never completed");
      }
      runNextTask();
    }
    return future;
  }

  private void runNextTask() {
    Task task = tasks.pollFirst();
    elapsedNanos = Math.max(elapsedNanos, task.dueNanos);
    running = true;
    try {
      task.action.run();
    } finally {
      running = false;
    }
  }
}
