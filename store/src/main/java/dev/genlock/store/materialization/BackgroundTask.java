package dev.genlock.store.materialization;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.RowBlockWriter;
import org.jspecify.annotations.Nullable;

/**
 * Work that scans rows of a shard and passes some of them through a {@link WriteQueue}. A new
 * primary repeats it from the start. An error stops the task and nothing else.
 */
abstract class BackgroundTask {
  final ShardContext shard;
  private final WriteQueue queue;
  private @Nullable GenlockException failure;
  private boolean lacksMemory;

  BackgroundTask(ShardContext shard) {
    this.shard = shard;
    queue = new WriteQueue(shard);
  }

  /** Returns whether no page is left to read. */
  abstract boolean hasReadAllPages();

  /**
   * Reads the next page, and returns the write of the rows that it selects, if any.
   *
   * @param callback to be given to the write
   */
  abstract @Nullable Write readPage(int pageBytes, long nowMicros, Write.Callback callback);

  /** Adds expanded rows of one of its writes to the entry. */
  abstract void addRows(Write write, RowBlockWriter expandedRows, long nowMicros);

  /** Returns whether all its rows are in entries. */
  final boolean isFinished() {
    return failure == null && hasReadAllPages() && queue.isEmpty();
  }

  /** Returns whether {@link #runStep} can make progress now. */
  final boolean isReady() {
    if (failure != null) {
      return false;
    }
    if (queue.isEmpty()) {
      return !hasReadAllPages();
    }
    lacksMemory = !shard.node().memory.allowsBackgroundWork();
    return queue.isReady() && !lacksMemory;
  }

  /** Returns why the task cannot continue, if it cannot. */
  final @Nullable GenlockException findFailure() {
    return failure == null && lacksMemory ? shard.node().memory.createBackgroundFailure() : failure;
  }

  /** Handles at most one page. Requires {@link #isReady}. */
  final void runStep(int pageBytes, WorkBudget budget, long nowMicros) {
    if (queue.isEmpty()) {
      Write write = readPage(pageBytes, nowMicros, (_, error) -> failure = error);
      if (write == null) {
        budget.spend(pageBytes, 0);
        return;
      }
      queue.add(write);
    }
    if (isReady()) {
      queue.addSlice(budget, (write, expandedRows) -> addRows(write, expandedRows, nowMicros));
    }
  }
}
