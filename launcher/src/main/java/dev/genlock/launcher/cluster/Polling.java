package dev.genlock.launcher.cluster;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waits for conditions in other processes. */
public final class Polling {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private Polling() {}

  /** Returns whether {@code condition} became true within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    return true;
  }

  public static void waitFor(Duration duration) {
    waitUntil(duration, () -> false);
  }
}
