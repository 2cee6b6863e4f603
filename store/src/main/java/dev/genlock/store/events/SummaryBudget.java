package dev.genlock.store.events;

/** The hard limit on the heap that the summaries of one shard loop share. */
final class SummaryBudget {
  /** No summary may take the total beyond this multiple of the limit. */
  private static final double HARD_LIMIT_FACTOR = 1.5;

  private final long limitBytes;
  private final long maxBytes;
  private long byteCount;
  private long deniedBytes;

  /** Evictions reduce the total to {@code limitBytes}. */
  SummaryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
    maxBytes = (long) (HARD_LIMIT_FACTOR * (double) limitBytes);
  }

  /**
   * Records that a summary has grown or shrunk to {@code newBytes}, and returns false if it must be
   * removed for that.
   */
  boolean recordSize(long oldBytes, long newBytes) {
    byteCount += newBytes - oldBytes;
    return newBytes <= oldBytes || byteCount <= maxBytes;
  }

  /** Returns whether a summary of {@code summaryBytes} exceeds the limit even alone. */
  boolean isOversized(long summaryBytes) {
    return summaryBytes > limitBytes;
  }

  /** Asks the next eviction to make room for a denied summary of {@code summaryBytes}. */
  void requestRoom(long summaryBytes) {
    deniedBytes = Math.max(deniedBytes, summaryBytes);
  }

  /** Sets the total, and returns the largest room that was requested since the last call. */
  long reset(long newByteCount) {
    long largestDeniedBytes = deniedBytes;
    byteCount = newByteCount;
    deniedBytes = 0;
    return largestDeniedBytes;
  }
}
