package dev.genlock.store.testing;

import dev.genlock.protocol.transport.EventLoop;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * An event loop on the test's thread, for code that has I/O threads. Its clock jumps to the next
 * timer whenever no task is ready.
 */
public class TestLoop implements EventLoop {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long POLL_NANOS = 50_000;

  private final RandomGenerator random = new SplittableRandom(1);
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final PriorityQueue<ScheduledTask> timers =
      new PriorityQueue<>(Comparator.comparingLong(ScheduledTask::timeNanos));
  private long nowNanos;

  private record ScheduledTask(long timeNanos, Runnable task) {}

  public void runUntil(BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > TIMEOUT_NANOS) {
        throw new AssertionError("the condition did not hold within the timeout");
      }
      runStep();
    }
  }

  /** Moves the clock without running any timer. */
  public void advanceTime(Duration duration) {
    nowNanos += duration.toNanos();
  }

  /** Runs the next task, or else the next timer, if there is one. */
  public void runStep() {
    try {
      Runnable task = tasks.poll(POLL_NANOS, TimeUnit.NANOSECONDS);
      if (task != null) {
        task.run();
      } else if (!timers.isEmpty()) {
        nowNanos = timers.element().timeNanos;
        timers.remove().task.run();
      }
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public long getWallTimeMicros() {
    return nowNanos / 1000;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    ScheduledTask timer = new ScheduledTask(nowNanos + delayNanos, task);
    timers.add(timer);
    return () -> timers.remove(timer);
  }
}
