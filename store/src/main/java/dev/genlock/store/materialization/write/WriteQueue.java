package dev.genlock.store.materialization.write;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.materialization.generation.TransformPlan;
import dev.genlock.store.materialization.row.RowExpander;
import dev.genlock.store.materialization.row.WorkBudget;
import dev.genlock.store.materialization.row.Write;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes that enter a shard's log in order, a slice at a time. A slice is expanded on the protocol
 * loop while its entry is built or, if its expressions are costly, on a worker thread beforehand.
 */
public final class WriteQueue {
  /** A job ends after this time, so that the shards of a source take turns on its worker. */
  private static final long JOB_NANOS = 20_000_000;

  private final ShardContext shard;
  private final int maxJobBytes;
  private final @Nullable BackfillPacer pacer;
  private final ArrayDeque<Write> writes = new ArrayDeque<>();
  private final ArrayDeque<Slice> expandedSlices = new ArrayDeque<>();
  private boolean isExpanding;
  private long byteCount;

  /** Written by the worker, and read once it has finished. */
  private long jobNanos;

  /** Adds expanded rows to the entry. */
  public interface Sink {
    /**
     * @throws GenlockException to fail the write, before it adds any row
     */
    void addRows(Write write, RowBlockWriter expandedRows);
  }

  /** The rows of {@code write} up to {@code endOffset}, as a worker expanded them. */
  private static final class Slice {
    final Write write;
    final int startOffset;
    final IntObjectMap<TransformPlan> plans = new IntObjectHashMap<>();
    final RowBlockWriter rows = new RowBlockWriter();
    int endOffset = -1;
    @Nullable GenlockException failure;

    Slice(Write write) {
      this.write = write;
      startOffset = write.offset;
    }
  }

  /**
   * A worker expands up to {@code maxJobBytes} of rows while the previous entry commits.
   *
   * @param pacer is charged for the worker's time, if not null
   */
  public WriteQueue(ShardContext shard, int maxJobBytes, @Nullable BackfillPacer pacer) {
    this.pacer = pacer;
    this.maxJobBytes = maxJobBytes;
    this.shard = shard;
  }

  public boolean isEmpty() {
    return writes.isEmpty();
  }

  /** Returns whether {@link #addSlice} has something to do. */
  public boolean isReady() {
    return !writes.isEmpty() && !isExpanding;
  }

  /** Returns the size of the writes that have rows left. */
  public long getByteCount() {
    return byteCount;
  }

  /** Returns the size of the rows that a worker has expanded, and that wait for an entry. */
  long getExpandedByteCount() {
    return expandedSlices.stream().mapToLong(slice -> slice.rows.size()).sum();
  }

  public int getFirstWriteBytes() {
    return writes.getFirst().rows.length;
  }

  public void add(Write write) {
    writes.add(write);
    byteCount += write.rows.length;
  }

  /**
   * Adds the next rows of the first write to the entry, or starts a worker for them. Requires
   * {@link #isReady}.
   *
   * @return the write if the entry now holds its last row
   */
  public @Nullable Write addSlice(WorkBudget budget, Sink sink) {
    Write write = writes.getFirst();
    boolean isExpanded = !expandedSlices.isEmpty();
    try {
      if (isExpanded) {
        addExpandedSlice(expandedSlices.removeFirst(), budget, sink);
      } else {
        expandSlice(write, budget, sink);
      }
    } catch (GenlockException failure) {
      expandedSlices.clear();
      removeFirst().complete(failure);
      return null;
    }
    Write ended = write.offset == write.rows.length && !isExpanding ? removeFirst() : null;
    if (isExpanded && expandedSlices.isEmpty() && !writes.isEmpty()) {
      tryStartJob(writes.getFirst(), writes.getFirst().findCostlySourceId(), budget);
    }
    return ended;
  }

  /** Fails the first writes, if they arrived before {@code nanos} and may time out. */
  public void failWritesBefore(long nanos, Supplier<GenlockException> failure) {
    while (isReady()
        && mayTimeOut(writes.getFirst())
        && writes.getFirst().arrivalNanos - nanos < 0) {
      expandedSlices.clear();
      removeFirst().complete(failure.get());
    }
  }

  /**
   * Returns true if {@code first}, the head of the queue, may time out. A partly applied write may
   * not, unless it is a load or restore on a worker: the client retries those in smaller messages,
   * which must not wait behind {@code first}.
   */
  private boolean mayTimeOut(Write first) {
    return expandedSlices.isEmpty()
        ? first.offset == 0
        : first.offset > 0 && first.isLoadOrRestore();
  }

  public void failAll(GenlockException failure) {
    expandedSlices.clear();
    while (!writes.isEmpty()) {
      removeFirst().complete(failure);
    }
  }

  private Write removeFirst() {
    Write write = writes.removeFirst();
    byteCount -= write.rows.length;
    return write;
  }

  private void addExpandedSlice(Slice slice, WorkBudget budget, Sink sink) {
    if (slice.failure != null) {
      throw slice.failure;
    }
    for (IntObjectMap.PrimitiveEntry<TransformPlan> used : slice.plans.entries()) {
      TransformPlan current = slice.write.plans.apply(used.key());
      if (current != null && !used.value().covers(current)) {
        // A column has started since the job did.
        expandedSlices.clear();
        return;
      }
    }
    budget.spend(slice.endOffset - slice.startOffset, slice.rows.size());
    sink.addRows(slice.write, slice.rows);
    slice.write.offset = slice.endOffset;
  }

  private void expandSlice(Write write, WorkBudget budget, Sink sink) {
    int costlySourceId = write.findCostlySourceId();
    if (tryStartJob(write, costlySourceId, budget)) {
      return;
    }
    NodeContext node = shard.node();
    RowBlockWriter rows = node.clearExpandedRows();
    int endOffset =
        costlySourceId == 0
            ? node.expander.expandRows(write.rows, write.offset, write.plans, budget, rows)
            : node.savedRowExpander.expandRows(shard.state(), write, budget, rows);
    sink.addRows(write, rows);
    write.offset = endOffset;
  }

  /**
   * Returns false if the next row of the first write is cheap enough for the shard loop.
   *
   * @param sourceId the result of {@link Write#findCostlySourceId}
   */
  private boolean tryStartJob(Write first, int sourceId, WorkBudget budget) {
    if (sourceId == 0 || shard.node().savedRowExpander.canExpand(shard.state(), first)) {
      return false;
    }
    // A job's rows enter one entry, so it follows the size that congestion and long rounds give
    // that.
    int scale = pacer == null ? shard.node().entryScale : 1;
    int jobBytes = Math.min(scale * maxJobBytes, budget.getMaxInputBytes());
    List<Slice> slices = planSlices(jobBytes);
    LongSupplier clock = shard.node().loop::getNanoTime;
    isExpanding = true;
    shard
        .node()
        .workers
        .submit(
            // A source's writes do not wait for the worker of its backfills.
            first.kind == Write.Kind.BACKFILL || first.kind == Write.Kind.COPY
                ? -sourceId
                : sourceId,
            () -> {
              long startNanos = clock.getAsLong();
              expandSlices(slices, jobBytes, scale * JOB_NANOS, clock);
              jobNanos = clock.getAsLong() - startNanos;
            },
            () -> {
              if (pacer != null) {
                pacer.charge(jobNanos);
              }
              isExpanding = false;
              if (!writes.isEmpty()) {
                slices.stream().filter(slice -> slice.endOffset >= 0).forEach(expandedSlices::add);
                shard.onWork().run();
              }
            });
    return true;
  }

  /** Collects the plans of the first rows, because a worker must not read the generations. */
  private List<Slice> planSlices(int maxBytes) {
    List<Slice> slices = new ArrayList<>();
    long plannedBytes = 0;
    for (Iterator<Write> next = writes.iterator(); next.hasNext() && plannedBytes < maxBytes; ) {
      Slice slice = new Slice(next.next());
      slices.add(slice);
      RowBlockReader row = slice.write.readRemainingRows();
      while (row.getEndOffset() - slice.startOffset < maxBytes && row.next()) {
        slice.plans.computeIfAbsent(row.getTableId(), slice.write.plans::apply);
      }
      plannedBytes += row.getEndOffset() - slice.startOffset;
    }
    return slices;
  }

  /** Runs on a worker thread. Its budget ends within the rows that {@link #planSlices} covered. */
  private static void expandSlices(
      List<Slice> slices, int maxBytes, long maxNanos, LongSupplier clock) {
    RowExpander expander = new RowExpander(clock, 1);
    WorkBudget budget = new WorkBudget(maxBytes, clock.getAsLong() + maxNanos);
    for (Slice slice : slices) {
      try {
        slice.endOffset =
            expander.expandRows(
                slice.write.rows, slice.startOffset, slice.plans::get, budget, slice.rows);
      } catch (GenlockException e) {
        slice.endOffset = slice.startOffset;
        slice.failure = e;
        return;
      }
      if (budget.isExhausted()) {
        return;
      }
    }
  }
}
