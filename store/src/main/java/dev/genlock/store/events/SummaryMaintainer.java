package dev.genlock.store.events;

import dev.genlock.aggregate.SummaryWriter;
import dev.genlock.aggregate.ViewAggregator;
import dev.genlock.transform.ViewTransform;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Builds, repairs and evicts the summaries of all replicas on one shard loop, in slices between its
 * other work.
 */
public final class SummaryMaintainer {
  /** About half a millisecond of work. */
  private static final int UPDATES_PER_SLICE = 16 << 10;

  private static final int MAX_EVICTION_COUNT_PER_TICK = 4096;

  /** A read takes its time before it reads a summary, and from a slightly different lease. */
  private static final long READ_TIME_MARGIN_MICROS = 2_000_000;

  private final Executor sliceExecutor;
  private final long limitBytes;
  private final SummaryBudget budget;
  private final ArrayDeque<TableSummaries> tables = new ArrayDeque<>();
  private Map<ViewTransform, SummaryWriter> writers = new LinkedHashMap<>();
  private boolean isSliceScheduled;
  private long byteCount;

  /**
   * @param sliceExecutor runs the next slice on the loop, after a pause for other work
   * @param limitBytes the heap of all summaries beyond which unread ones are evicted
   */
  public SummaryMaintainer(Executor sliceExecutor, long limitBytes) {
    this.sliceExecutor = sliceExecutor;
    this.limitBytes = limitBytes;
    budget = new SummaryBudget(limitBytes);
  }

  /**
   * Follows the tables and views of the loop's replicas. Call it on each tick.
   *
   * @param listTables gives its argument each table that may have large keys, with the aggregate
   *     views whose backfills it has completed
   */
  public void update(
      Consumer<BiConsumer<EventTable, List<ViewTransform>>> listTables, long clusterTimeMicros) {
    Map<ViewTransform, SummaryWriter> oldWriters = writers;
    writers = new LinkedHashMap<>();
    tables.clear();
    listTables.accept(
        (table, views) -> {
          Map<ViewTransform, SummaryWriter> tableWriters = new LinkedHashMap<>();
          for (ViewTransform view : views) {
            SummaryWriter writer = writers.getOrDefault(view, oldWriters.get(view));
            writer = writer == null ? new SummaryWriter(new ViewAggregator(view)) : writer;
            writers.put(view, writer);
            tableWriters.put(view, writer);
          }
          table.summaries.update(tableWriters, clusterTimeMicros - READ_TIME_MARGIN_MICROS, budget);
          tables.add(table.summaries);
        });
    byteCount = tables.stream().mapToLong(TableSummaries::getByteCount).sum();
    // A denied summary makes room for its next attempt, even among the keys that need theirs.
    long deniedBytes = budget.reset(byteCount);
    if (byteCount > 0 && byteCount + deniedBytes > limitBytes) {
      double excessFraction = (double) (byteCount + deniedBytes - limitBytes) / (double) byteCount;
      for (TableSummaries table : tables) {
        table.evictSummaries(
            (long) Math.ceil(excessFraction * (double) table.getByteCount()),
            Math.ceilDiv(MAX_EVICTION_COUNT_PER_TICK, tables.size()),
            deniedBytes > 0);
      }
    }
    if (!isSliceScheduled) {
      runSlice();
    }
  }

  /** Returns the size of all summaries at the last {@link #update}. */
  public long getByteCount() {
    return byteCount;
  }

  /**
   * Returns whether a key that is too large to scan still waits for its summary of {@code view}.
   */
  public boolean isBuilding(ViewTransform view) {
    return tables.stream().anyMatch(table -> table.isBuilding(view));
  }

  private void runSlice() {
    int remainingCount = UPDATES_PER_SLICE;
    for (int count = tables.size(); count > 0 && remainingCount > 0; count--) {
      tables.add(tables.remove());
      remainingCount = tables.getLast().doWork(remainingCount);
    }
    isSliceScheduled = tables.stream().anyMatch(TableSummaries::hasWork);
    if (isSliceScheduled) {
      sliceExecutor.execute(this::runSlice);
    }
  }
}
