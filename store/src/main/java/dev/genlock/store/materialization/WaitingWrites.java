package dev.genlock.store.materialization;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * The writes that wait for one shard's entries. Each source with costly expressions has a queue of
 * its own, and the queues take turns.
 */
final class WaitingWrites {
  /** After this time a client has repeated the write, so saving it would only delay the copy. */
  private static final long MAX_WAIT_SECONDS = 5;

  private static final int MAX_SMALL_WRITE_BYTES = 16 << 10;

  private final ShardContext shard;

  /** By the id of the costly source, or 0 for the others. The first has the next turn. */
  private final LinkedHashMap<Integer, WriteQueue> queues = new LinkedHashMap<>();

  WaitingWrites(ShardContext shard) {
    this.shard = shard;
  }

  void add(int costlySourceId, Write write) {
    queues
        .computeIfAbsent(
            costlySourceId, _ -> new WriteQueue(shard, shard.node().limits.writeBytes(), null))
        .add(write);
  }

  boolean isEmpty() {
    return queues.isEmpty();
  }

  boolean isReady() {
    for (WriteQueue queue : queues.values()) {
      if (queue.isReady()) {
        return true;
      }
    }
    return false;
  }

  long getByteCount(int costlySourceId) {
    WriteQueue queue = queues.get(costlySourceId);
    return queue == null ? 0 : queue.getByteCount();
  }

  /** Returns the size of the writes that need not wait for a worker now. */
  long getReadyByteCount() {
    long byteCount = 0;
    for (WriteQueue queue : queues.values()) {
      byteCount += queue.isReady() ? queue.getByteCount() : 0;
    }
    return byteCount;
  }

  long getByteCount() {
    long byteCount = 0;
    for (WriteQueue queue : queues.values()) {
      byteCount += queue.getByteCount();
    }
    return byteCount;
  }

  /**
   * Adds rows to the entry until {@code budget} is spent, and collects the writes that end in it.
   */
  void addRows(WorkBudget budget, long nowNanos, WriteQueue.Sink sink, List<Write> appended) {
    for (int sourceId : List.copyOf(queues.keySet())) {
      if (budget.isSpent()) {
        return;
      }
      WriteQueue queue = Objects.requireNonNull(queues.remove(sourceId));
      queue.failWritesBefore(
          nowNanos - TimeUnit.SECONDS.toNanos(MAX_WAIT_SECONDS), this::createTimeout);
      while (queue.isReady()
          && !budget.isSpent()
          && (shard.node().allowsLargeEntries()
              || (sourceId == 0 && queue.getFirstWriteBytes() <= MAX_SMALL_WRITE_BYTES))) {
        Write write = queue.addSlice(budget, sink);
        if (write != null) {
          appended.add(write);
        }
      }
      if (!queue.isEmpty()) {
        queues.put(sourceId, queue);
      }
    }
  }

  void failAll(GenlockException failure) {
    queues.values().forEach(queue -> queue.failAll(failure));
    queues.clear();
  }

  private GenlockException createTimeout() {
    return new GenlockException(
        ErrorCode.TIMEOUT,
        "the write waited for over %d s in shard %d"
            .formatted(MAX_WAIT_SECONDS, shard.state().getShardId()));
  }
}
