package dev.genlock.protocol.transport;

import java.util.function.LongSupplier;

/**
 * Adds up the forward jumps of the wall clock against the monotonic clock, which stands still while
 * the machine is suspended. A step of the wall clock looks the same, so the sum is an upper bound.
 * Thread-safe.
 */
public final class SuspensionMeter {
  /** Above the resolution of both clocks. Smaller differences count once they add up to this. */
  private static final long RESOLUTION_NANOS = 2_000_000;

  /** {@code offsetNanos} is the wall clock minus the monotonic clock, after the last jump. */
  private record State(long offsetNanos, long suspendedNanos) {}

  private final LongSupplier monotonicNanos;
  private final LongSupplier wallMicros;
  private volatile State state;

  public SuspensionMeter(LongSupplier monotonicNanos, LongSupplier wallMicros) {
    this.monotonicNanos = monotonicNanos;
    this.wallMicros = wallMicros;
    state = new State(readMinOffsetNanos(), 0);
  }

  /** Returns the sum, which never decreases. */
  public long getSuspendedNanos() {
    State current = state;
    return Math.abs(readMinOffsetNanos() - current.offsetNanos) < RESOLUTION_NANOS
        ? current.suspendedNanos
        : recordJump();
  }

  /** A pause between two readings only widens the bounds, so it is no jump in either direction. */
  private synchronized long recordJump() {
    State current = state;
    long minOffsetNanos = readMinOffsetNanos();
    long jumpNanos = minOffsetNanos - current.offsetNanos;
    if (jumpNanos >= RESOLUTION_NANOS) {
      state = new State(minOffsetNanos, current.suspendedNanos + jumpNanos);
    } else if (readMaxOffsetNanos() - current.offsetNanos <= -RESOLUTION_NANOS / 2) {
      state = new State(minOffsetNanos, current.suspendedNanos);
    }
    return state.suspendedNanos;
  }

  private long readMinOffsetNanos() {
    long wallNanos = wallMicros.getAsLong() * 1000;
    return wallNanos - monotonicNanos.getAsLong();
  }

  private long readMaxOffsetNanos() {
    long nowNanos = monotonicNanos.getAsLong();
    return wallMicros.getAsLong() * 1000 - nowNanos;
  }
}
