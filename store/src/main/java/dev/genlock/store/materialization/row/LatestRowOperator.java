package dev.genlock.store.materialization.row;

import dev.genlock.core.row.RowPosition;

/** Keeps the row with the greater {@link RowPosition}. */
public final class LatestRowOperator implements MergeOperator {
  @Override
  public Outcome merge(RowSlice row, RowSlice storedRow) {
    int order = row.compareRow(storedRow);
    return order > 0 ? Outcome.REPLACES : order == 0 ? Outcome.EQUALS : Outcome.LOSES;
  }
}
