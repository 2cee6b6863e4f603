package dev.genlock.store.node;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.table.Table;
import dev.genlock.transform.ViewProjector;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * Estimates the fresh rows of a table. It reads pages until it has found a page's worth of fresh
 * rows, so stale rows do not lower its precision. It follows the keys' hashes, so the sample is
 * uniform, and tables with the same keys are sampled on the same keys.
 */
final class FreshRowScan {
  /** The cost of visiting a row, in bytes of a scan's limit, beyond its length. */
  private static final int ROW_OVERHEAD_BYTES = 128;

  private final Table table;
  private final Predicate<RowBlockReader> isFresh;
  private final Predicate<RowBlockReader> isFailed;
  private long cursor;
  private long scannedRowCount;
  private int freshRowCount;
  private int failedRowCount;
  private double rowWeight;
  private boolean complete;

  FreshRowScan(Table table, Predicate<RowBlockReader> isFresh, Predicate<RowBlockReader> isFailed) {
    this.table = table;
    this.isFresh = isFresh;
    this.isFailed = isFailed;
  }

  /** Reads one page into the empty {@code page}, and returns whether to read another. */
  boolean scanPage(RowBlockWriter page, long maxScanBytes) {
    int sampleRowCount = SamplingTasks.getSampleRowCount(table);
    long rowBytes = SamplingTasks.getMeanRowBytes(table);
    cursor = table.scan(cursor, (int) (sampleRowCount * rowBytes), 0, page);
    byte[] block = Arrays.copyOf(page.getBuffer(), page.size() + ViewProjector.PADDING);
    for (RowBlockReader row = new RowBlockReader(block, 0, page.size()); row.next(); ) {
      scannedRowCount++;
      if (isFresh.test(row)) {
        freshRowCount++;
        failedRowCount += isFailed.test(row) ? 1 : 0;
      }
    }
    boolean exhausted = cursor == Table.SCAN_END || scannedRowCount >= table.getRowCount();
    rowWeight = exhausted ? 1 : (double) table.getRowCount() / scannedRowCount;
    complete = exhausted || freshRowCount >= sampleRowCount;
    return !complete && scannedRowCount * (rowBytes + ROW_OVERHEAD_BYTES) < maxScanBytes;
  }

  /** Estimates the fresh rows in which no feature fails. */
  long estimateValidRowCount() {
    return Math.round((freshRowCount - failedRowCount) * rowWeight);
  }

  /** Estimates the fresh rows in which a feature fails. */
  long estimateFailedRowCount() {
    return Math.round(failedRowCount * rowWeight);
  }

  /**
   * Returns the Poisson variance of the sum of both estimates if the scan ended early, else 0. It
   * counts one more row, because a sample without a fresh row does not prove that there is none.
   */
  double computeTruncationVariance() {
    return complete ? 0 : (freshRowCount + 1) * rowWeight * rowWeight;
  }
}
