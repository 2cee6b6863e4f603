package dev.genlock.store.materialization.write;

import dev.genlock.core.image.ErasureIndex;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.materialization.generation.GenerationIndex;
import dev.genlock.store.materialization.row.DataVersionRouter;
import dev.genlock.store.materialization.row.EntryBuilder;
import dev.genlock.store.materialization.row.KeyColumnEraser;
import dev.genlock.store.materialization.row.LatestRowOperator;
import dev.genlock.store.materialization.row.RowExpander;
import dev.genlock.store.materialization.row.RowFilter;
import dev.genlock.store.materialization.row.RowMerger;
import dev.genlock.store.materialization.row.SavedRowExpander;
import dev.genlock.store.state.BatchLimits;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;

/** What the shard writers of one shard loop share. Only that loop uses it. */
public final class NodeContext {
  private static final int ROWS_PER_CLOCK_READ = 16;

  private static final long MAX_UNCOMMITTED_BYTES = Runtime.getRuntime().maxMemory() / 32;

  public final EventLoop loop;
  public final BatchLimits limits;
  public final GenerationIndex generations;
  final TransformWorkers workers;
  public final MemoryGuard memory;
  public final BooleanSupplier hasLease;

  /** See {@code Lease#limitRemovalTimeMicros}. */
  public final LongUnaryOperator limitRemovalTime;

  public final ErasureIndex erasures = new ErasureIndex();
  public final EntryBuilder entry = new EntryBuilder();
  public final RowExpander expander;
  public final KeyColumnEraser keyColumnEraser;
  public final DataVersionRouter router;
  public final RowMerger merger;
  final SavedRowExpander savedRowExpander;
  public final BackfillPacer backfillPacer;
  public final BackfillPacer sweepPacer;

  /**
   * The largest share, for work that users wait for: a merge, or a backfill of a READY view. With
   * spare CPU time it is as unlimited as a load.
   */
  public final BackfillPacer mergePacer;

  /** The costly tasks that have begun and not ended. Each holds a few MiB of rows. */
  public final Set<BackgroundTask> costlyTasks = new HashSet<>();

  /** The tasks that have read rows which they still have to add. */
  public final Set<BackgroundTask> tasksWithRows = new HashSet<>();

  /** The factor by which long rounds raise the budgets of writes, sweeps and empty pages. */
  public int entryScale = 1;

  /** The factor by which spare CPU time shortens rounds, and with them the steps of backfills. */
  public double speedup = 1;

  /** The shard loops of the node, which divide the limits on its heap. */
  public int loopCount = 1;

  /** The size of the uncommitted entries of this node's primaries. */
  public long uncommittedBytes;

  private RowBlockWriter expandedRows = new RowBlockWriter();
  private RowBlockWriter scannedRows = new RowBlockWriter();

  public NodeContext(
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
  public boolean allowsLargeEntries() {
    return uncommittedBytes * loopCount <= MAX_UNCOMMITTED_BYTES;
  }

  /** Returns an empty block for the expansion of one slice. */
  public RowBlockWriter clearExpandedRows() {
    expandedRows = EntryBuilder.clearBlock(expandedRows);
    return expandedRows;
  }

  /** Returns an empty block for one page of a scan. */
  public RowBlockWriter clearScannedRows() {
    scannedRows = EntryBuilder.clearBlock(scannedRows);
    return scannedRows;
  }
}
