package dev.genlock.store.node;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.table.Table;
import dev.genlock.transform.ViewProjector;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * Estimates the fresh rows of a table. It reads pages until it has found a sample's worth of fresh
 * rows, so stale rows do not lower its precision. It follows the keys' hashes, so the sample is
 * uniform, and tables with the same keys are sampled on the same keys.
 */
final class FreshRowScan {
  /** The cost of visiting a row, in bytes of a scan's limit, beyond its length. */
  private static final int ROW_OVERHEAD_BYTES = 128;

  private static final int MIN_PAGE_ROW_COUNT = 4;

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

  /**
   * Reads one page into the empty {@code page}, and returns whether to read another. A page holds a
   * full sample, unless that exceeds twice {@code maxScanBytes}.
   */
  boolean scanPage(RowBlockWriter page, long maxScanBytes) {
    int sampleRowCount = SamplingTasks.getSampleRowCount(table);
    long rowBytes = SamplingTasks.getMeanRowBytes(table);
    long pageRowCount =
        Math.min(
            sampleRowCount,
            2 * (maxScanBytes / (rowBytes + ROW_OVERHEAD_BYTES)) + MIN_PAGE_ROW_COUNT);
    cursor = table.scan(cursor, (int) (pageRowCount * rowBytes), 0, page);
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
   * Returns the binomial variance of the sum of both estimates, or 0 if the scan is {@code
   * complete}. It adds one fresh and one stale row to the counts, because a sample without either
   * kind does not prove that the table has none.
   */
  double computeTruncationVariance() {
    double staleFraction = (scannedRowCount - freshRowCount + 1.0) / (scannedRowCount + 2);
    return complete ? 0 : (freshRowCount + 1) * staleFraction * rowWeight * rowWeight;
  }
}
