package dev.genlock.store.events;

/** The hard limit on the heap that the summaries of one shard loop share. */
final class SummaryBudget {
  private final long maxBytes;
  private long byteCount;
  private long deniedBytes;

  SummaryBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /**
   * Records that a summary has grown or shrunk to {@code newBytes}, and returns false if it must be
   * removed for that.
   */
  boolean recordSize(long oldBytes, long newBytes) {
    byteCount += newBytes - oldBytes;
    boolean isAllowed = newBytes <= oldBytes || byteCount <= maxBytes;
    deniedBytes = isAllowed ? deniedBytes : Math.max(deniedBytes, newBytes);
    return isAllowed;
  }

  /** Sets the total, and returns the size of the largest summary denied since the last call. */
  long reset(long newByteCount) {
    long largestDeniedBytes = deniedBytes;
    byteCount = newByteCount;
    deniedBytes = 0;
    return largestDeniedBytes;
  }
}
