package dev.genlock.harness.load;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * The consecutive windows of one run, in monotonic time. Window 0 is the warm-up, and the windows
 * from 1 to {@link #getWindowCount} are measured. The last one takes the remainder of the duration.
 */
public record RunSchedule(long startNanos, long warmupNanos, long durationNanos, long windowNanos) {
  public static RunSchedule ofSeconds(
      long startNanos, int warmupSeconds, int durationSeconds, int windowSeconds) {
    return new RunSchedule(
        startNanos,
        TimeUnit.SECONDS.toNanos(warmupSeconds),
        TimeUnit.SECONDS.toNanos(durationSeconds),
        TimeUnit.SECONDS.toNanos(windowSeconds));
  }

  public RunSchedule extendBy(Duration extension) {
    return new RunSchedule(
        startNanos, warmupNanos, durationNanos + extension.toNanos(), windowNanos);
  }

  public int getWindowCount() {
    return (int) Math.max(1, durationNanos / windowNanos);
  }

  public long getWindowEndNanos(int windowIndex) {
    long measuredNanos =
        windowIndex == getWindowCount() ? durationNanos : windowIndex * windowNanos;
    return startNanos + warmupNanos + measuredNanos;
  }

  /** Blocks until {@link System#nanoTime} reaches {@code deadlineNanos}. */
  public static void sleepUntil(long deadlineNanos) {
    for (long remaining; (remaining = deadlineNanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(remaining);
    }
  }
}
