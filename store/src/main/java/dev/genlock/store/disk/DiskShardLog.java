package dev.genlock.store.disk;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One shard's current checkpoint and the positions of its entries in the node's log. */
final class DiskShardLog {
  private final Map<Long, Long> copyPositionsByIndex = new HashMap<>();
  private @Nullable Checkpoint checkpoint;
  private long firstIndex = 1;
  private long[] positions = {};
  private int entryCount;

  @Nullable Checkpoint getCheckpoint() {
    return checkpoint;
  }

  long getCheckpointIndex() {
    return checkpoint == null ? 0 : checkpoint.index();
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getNextIndex() {
    return firstIndex + entryCount;
  }

  boolean hasEntry(long index) {
    return index >= firstIndex && index < getNextIndex();
  }

  long getPosition(long index) {
    return positions[(int) (index - firstIndex)];
  }

  /** Returns the lowest log position that the shard needs, or {@code Long.MAX_VALUE}. */
  long getFirstPosition() {
    return entryCount == 0 ? Long.MAX_VALUE : positions[0];
  }

  LongStream streamPositions() {
    return Arrays.stream(positions, 0, entryCount);
  }

  void addEntry(long index, long position) {
    if (index < firstIndex || index > getNextIndex()) {
      // Recovery starts in the middle of a shard's history; a later record closes the gap.
      firstIndex = index;
    }
    entryCount = (int) (index - firstIndex);
    if (entryCount == positions.length) {
      positions = Arrays.copyOf(positions, Math.max(8, 2 * entryCount));
    }
    positions[entryCount++] = position;
  }

  void addCopy(long index, long position) {
    copyPositionsByIndex.put(index, position);
  }

  void moveEntries(long startIndex, int count) {
    for (long index = startIndex; index < startIndex + count; index++) {
      // Recovery may start after a copy that a later record has made unnecessary.
      Long position = copyPositionsByIndex.get(index);
      if (position != null) {
        addEntry(index, position);
      }
    }
    copyPositionsByIndex.clear();
  }

  void setCheckpoint(Checkpoint newCheckpoint) {
    checkpoint = newCheckpoint;
    long nextIndex = newCheckpoint.index() + 1;
    if (entryCount == 0 || nextIndex > firstIndex) {
      int removedCount = Math.clamp(nextIndex - firstIndex, 0, entryCount);
      positions = Arrays.copyOfRange(positions, removedCount, entryCount);
      entryCount -= removedCount;
      firstIndex = nextIndex;
    }
  }
}
