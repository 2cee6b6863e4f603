package dev.genlock.store.serving;

import dev.genlock.store.table.LookupBatch;
import dev.genlock.transform.ViewProjector;

/** Applies projectors to the rows that a {@link LookupBatch} finds. One thread uses it. */
public final class RowProjection {
  /** Of a longer row, only the parts that the projector reads are copied from the table. */
  private static final int MAX_WHOLE_ROW_BYTES = 256;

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

  /**
   * As {@link ViewProjector#project}, for a lookup whose {@link LookupBatch#findRow} returned
   * {@code rowLength}.
   */
  public int projectRow(
      int lookup, int rowLength, ViewProjector projector, byte[] output, int outputOffset) {
    if (rowLength <= MAX_WHOLE_ROW_BYTES) {
      lookups.copyRange(lookup, 0, rowLength, row);
    } else {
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
