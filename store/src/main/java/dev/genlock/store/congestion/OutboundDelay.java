package dev.genlock.store.congestion;

/**
 * Separates the delay on the way to one peer from that of the way back, where the peer's own
 * traffic queues. Without this, a node would reduce its entries for a peer that fills its own link.
 *
 * <p>A probe's arrival time minus its send time is the offset of the two clocks plus the outbound
 * delay. That delay is between 0 and the delay of the round trip, so each probe bounds the offset
 * from below. The best recent bound gives an estimate that is never too low.
 */
final class OutboundDelay {
  /** Two monotonic clocks may diverge by 2%. */
  private static final int DRIFT_DIVISOR = 50;

  private boolean hasBound;
  private long minOffsetNanos;
  private long boundNanos;

  long estimateDelayNanos(long sentNanos, long receivedNanos, long roundTripDelayNanos) {
    long transitNanos = receivedNanos - sentNanos;
    long driftNanos = Math.abs(sentNanos - boundNanos) / DRIFT_DIVISOR;
    long delayNanos = transitNanos - minOffsetNanos + driftNanos;
    // A negative result means that the peer restarted with another clock.
    if (!hasBound || delayNanos < 0 || delayNanos > roundTripDelayNanos) {
      delayNanos = roundTripDelayNanos;
    }
    hasBound = true;
    minOffsetNanos = transitNanos - delayNanos;
    boundNanos = sentNanos;
    return delayNanos;
  }
}
