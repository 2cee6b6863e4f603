package dev.genlock.client.overload;

/**
 * Detects a standing queue as CoDel does (RFC 8289): no round trip has been within the target for a
 * whole interval. A burst, a pause or one slow node leaves timely round trips between the slow
 * ones.
 *
 * <p>If no round trip has been timely for 20 s, or ever, the path is long and not congested. The
 * target is then twice the shortest round trip since.
 */
final class QueueDetector {
  private static final long MIN_INTERVAL_NANOS = 100_000_000L;

  /** A shared queue drains only once most clients have cut their rates, which takes seconds. */
  private static final long LONG_PATH_NANOS = 20_000_000_000L;

  private final long baseTargetNanos;
  private final long maxTargetNanos;
  private long targetNanos;
  private long lastTimelyNanos;
  private boolean slow;
  private long slowSinceNanos;

  QueueDetector(long baseTargetNanos, long maxTargetNanos, long nowNanos) {
    this.baseTargetNanos = baseTargetNanos;
    this.maxTargetNanos = maxTargetNanos;
    targetNanos = baseTargetNanos;
    lastTimelyNanos = nowNanos - LONG_PATH_NANOS;
  }

  long getTargetNanos() {
    return targetNanos;
  }

  /** Records a round trip, and returns whether there is a standing queue. */
  boolean recordRoundTrip(long roundTripNanos, long nowNanos) {
    if (roundTripNanos > targetNanos && nowNanos - lastTimelyNanos >= LONG_PATH_NANOS) {
      targetNanos = maxTargetNanos;
    }
    if (roundTripNanos <= targetNanos) {
      targetNanos = Math.max(baseTargetNanos, Math.min(targetNanos, 2 * roundTripNanos));
      lastTimelyNanos = nowNanos;
      slow = false;
    } else if (!slow) {
      slow = true;
      slowSinceNanos = nowNanos;
    }
    return slow && nowNanos - slowSinceNanos >= Math.max(MIN_INTERVAL_NANOS, baseTargetNanos);
  }
}
