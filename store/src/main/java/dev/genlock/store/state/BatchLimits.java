package dev.genlock.store.state;

/**
 * How much work one step on the shard loop may do. A batch ends with the first row, entry or write
 * that reaches its limit.
 *
 * @param writeBytes the source rows that one log entry takes from waiting writes
 * @param backfillBytes the source rows in one page of a backfill; a log entry takes several
 * @param chunkBytes the rows in one chunk of a checkpoint, snapshot or scan
 * @param catchUpBytes the log entries in one message to a joiner
 */
public record BatchLimits(int writeBytes, int backfillBytes, int chunkBytes, int catchUpBytes) {
  public static final BatchLimits DEFAULT =
      new BatchLimits(256 << 10, 64 << 10, 256 << 10, 512 << 10);

  /** Returns these limits with {@code factor} times the writes in a log entry. */
  public BatchLimits scaleWrites(int factor) {
    return new BatchLimits(factor * writeBytes, backfillBytes, chunkBytes, catchUpBytes);
  }

  /** Returns these limits with log entries of {@code fraction} times the size. */
  public BatchLimits scaleEntries(double fraction) {
    return new BatchLimits(
        (int) Math.ceil(fraction * writeBytes),
        (int) Math.ceil(fraction * backfillBytes),
        chunkBytes,
        catchUpBytes);
  }
}
