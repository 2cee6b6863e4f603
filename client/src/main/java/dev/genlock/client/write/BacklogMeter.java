package dev.genlock.client.write;

/**
 * Measures the rate at which a shard saves rows while more are queued, which is its capacity. A
 * measurement runs from one acknowledgement to another, so the stall of a failover starts none.
 * Loop only.
 */
final class BacklogMeter {
  private static final long MIN_INTERVAL_NANOS = 1_000_000_000L;

  private boolean measuring;
  private long intervalStartNanos;
  private long savedBytes;
  private double nanosPerByte;

  void recordSavedBytes(int byteCount, boolean wasWindowFull, long nowNanos) {
    if (measuring) {
      savedBytes += byteCount;
      if (nowNanos - intervalStartNanos < MIN_INTERVAL_NANOS) {
        return;
      }
      nanosPerByte = (double) (nowNanos - intervalStartNanos) / savedBytes;
    }
    // Rows that wait only for a reply to few small messages are no backlog.
    measuring |= wasWindowFull;
    intervalStartNanos = nowNanos;
    savedBytes = 0;
  }

  void recordEmptyQueue() {
    measuring = false;
    nanosPerByte = 0;
  }

  /** Returns 0 until a backlog has lasted for a whole interval. */
  long estimateDrainNanos(long queuedBytes) {
    return (long) (queuedBytes * nanosPerByte);
  }
}
