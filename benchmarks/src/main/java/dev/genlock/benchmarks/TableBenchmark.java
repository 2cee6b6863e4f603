package dev.genlock.benchmarks;

import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.table.RowPrefetcher;
import dev.genlock.store.table.RowTable;
import dev.genlock.store.table.TableMemory;
import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import org.HdrHistogram.Histogram;

/**
 * Measures one thread on one {@link RowTable} with uniformly random keys, which is the worst case
 * for the CPU cache. The argument is the row count.
 */
public final class TableBenchmark {
  private enum Prefetch {
    NONE,
    BATCH
  }

  private static final int ROW_LENGTH = 76;
  private static final int BATCH_SIZE = 32;

  private final TableMemory memory = new TableMemory();
  private final SplittableRandom random = new SplittableRandom(1);
  private final RowTable table = memory.createTable(random.nextLong());
  private final RowPrefetcher prefetcher = new RowPrefetcher();
  private final long[] ids = new long[BATCH_SIZE];
  private final byte[] key = new byte[Long.BYTES];
  private final byte[] row = new byte[ROW_LENGTH];
  private final int rowCount;
  private long nextId;

  private TableBenchmark(int rowCount) {
    this.rowCount = rowCount / BATCH_SIZE * BATCH_SIZE;
  }

  public static void main(String[] arguments) {
    new TableBenchmark(Integer.parseInt(arguments[0])).runSteps();
  }

  private void runSteps() {
    measureBatches("insert", rowCount / BATCH_SIZE, Prefetch.BATCH, this::writeRow);
    for (int call = 0; call < 1000; call++) {
      memory.reclaim();
    }
    System.out.printf(
        "overhead %.1f bytes/row%n",
        (memory.getUsedBytes() - table.getByteCount()) / (double) rowCount);
    for (int round = 0; round < 3; round++) {
      measureBatches("read", 50_000, Prefetch.NONE, this::readRow);
      measureBatches("read", 50_000, Prefetch.BATCH, this::readRow);
      measureBatches("overwrite", 50_000, Prefetch.BATCH, this::writeRow);
    }
    RowBlockWriter block = new RowBlockWriter();
    long startNanos = getCpuNanos();
    for (long cursor = 0; cursor != RowTable.SCAN_END; block.clear()) {
      cursor = table.scan(cursor, 256 << 10, 1, block);
    }
    System.out.printf("scan %d CPU ns/row%n", (getCpuNanos() - startNanos) / rowCount);
    table.drop();
    Histogram durations = new Histogram(2);
    while (memory.getUsedBytes() > 0) {
      startNanos = System.nanoTime();
      memory.reclaim();
      durations.recordValue(System.nanoTime() - startNanos);
    }
    System.out.printf(
        "drop: %d reclaim calls, %s%n", durations.getTotalCount(), formatDurations(durations));
  }

  private void measureBatches(
      String name, int batchCount, Prefetch prefetch, LongConsumer operation) {
    Histogram durations = new Histogram(2);
    long startCpuNanos = getCpuNanos();
    for (int batch = 0; batch < batchCount; batch++) {
      long startNanos = System.nanoTime();
      runBatch(prefetch, operation);
      durations.recordValue(System.nanoTime() - startNanos);
    }
    System.out.printf(
        "%-15s %4d CPU ns/row; batches of %d: %s%n",
        name + " " + prefetch,
        (getCpuNanos() - startCpuNanos) / batchCount / BATCH_SIZE,
        BATCH_SIZE,
        formatDurations(durations));
  }

  private void runBatch(Prefetch prefetch, LongConsumer operation) {
    for (int index = 0; index < BATCH_SIZE; index++) {
      ids[index] = nextId < rowCount ? nextId++ : random.nextInt(rowCount);
    }
    if (prefetch == Prefetch.BATCH) {
      for (long id : ids) {
        prefetcher.addKey(table, KeyHash.computeInt64(id));
      }
      prefetcher.flush();
    }
    for (long id : ids) {
      LittleEndian.putLong(key, 0, id);
      operation.accept(id);
    }
  }

  private void writeRow(long id) {
    LittleEndian.putLong(row, ROW_LENGTH - Long.BYTES, id);
    table.put(KeyHash.computeInt64(id), key, 0, key.length, row, 0, ROW_LENGTH);
  }

  private void readRow(long id) {
    if (table.copyRow(KeyHash.computeInt64(id), key, 0, key.length, row, 0) != ROW_LENGTH
        || LittleEndian.getLong(row, ROW_LENGTH - Long.BYTES) != id) {
      throw new IllegalStateException("key " + id + " has a wrong row");
    }
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  static String formatDurations(Histogram nanos) {
    return "p50 %.3f, p99 %.3f, p99.99 %.3f, max %.3f ms"
        .formatted(
            nanos.getValueAtPercentile(50) / 1e6,
            nanos.getValueAtPercentile(99) / 1e6,
            nanos.getValueAtPercentile(99.99) / 1e6,
            nanos.getMaxValue() / 1e6);
  }
}
