package dev.genlock.store.materialization;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.store.materialization.row.WorkBudget;
import dev.genlock.store.materialization.row.Write;
import dev.genlock.store.materialization.write.BackgroundTask;
import dev.genlock.store.materialization.write.ShardContext;
import dev.genlock.store.materialization.write.WriteQueue;
import dev.genlock.store.state.BatchLimits;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * The writes that wait for one shard's entries. Each source with costly expressions has a queue of
 * its own, and the queues take turns. Replace loads have queues and a budget apart from the other
 * writes, which thus never wait behind them.
 */
final class WaitingWrites {
  /** After this time a client has repeated the write, so saving it would only delay the copy. */
  private static final long MAX_WAIT_SECONDS = 5;

  private static final int MAX_SMALL_WRITE_BYTES = 16 << 10;

  private final ShardContext shard;

  /** The first has the next turn. */
  private final LinkedHashMap<QueueKey, WriteQueue> queues = new LinkedHashMap<>();

  /** {@code costlySourceId} is 0 for the queue that the other sources share. */
  private record QueueKey(int costlySourceId, boolean isLoad) {
    static QueueKey of(int costlySourceId, Write write) {
      return new QueueKey(costlySourceId, write.kind == Write.Kind.SNAPSHOT);
    }
  }

  WaitingWrites(ShardContext shard) {
    this.shard = shard;
  }

  void add(int costlySourceId, Write write) {
    queues
        .computeIfAbsent(
            QueueKey.of(costlySourceId, write),
            key -> new WriteQueue(shard, getEntryBytes(shard.node().limits, key.isLoad), null))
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

  /** Returns the size of the queue that {@code write} would join. */
  long getByteCount(int costlySourceId, Write write) {
    WriteQueue queue = queues.get(QueueKey.of(costlySourceId, write));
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

  /** Adds rows to the entry, collects the writes that end in it, and returns the bytes spent. */
  int addRows(BatchLimits limits, WriteQueue.Sink sink, List<Write> appended) {
    return addRows(false, limits, sink, appended) + addRows(true, limits, sink, appended);
  }

  /** Nobody reads a load's rows yet, so it takes as much of an entry as a backfill. */
  private static int getEntryBytes(BatchLimits limits, boolean isLoad) {
    return isLoad
        ? BackgroundTask.MAX_PAGES_PER_ENTRY * limits.backfillBytes()
        : limits.writeBytes();
  }

  private int addRows(
      boolean isLoad, BatchLimits limits, WriteQueue.Sink sink, List<Write> appended) {
    List<QueueKey> keys = queues.keySet().stream().filter(key -> key.isLoad == isLoad).toList();
    if (keys.isEmpty()) {
      return 0;
    }
    long nowNanos = shard.node().loop.getNanoTime();
    WorkBudget budget =
        new WorkBudget(
            getEntryBytes(limits, isLoad),
            nowNanos + (isLoad ? 1 : shard.node().entryScale) * WorkBudget.MAX_STEP_NANOS);
    for (QueueKey key : keys) {
      if (budget.isExhausted()) {
        break;
      }
      WriteQueue queue = Objects.requireNonNull(queues.remove(key));
      queue.failWritesBefore(
          nowNanos - TimeUnit.SECONDS.toNanos(MAX_WAIT_SECONDS), this::createTimeout);
      while (queue.isReady()
          && !budget.isExhausted()
          && (shard.node().allowsLargeEntries()
              || (key.costlySourceId == 0
                  && queue.getFirstWriteBytes() <= MAX_SMALL_WRITE_BYTES))) {
        Write write = queue.addSlice(budget, sink);
        if (write != null) {
          appended.add(write);
        }
      }
      if (!queue.isEmpty()) {
        queues.put(key, queue);
      }
    }
    return budget.getUsedBytes();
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
