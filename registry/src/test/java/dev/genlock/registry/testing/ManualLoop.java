package dev.genlock.registry.testing;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.SuspensionMeter;
import java.util.Comparator;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** An event loop on virtual time, which runs only inside the calls of a test. */
public final class ManualLoop implements EventLoop {
  /** The wall time at which every loop starts. */
  public static final long START_MICROS = 1_800_000_000_000_000L;

  private record Key(long dueNanos, long sequence) {}

  private final TreeMap<Key, Runnable> tasks =
      new TreeMap<>(Comparator.comparingLong(Key::dueNanos).thenComparingLong(Key::sequence));
  private final RandomGenerator random = new SplittableRandom(1);
  private long nowNanos;
  private long nextSequence;
  private long wallErrorMicros;
  private long trueSuspendedNanos;
  private long reportedSuspensionNanos;
  private final SuspensionMeter suspensionMeter =
      new SuspensionMeter(this::getNanoTime, this::getWallTimeMicros);

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  public long getTrueTimeMicros() {
    return START_MICROS + (nowNanos + trueSuspendedNanos) / 1000;
  }

  @Override
  public long getWallTimeMicros() {
    return getTrueTimeMicros() + wallErrorMicros;
  }

  @Override
  public long getSuspendedNanos() {
    return suspensionMeter.getSuspendedNanos();
  }

  @Override
  public long readReportedSuspensionNanos() {
    return reportedSuspensionNanos;
  }

  /** Like {@link #suspendForMillis}, for a suspension that the kernel reports. */
  public void suspendWithReportForMillis(long millis) {
    suspendForMillis(millis);
    reportedSuspensionNanos += millis * 1_000_000;
  }

  /** Advances the true time while the monotonic clock stands still. */
  public void suspendForMillis(long millis) {
    trueSuspendedNanos += millis * 1_000_000;
  }

  public void setWallErrorMicros(long errorMicros) {
    wallErrorMicros = errorMicros;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Key key = new Key(nowNanos + delayNanos, nextSequence++);
    tasks.put(key, task);
    return () -> tasks.remove(key);
  }

  public void runForMillis(long millis) {
    long endNanos = nowNanos + millis * 1_000_000;
    while (!tasks.isEmpty() && tasks.firstKey().dueNanos <= endNanos) {
      Map.Entry<Key, Runnable> next = tasks.pollFirstEntry();
      nowNanos = Math.max(nowNanos, next.getKey().dueNanos);
      next.getValue().run();
    }
    nowNanos = Math.max(nowNanos, endNanos);
  }

  /** Runs until {@code condition} holds, and returns the virtual milliseconds that this took. */
  public long runUntil(long timeoutMillis, BooleanSupplier condition) {
    long elapsedMillis = 0;
    for (; !condition.getAsBoolean(); elapsedMillis += 10) {
      if (elapsedMillis >= timeoutMillis) {
        throw new AssertionError("the condition did not hold within " + timeoutMillis + " ms");
      }
      runForMillis(10);
    }
    return elapsedMillis;
  }

  /** Advances time without running anything, as a pause of the process does. */
  public void pauseForMillis(long millis) {
    nowNanos += millis * 1_000_000;
  }
}
