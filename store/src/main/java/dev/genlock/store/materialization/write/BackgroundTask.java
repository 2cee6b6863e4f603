package dev.genlock.store.materialization.write;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.materialization.row.WorkBudget;
import dev.genlock.store.materialization.row.Write;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Work that scans rows of a shard and passes some of them through a {@link WriteQueue}. A new
 * primary repeats it from the start. An error stops the task and nothing else.
 */
public abstract class BackgroundTask {
  public static final int MAX_PAGES_PER_ENTRY = 8;

  private static final int MAX_COSTLY_TASK_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() / (32 << 20), 2, 16);

  /** No task of a node reads a page while all of them together hold more. */
  private static final long MAX_HELD_BYTES = Runtime.getRuntime().maxMemory() / 24;

  public final ShardContext shard;

  /** True if the last {@link #readPage} got no rows because they are not read from the disk yet. */
  public boolean awaitsDisk;

  private final int maxEntryBytes;
  private final WriteQueue queue;
  private @Nullable GenlockException failure;
  private boolean isOutOfMemory;

  /** {@code workerPacer} is charged for the time of its worker, if not null. */
  public BackgroundTask(ShardContext shard, @Nullable BackfillPacer workerPacer) {
    this.shard = shard;
    maxEntryBytes = MAX_PAGES_PER_ENTRY * shard.node().limits.backfillBytes();
    queue = new WriteQueue(shard, maxEntryBytes, workerPacer);
  }

  /** Returns whether its rows are expanded on a worker. */
  public abstract boolean isCostly();

  /** Returns whether no page is left to read. */
  public abstract boolean hasReadAllPages();

  /**
   * Reads the next page, and returns the write of the rows that it selects, if any.
   *
   * @param callback to be given to the write
   */
  public abstract @Nullable Write readPage(int pageBytes, long nowMicros, Write.Callback callback);

  /** Adds expanded rows of one of its writes to the entry. */
  public abstract void addRows(Write write, RowBlockWriter expandedRows, long nowMicros);

  /** Returns whether the next page is in a damaged archive. */
  public boolean awaitsRepair() {
    return false;
  }

  /** Returns whether all its rows are in entries. */
  public final boolean isFinished() {
    return failure == null && hasReadAllPages() && queue.isEmpty();
  }

  /** Returns whether {@link #runStep} can make progress now. */
  public final boolean isReady() {
    return failure == null
        && (canAddRows() || canReadPage())
        && !shard.node().memory.awaitsCheckpoints();
  }

  /** Returns whether it has read rows that it still has to add. */
  public final boolean holdsRows() {
    return failure == null && !queue.isEmpty();
  }

  /** Lets other tasks begin and read pages. */
  public final void close() {
    shard.node().costlyTasks.remove(this);
    shard.node().tasksWithRows.remove(this);
  }

  /** Returns why the task cannot continue, if it cannot. */
  public final @Nullable GenlockException findFailure() {
    return failure == null && isOutOfMemory
        ? shard.node().memory.createBackgroundFailure()
        : failure;
  }

  /** Handles at most one page. Requires {@link #isReady}. */
  public final void runStep(int pageBytes, WorkBudget budget, long nowMicros) {
    if (!canAddRows()) {
      if (isCostly()) {
        shard.node().costlyTasks.add(this);
      }
      Write write = readPage(pageBytes, nowMicros, (_, error) -> failure = error);
      if (write == null && awaitsDisk) {
        budget.endStep();
      } else if (write == null) {
        // The page adds no row to the entry, so a longer round may scan more such pages.
        budget.spend(Math.ceilDiv(pageBytes, shard.node().entryScale), 0);
      } else {
        queue.add(write);
        shard.node().tasksWithRows.add(this);
      }
    }
    if (canAddRows()) {
      queue.addSlice(budget, (write, expandedRows) -> addRows(write, expandedRows, nowMicros));
    }
    if (failure != null || isFinished()) {
      close();
    } else if (queue.isEmpty()) {
      shard.node().tasksWithRows.remove(this);
    }
  }

  private boolean canAddRows() {
    isOutOfMemory = !queue.isEmpty() && !shard.node().memory.allowsBackgroundWork();
    return queue.isReady() && !isOutOfMemory;
  }

  /** While a worker expands one entry's pages, the task reads those of the next. */
  private boolean canReadPage() {
    Set<BackgroundTask> costlyTasks = shard.node().costlyTasks;
    return !hasReadAllPages()
        && !awaitsRepair()
        && !isOutOfMemory
        && queue.getByteCount() < 2L * maxEntryBytes
        && sumHeldBytes() * shard.node().loopCount < MAX_HELD_BYTES
        && (costlyTasks.size() * shard.node().loopCount < MAX_COSTLY_TASK_COUNT
            || costlyTasks.contains(this)
            || !isCostly());
  }

  private long sumHeldBytes() {
    long byteCount = 0;
    for (BackgroundTask task : shard.node().tasksWithRows) {
      byteCount += task.queue.getByteCount() + task.queue.getExpandedByteCount();
    }
    return byteCount;
  }
}
