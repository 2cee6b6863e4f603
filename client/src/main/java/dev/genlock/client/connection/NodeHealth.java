package dev.genlock.client.connection;

/**
 * The circuit breaker of one link. Loop only.
 *
 * <p>A node is <i>suspect</i> from its first late read, and <i>down</i> once it has dropped the
 * connection, reported that it has no lease, or stayed silent. Both end when it answers under a
 * lease. The link then backs off for a time that doubles with each quick repetition, so that a
 * consistently slow node gets little traffic.
 */
public final class NodeHealth {
  private static final long MIN_BACKOFF_NANOS = 5_000_000L;
  private static final long MAX_BACKOFF_NANOS = 2_000_000_000L;
  private static final long BACKOFF_RESET_NANOS = 100_000_000L;
  private static final long MAX_SILENCE_NANOS = 50_000_000L;

  private enum State {
    SERVING,
    SUSPECT,
    DOWN
  }

  private State state = State.SERVING;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private long backoffEndNanos;
  private long suspectedNanos;

  NodeHealth(long nowNanos) {
    backoffEndNanos = nowNanos - BACKOFF_RESET_NANOS;
  }

  /** Returns true also for a node that is down. */
  public boolean isSuspect() {
    return state != State.SERVING;
  }

  public boolean isDown() {
    return state == State.DOWN;
  }

  /** Returns whether the node is down, or has answered nothing for long since a late read. */
  public boolean isUnresponsive(long nowNanos) {
    return isDown() || (isSuspect() && nowNanos - suspectedNanos >= MAX_SILENCE_NANOS);
  }

  boolean isBackingOff(long nowNanos) {
    return nowNanos - backoffEndNanos < 0;
  }

  /** Records that a read is late. Its reply serves as the probe, which spares a busy node one. */
  public void markSuspect(long nowNanos) {
    if (state == State.SERVING) {
      state = State.SUSPECT;
      suspectedNanos = nowNanos;
      boolean isRepeated = nowNanos - backoffEndNanos < BACKOFF_RESET_NANOS;
      backoffNanos = isRepeated ? Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos) : MIN_BACKOFF_NANOS;
    }
  }

  public void markDown(long nowNanos) {
    markSuspect(nowNanos);
    state = State.DOWN;
  }

  void markServing(long nowNanos) {
    state = State.SERVING;
    backoffEndNanos = nowNanos + backoffNanos;
  }
}
