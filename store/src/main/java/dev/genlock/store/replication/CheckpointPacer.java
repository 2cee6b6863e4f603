package dev.genlock.store.replication;

import dev.genlock.store.disk.DiskBudget;

/**
 * The rate of one loop's checkpoints. Shards tend to become due together, so it is a multiple of
 * the log's growth, which spreads their CPU and disk time and still outruns the log.
 */
final class CheckpointPacer {
  private static final double LOG_RATE_MULTIPLE = 1.5;
  private static final long MIN_BYTES_PER_TICK = 512 << 10;

  private final DiskBudget.Share diskShare;
  private long lastAppendedBytes;
  private long lastNodeAppendedBytes;

  CheckpointPacer(DiskBudget.Share diskShare) {
    this.diskShare = diskShare;
  }

  /** Returns the bytes for the next tick. {@code appendedBytes} counts all the loop's entries. */
  long computeBytesPerTick(long appendedBytes) {
    long nodeAppendedBytes = diskShare.sumAppendedBytes();
    // A loop with few writes keeps the segments that the other loops fill.
    double growthBytes =
        Math.max(
            (double) (appendedBytes - lastAppendedBytes),
            diskShare.getUnsavedFraction() * (double) (nodeAppendedBytes - lastNodeAppendedBytes));
    lastAppendedBytes = appendedBytes;
    lastNodeAppendedBytes = nodeAppendedBytes;
    // The checkpoints that free space may be those of another loop, which wait for this one.
    return diskShare.awaitsCheckpoints()
        ? Long.MAX_VALUE
        : Math.max(MIN_BYTES_PER_TICK, (long) (LOG_RATE_MULTIPLE * growthBytes));
  }
}
