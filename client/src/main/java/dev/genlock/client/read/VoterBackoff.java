package dev.genlock.client.read;

/**
 * Pauses the reads at the voters of delayed shards after one of them was overloaded. The voters are
 * few, so the pause grows until all clients together ask no more than they can refuse. Reads that
 * replicas answer are not affected. Loop only.
 */
final class VoterBackoff {
  private static final long MIN_PAUSE_NANOS = 20_000_000L;
  private static final long MAX_PAUSE_NANOS = 2_000_000_000L;

  /** 0 before the first refusal. */
  private long pauseNanos;

  private long startNanos;

  boolean isPaused(long nowNanos) {
    return pauseNanos != 0 && nowNanos - startNanos < pauseNanos;
  }

  /** Records that a read which was sent at {@code sentNanos} was refused as overloaded. */
  void recordOverload(long sentNanos, long nowNanos) {
    if (pauseNanos == 0 || sentNanos - startNanos > pauseNanos + MAX_PAUSE_NANOS) {
      pauseNanos = MIN_PAUSE_NANOS;
      startNanos = nowNanos;
    } else if (sentNanos - startNanos >= pauseNanos) {
      pauseNanos = Math.min(MAX_PAUSE_NANOS, 2 * pauseNanos);
      startNanos = nowNanos;
    }
  }
}
