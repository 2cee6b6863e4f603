package dev.genlock.simulator.machine;

import dev.genlock.protocol.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A simulated thread. Tasks and I/O events are each kept in order, and are interleaved at random,
 * so after a pause either the overdue timers or the queued frames may run first.
 */
public final class SimulatedLoop implements EventLoop {
  private static final long MAX_WAKEUP_NANOS = 40_000;

  final SimulatedProcess process;
  private final Scheduler scheduler;
  private final RandomGenerator schedulingRandom;
  private final RandomGenerator programRandom;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> ioEvents = new ArrayDeque<>();
  private boolean wakeupScheduled;
  private boolean executing;
  private long pausedUntilNanos;
  private @Nullable Suspension suspension;
  private int remainingClockReadCount;

  /**
   * A pause inside a call, at a read of the monotonic clock.
   *
   * @param skippedReadCount the clock reads that come first
   * @param wholeProcess whether the other loops of the process stop too
   * @param afterRead whether the call continues with the time from before the pause
   */
  public record Suspension(
      int skippedReadCount, long durationNanos, boolean wholeProcess, boolean afterRead) {}

  SimulatedLoop(SimulatedProcess process) {
    this.process = process;
    scheduler = process.host.scheduler;
    schedulingRandom = scheduler.splitRandom();
    programRandom = scheduler.splitRandom();
  }

  /** Stops this loop between two tasks. */
  public void pause(long durationNanos) {
    pausedUntilNanos = Math.max(pausedUntilNanos, scheduler.getNowNanos() + durationNanos);
  }

  /** Arms a pause inside a call, or disarms it if {@code next} is null. */
  public void setSuspension(@Nullable Suspension next) {
    suspension = next;
    remainingClockReadCount = next == null ? 0 : next.skippedReadCount;
  }

  @Override
  public long getNanoTime() {
    long beforeNanos = process.getNanoTime();
    Suspension current = suspension;
    if (current == null
        || !isCurrentThread()
        || scheduler.isNested()
        || remainingClockReadCount-- > 0) {
      return beforeNanos;
    }
    suspension = null;
    scheduler.incrementCounter("fault.pause_inside_call");
    scheduler.trace(process.host.getName(), current::toString);
    if (current.wholeProcess) {
      process.pause(current.durationNanos);
    }
    scheduler.runUntil(scheduler.getNowNanos() + current.durationNanos);
    return current.afterRead ? beforeNanos : process.getNanoTime();
  }

  @Override
  public long getSuspendedNanos() {
    return process.getSuspendedNanos();
  }

  @Override
  public long getWallTimeMicros() {
    return process.host.getWallTimeMicros();
  }

  @Override
  public boolean isCurrentThread() {
    return scheduler.currentLoop == this;
  }

  @Override
  public RandomGenerator getRandom() {
    return programRandom;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    scheduleWakeup();
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    ScheduledTask timer = new ScheduledTask(task);
    scheduler.schedule(
        process.toTrueDuration(Math.min(delayNanos, Long.MAX_VALUE >> 8)),
        () -> {
          if (!timer.cancelled) {
            tasks.add(timer);
            if (!wakeupScheduled && !executing) {
              runNext();
            }
          }
        });
    return timer;
  }

  void submitIoEvent(Runnable event) {
    ioEvents.add(event);
    scheduleWakeup();
  }

  private void scheduleWakeup() {
    if (!wakeupScheduled && !executing && process.isRunning()) {
      wakeupScheduled = true;
      long pauseNanos = Math.max(0, pausedUntilNanos - scheduler.getNowNanos());
      scheduler.schedule(pauseNanos + schedulingRandom.nextLong(MAX_WAKEUP_NANOS), this::runNext);
    }
  }

  private void runNext() {
    wakeupScheduled = false;
    while (hasWork() && process.isRunning() && scheduler.getNowNanos() >= pausedUntilNanos) {
      boolean runsTask = ioEvents.isEmpty() || (!tasks.isEmpty() && schedulingRandom.nextBoolean());
      executing = true;
      scheduler.currentLoop = this;
      (runsTask ? tasks : ioEvents).remove().run();
      scheduler.currentLoop = null;
      executing = false;
      if (schedulingRandom.nextInt(3) == 0) {
        break;
      }
    }
    if (hasWork()) {
      scheduleWakeup();
    }
  }

  private boolean hasWork() {
    return !tasks.isEmpty() || !ioEvents.isEmpty();
  }

  private static final class ScheduledTask implements Timer, Runnable {
    private final Runnable task;
    private boolean cancelled;

    ScheduledTask(Runnable task) {
      this.task = task;
    }

    @Override
    public void cancel() {
      cancelled = true;
    }

    @Override
    public void run() {
      if (!cancelled) {
        task.run();
      }
    }
  }
}
