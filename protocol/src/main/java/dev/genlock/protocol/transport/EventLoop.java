package dev.genlock.protocol.transport;

import java.util.random.RandomGenerator;

/** One thread with its clocks. Everything that it runs is serialized. */
public interface EventLoop {
  /** Returns the monotonic time of this process. Only differences are meaningful. Thread-safe. */
  long getNanoTime();

  /**
   * Returns an upper bound of the time for which the monotonic clock has stood still. Thread-safe.
   */
  default long getSuspendedNanos() {
    return 0;
  }

  /**
   * Returns the time for which the kernel knows that the machine was suspended, within 10 ms. It
   * omits steps of the wall clock and most pauses of a virtual machine. Only differences are
   * meaningful. Thread-safe.
   */
  default long readReportedSuspensionNanos() {
    return 0;
  }

  /**
   * Returns the time of the lease clock, which also advances while the machine is suspended. It may
   * jump ahead, so it measures the end of a permission and never that of a wait. Thread-safe.
   */
  default long getLeaseNanoTime() {
    return getNanoTime() + getSuspendedNanos();
  }

  /** Returns the wall clock, which may be wrong or step. Thread-safe. */
  long getWallTimeMicros();

  /** Returns a generator for use on this loop. */
  RandomGenerator getRandom();

  /**
   * Returns true only on this loop's thread, where a caller may skip {@link #execute} and must not
   * block. Thread-safe.
   */
  default boolean isCurrentThread() {
    return false;
  }

  /** Runs {@code task} on this loop, in submission order and never inline. Thread-safe. */
  void execute(Runnable task);

  /** Runs {@code task} on this loop once after {@code delayNanos}. Thread-safe. */
  Timer schedule(long delayNanos, Runnable task);

  /** A scheduled task. */
  interface Timer {
    void cancel();
  }
}
