package dev.genlock.gateway.read;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.util.function.LongSupplier;

/**
 * Runs between the vectors of a read whose request features are being computed. It ends the
 * computation with the read's lease, and lets other calls use the virtual thread's carrier.
 */
final class ComputationLimit implements Runnable {
  private static final long TIME_SLICE_NANOS = 2_000_000;

  private final LongSupplier clock;
  private final long leaseEndNanos;
  private long sliceEndNanos;

  ComputationLimit(LongSupplier clock, long leaseEndNanos) {
    this.clock = clock;
    this.leaseEndNanos = leaseEndNanos;
    sliceEndNanos = clock.getAsLong() + TIME_SLICE_NANOS;
  }

  @Override
  @SuppressWarnings("ThreadPriorityCheck") // Virtual threads are never preempted.
  public void run() {
    long nowNanos = clock.getAsLong();
    if (nowNanos - sliceEndNanos < 0) {
      return;
    }
    if (nowNanos - leaseEndNanos >= 0) {
      throw new GenlockException(
          ErrorCode.TIMEOUT,
          "the request features were not computed before the read's lease ended; read fewer vectors, or pass shorter lists");
    }
    Thread.yield();
    sliceEndNanos = clock.getAsLong() + TIME_SLICE_NANOS;
  }
}
