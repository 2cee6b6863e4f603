package dev.genlock.history.file;

import java.nio.ByteBuffer;

/**
 * A commit whose rows reads began to return at an unknown time, as in a failover.
 *
 * @param timeMicros the earliest such time, under which its rows are recorded
 * @param latestMicros the latest such time
 */
public record UndatedCommit(int segmentId, long timeMicros, long latestMicros) {
  /** Returns whether it is unknown if a read at {@code readMicros} returned its rows. */
  public boolean isUnknownAt(long readMicros) {
    return timeMicros <= readMicros && readMicros < latestMicros;
  }

  public Block toBlock() {
    return new Block(
        -segmentId, timeMicros, ByteBuffer.allocate(Long.BYTES).putLong(latestMicros).array());
  }

  public static UndatedCommit fromBlock(Block block) {
    return new UndatedCommit(
        -block.tag(), block.timeMicros(), ByteBuffer.wrap(block.bytes()).getLong());
  }
}
