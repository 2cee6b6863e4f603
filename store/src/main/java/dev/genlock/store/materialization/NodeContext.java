package dev.genlock.store.materialization;

import dev.genlock.core.image.ErasureIndex;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.state.BatchLimits;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;

/** What the shard writers of one shard loop share. Only that loop uses it. */
final class NodeContext {
  private static final int ROWS_PER_CLOCK_READ = 16;

  private static final long MAX_UNCOMMITTED_BYTES = Runtime.getRuntime().maxMemory() / 32;

  final EventLoop loop;
  final BatchLimits limits;
  final GenerationIndex generations;
  final TransformWorkers workers;
  final MemoryGuard memory;
  final BooleanSupplier hasLease;

  /** See {@code Lease#limitRemovalTimeMicros}. */
  final LongUnaryOperator limitRemovalTime;

  final ErasureIndex erasures = new ErasureIndex();
  final EntryBuilder entry = new EntryBuilder();
  final RowExpander expander;
  final KeyColumnEraser keyColumnEraser;
  final DataVersionRouter router;
  final RowMerger merger;
  final SavedRowExpander savedRowExpander;
  final BackfillPacer backfillPacer;
  final BackfillPacer sweepPacer;

  /**
   * The largest share, for work that users wait for: a merge, or a backfill of a READY view. With
   * spare CPU time it is as unlimited as a load.
   */
  final BackfillPacer mergePacer;

  /** The costly tasks that have begun and not ended. Each holds a few MiB of rows. */
  final Set<BackgroundTask> costlyTasks = new HashSet<>();

  /** The factor by which long rounds raise the budgets of writes, sweeps and empty pages. */
  int entryScale = 1;

  /** The factor by which spare CPU time shortens rounds, and with them the steps of backfills. */
  double speedup = 1;

  /** The shard loops of the node, which divide the limits on its heap. */
  int loopCount = 1;

  /** The size of the uncommitted entries of this node's primaries. */
  long uncommittedBytes;

  private RowBlockWriter expandedRows = new RowBlockWriter();
  private RowBlockWriter scannedRows = new RowBlockWriter();

  NodeContext(
      EventLoop loop,
      BatchLimits limits,
      GenerationIndex generations,
      WorkerPool workerPool,
      MemoryGuard memory,
      BooleanSupplier hasLease,
      LongUnaryOperator limitRemovalTime) {
    this.loop = loop;
    this.limits = limits;
    this.generations = generations;
    this.memory = memory;
    this.hasLease = hasLease;
    this.limitRemovalTime = limitRemovalTime;
    workers = new TransformWorkers(workerPool);
    expander = new RowExpander(loop::getNanoTime, ROWS_PER_CLOCK_READ);
    keyColumnEraser = new KeyColumnEraser(erasures, generations, expander);
    router =
        new DataVersionRouter(
            new RowFilter(erasures, keyColumnEraser),
            new LatestRowOperator(),
            entry,
            limitRemovalTime);
    merger = new RowMerger(generations, router, entry);
    savedRowExpander = new SavedRowExpander(expander, merger, entry);
    long nowNanos = loop.getNanoTime();
    backfillPacer = new BackfillPacer(nowNanos);
    sweepPacer = new BackfillPacer(nowNanos);
    mergePacer = new BackfillPacer(nowNanos, 1 / 3.0, 1 / 2.0, 1);
  }

  /**
   * Returns false while uncommitted entries fill their share of the heap. Only small, cheap writes
   * enter an entry then, because one large row in each of many shards would exhaust it.
   */
  boolean allowsLargeEntries() {
    return uncommittedBytes * loopCount <= MAX_UNCOMMITTED_BYTES;
  }

  /** Returns an empty block for the expansion of one slice. */
  RowBlockWriter clearExpandedRows() {
    expandedRows = EntryBuilder.clearBlock(expandedRows);
    return expandedRows;
  }

  /** Returns an empty block for one page of a scan. */
  RowBlockWriter clearScannedRows() {
    scannedRows = EntryBuilder.clearBlock(scannedRows);
    return scannedRows;
  }
}
