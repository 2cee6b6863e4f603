package dev.genlock.store.disk;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What the log contains, as of the last submitted record: its segments and each shard's state.
 * Recovery and live operation build it through the same calls. It also decides when to checkpoint.
 *
 * <p>The log may weigh as much as all checkpoints together. Shards that pin older segments are due,
 * so each is rewritten once per pass through the log, and checkpoints at most double the bytes
 * written. A record weighs its size plus a constant, which bounds this index and the recovery time
 * when entries are tiny.
 */
final class LogIndex {
  private static final int RECORD_WEIGHT = 256;

  private final SortedMap<Integer, DiskShardLog> shards = new TreeMap<>();
  private final List<Segment> segments = new ArrayList<>();
  private long endPosition;
  private long checkpointBytes;
  private long tableFileBytes;

  SortedMap<Integer, DiskShardLog> getShards() {
    return Collections.unmodifiableSortedMap(shards);
  }

  @Nullable DiskShardLog findShard(int shardId) {
    return shards.get(shardId);
  }

  long getEndPosition() {
    return endPosition;
  }

  long getStartPosition() {
    return segments.getFirst().startPosition;
  }

  long getCheckpointBytes() {
    return checkpointBytes;
  }

  long getLastSegmentWeight() {
    return segments.getLast().weight;
  }

  List<Long> listSegmentPositions() {
    return segments.stream().map(segment -> segment.startPosition).toList();
  }

  /** Returns the position of every entry that an included shard still needs, ascending. */
  long[] listEntryPositions(IntPredicate includesShard) {
    return shards.entrySet().stream()
        .filter(shard -> includesShard.test(shard.getKey()))
        .flatMapToLong(shard -> shard.getValue().streamPositions())
        .sorted()
        .toArray();
  }

  void addSegment(long startPosition) {
    if (segments.isEmpty() || segments.getLast().startPosition != startPosition) {
      segments.add(new Segment(startPosition));
    }
    endPosition = startPosition;
  }

  /** Applies the record that follows the end position. */
  void applyRecord(DiskRecord record) {
    DiskShardLog shard = shards.computeIfAbsent(record.shardId(), _ -> new DiskShardLog());
    switch (record.type()) {
      case ENTRY -> shard.addEntry(record.index(), endPosition);
      case CHECKPOINT -> {
        addCheckpointSize(shard, -1);
        shard.setCheckpoint(Checkpoint.fromRecord(record));
        addCheckpointSize(shard, 1);
      }
      case DELETE -> {
        addCheckpointSize(shard, -1);
        shards.remove(record.shardId());
      }
      case COPY -> shard.addCopy(record.index(), endPosition);
      case MOVE -> shard.moveEntries(record.index(), ByteBuffer.wrap(record.payload()).getInt());
      case CHUNK -> throw new IllegalArgumentException("the log holds no chunk records");
    }
    endPosition += record.getSize();
    segments.getLast().weight += record.getSize() + RECORD_WEIGHT;
  }

  /** Removes the leading segments that no shard needs, and returns their start positions. */
  List<Long> removeUnusedSegments() {
    List<Long> removedPositions = new ArrayList<>();
    if (segments.size() > 1) {
      long neededPosition =
          shards.values().stream()
              .mapToLong(DiskShardLog::getFirstPosition)
              .min()
              .orElse(endPosition);
      while (segments.size() > 1 && segments.get(1).startPosition <= neededPosition) {
        removedPositions.add(segments.removeFirst().startPosition);
      }
    }
    return removedPositions;
  }

  private void addCheckpointSize(DiskShardLog shard, int sign) {
    Checkpoint checkpoint = shard.getCheckpoint();
    if (checkpoint != null) {
      checkpointBytes += sign * checkpoint.fileSize();
      tableFileBytes += sign * checkpoint.tableFileBytes();
    }
  }

  long getWeightLimit(long minLogWeight) {
    return Math.max(minLogWeight, checkpointBytes + tableFileBytes);
  }

  /**
   * Returns the position before which the log weighs more than {@code weight}, or 0. The first
   * segment may exceed that by a quarter. A larger one was written under a higher limit.
   */
  long findLimitPosition(long weight) {
    long remainingWeight = weight;
    for (int index = segments.size() - 1; index > 0; index--) {
      remainingWeight -= segments.get(index).weight;
      if (remainingWeight <= 0) {
        return segments.get(index).startPosition;
      }
    }
    return segments.size() > 1 && segments.getFirst().weight - weight / 4 > remainingWeight
        ? segments.get(1).startPosition
        : 0;
  }

  /** Returns the shards with entries before {@code position}, the oldest first. */
  List<Integer> listShardsBefore(long position) {
    return shards.entrySet().stream()
        .filter(entry -> entry.getValue().getFirstPosition() < position)
        .sorted(Comparator.comparingLong(entry -> entry.getValue().getFirstPosition()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static final class Segment {
    final long startPosition;
    long weight;

    Segment(long startPosition) {
      this.startPosition = startPosition;
    }
  }
}
