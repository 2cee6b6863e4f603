package dev.genlock.store.serving;

import dev.genlock.store.table.LookupBatch;
import dev.genlock.transform.ViewProjector;

/** Applies projectors to the rows that a {@link LookupBatch} finds. One thread uses it. */
public final class RowProjection {
  private static final int INITIAL_ROW_BYTES = 4 << 10;
  private static final int MAX_RETAINED_ROW_BYTES = 2 << 20;

  private final LookupBatch lookups;
  private final long[] scratch = ViewProjector.createScratch();
  private final ViewProjector.RangeLoader loader = this::loadRange;
  private byte[] row = new byte[INITIAL_ROW_BYTES];
  private int currentLookup;

  public RowProjection(LookupBatch lookups) {
    this.lookups = lookups;
  }

  /** As {@link LookupBatch#findRow}. It must precede {@link #projectRow} directly. */
  public int loadRow(int lookup, byte[] key, int keyOffset, int keyLength) {
    return lookups.findAndCopyRow(lookup, key, keyOffset, keyLength, row);
  }

  /**
   * As {@link ViewProjector#project}, for a lookup whose {@link #loadRow} returned {@code
   * rowLength}. Of a long row, only the parts that the projector reads are copied from the table.
   */
  public int projectRow(
      int lookup, int rowLength, ViewProjector projector, byte[] output, int outputOffset) {
    if (rowLength > LookupBatch.MAX_SHORT_ROW_BYTES) {
      if (rowLength + ViewProjector.PADDING > row.length) {
        row = new byte[rowLength + rowLength / 2];
      }
      currentLookup = lookup;
      projector.loadInputs(loader, row, rowLength);
    }
    return projector.project(row, 0, rowLength, output, outputOffset, scratch);
  }

  /** Frees the buffer of an unusually long row. */
  void trimBuffer() {
    if (row.length > MAX_RETAINED_ROW_BYTES) {
      row = new byte[INITIAL_ROW_BYTES];
    }
  }

  private void loadRange(int start, int end) {
    lookups.copyRange(currentLookup, start, end, row);
  }
}
