package dev.genlock.client.connection;

import dev.genlock.core.image.TimeLimits;
import dev.genlock.protocol.transport.EventLoop;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Estimates cluster time from the replies to pings, and assigns created times. Thread-safe. */
public final class ClientClock {
  /** A wall clock that is within this of cluster time counts as correct. */
  public static final long MAX_CLOCK_SKEW_MICROS = TimeLimits.MAX_CLOCK_SKEW_MICROS;

  /** Monotonic clocks run within 1% of real time. */
  private static final long DRIFT_DIVISOR = 100;

  /** Bounds on cluster time minus monotonic time, at the monotonic time {@code measuredMicros}. */
  private record Offset(long lowerMicros, long upperMicros, long measuredMicros) {}

  private final EventLoop loop;
  private final AtomicLong lastCreatedMicros = new AtomicLong();
  private final long initialOffsetMicros;
  private volatile @Nullable Offset offset;

  ClientClock(EventLoop loop) {
    this.loop = loop;
    initialOffsetMicros = loop.getWallTimeMicros() - loop.getNanoTime() / 1000;
  }

  /**
   * Takes a cluster time that a node read between {@code sentNanos} and now. It narrows the earlier
   * bounds, so a late reply does not move the estimate back. If it contradicts them, it replaces
   * them. Loop only.
   */
  public void observeReply(long clusterTimeMicros, long sentNanos) {
    long nowMicros = loop.getNanoTime() / 1000;
    Offset sample =
        new Offset(clusterTimeMicros - nowMicros, clusterTimeMicros - sentNanos / 1000, nowMicros);
    Offset previous = offset;
    if (previous != null) {
      long driftMicros = (nowMicros - previous.measuredMicros()) / DRIFT_DIVISOR;
      long lowerMicros = Math.max(sample.lowerMicros(), previous.lowerMicros() - driftMicros);
      long upperMicros = Math.min(sample.upperMicros(), previous.upperMicros() + driftMicros);
      if (lowerMicros <= upperMicros) {
        sample = new Offset(lowerMicros, upperMicros, nowMicros);
      }
    }
    offset = sample;
  }

  /** Returns a lower bound of cluster time, or the wall clock before the first reply. */
  public long getClusterTimeMicros() {
    Offset current = offset;
    return loop.getNanoTime() / 1000
        + (current == null ? initialOffsetMicros : current.lowerMicros());
  }

  /** Returns the distance of the wall clock from the bounds, positive if it is ahead. */
  public long getSkewMicros() {
    Offset current = offset;
    if (current == null) {
      return 0;
    }
    long wallOffsetMicros = loop.getWallTimeMicros() - loop.getNanoTime() / 1000;
    return Math.max(0, wallOffsetMicros - current.upperMicros())
        + Math.min(0, wallOffsetMicros - current.lowerMicros());
  }

  /**
   * Returns a created time that is later than all returned before. The wall clock is preferred
   * unless the bounds prove it wrong, because the estimate lags by a network delay.
   */
  public long reserveCreatedTime() {
    long nowMicros =
        Math.abs(getSkewMicros()) > MAX_CLOCK_SKEW_MICROS
            ? getClusterTimeMicros()
            : loop.getWallTimeMicros();
    return lastCreatedMicros.updateAndGet(last -> Math.max(last + 1, nowMicros));
  }
}
