package dev.genlock.store.congestion;

import java.util.List;

/**
 * What one shard loop saw in a tick.
 *
 * @param suspectIds the nodes that have stalled its commits
 * @param awaitedIds the nodes whose replies are overdue
 * @param minSyncNanos the fastest append to the disk, or {@link Long#MAX_VALUE} if none has ended
 * @param maxUnsyncedNanos the longest wait of an append that has not ended
 */
public record LoopReport(
    List<String> suspectIds,
    List<String> awaitedIds,
    boolean hasJoiner,
    long minSyncNanos,
    long maxUnsyncedNanos) {
  public static final LoopReport EMPTY =
      new LoopReport(List.of(), List.of(), false, Long.MAX_VALUE, 0);
}
