package dev.genlock.store.replication;

/**
 * Estimates the removed rows that one replica's files hold until its next checkpoint is durable:
 * the largest size since the last checkpoint began, less the present one. A checkpoint therefore
 * always clears the estimate.
 */
final class ObsoleteRows {
  private long durablePeakBytes;

  /** As {@link #durablePeakBytes}, for the newest checkpoint, which may be in progress. */
  private long newestPeakBytes;

  private long dataBytes;

  /** Records the present size of the replica's rows as they are written. */
  void recordSize(long newDataBytes) {
    dataBytes = newDataBytes;
    durablePeakBytes = Math.max(durablePeakBytes, dataBytes);
    newestPeakBytes = Math.max(newestPeakBytes, dataBytes);
  }

  /** Records that a checkpoint begins at a size of {@code newDataBytes}. */
  void beginCheckpoint(long newDataBytes) {
    newestPeakBytes = 0;
    recordSize(newDataBytes);
  }

  void finishCheckpoint() {
    durablePeakBytes = newestPeakBytes;
  }

  long getByteCount() {
    return durablePeakBytes - dataBytes;
  }
}
