package dev.genlock.store.materialization.row;

import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.ErasureIndex;
import dev.genlock.core.row.DerivedColumns;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.store.materialization.generation.IndexedSource;
import org.jspecify.annotations.Nullable;

/** Applies erasures and retention floors to the incoming and stored rows of one key at a time. */
public final class RowFilter {
  private final ErasureIndex erasures;
  private final KeyColumnEraser keyColumnEraser;
  private @Nullable Erasure erasure;

  public RowFilter(ErasureIndex erasures, KeyColumnEraser keyColumnEraser) {
    this.keyColumnEraser = keyColumnEraser;
    this.erasures = erasures;
  }

  /** Selects the key at the position of {@code key} for the other methods. */
  void selectKey(IndexedSource source, RowBlockReader key) {
    erasure = source.findErasure(erasures, key);
  }

  /** Makes {@code row} refer to the row at {@code key}, without erased ids of other groupings. */
  void selectRow(IndexedSource source, RowBlockReader key, RowSlice row) {
    row.setRow(key);
    boolean hasColumns = DerivedColumns.isPresent(row.bytes, row.offset);
    byte[] erased = keyColumnEraser.eraseKeyColumns(source, key, hasColumns);
    if (erased != null) {
      row.setRow(erased);
    }
  }

  /** Returns whether {@code row} is neither erased nor expired at {@code floorMicros}. */
  boolean isRetained(RowSlice row, long floorMicros) {
    return row.getExpiryMicros() >= floorMicros && !isErased(row);
  }

  boolean isErased(RowSlice row) {
    return erasure != null && ErasureIndex.isErased(erasure, row.bytes, row.offset, row.length);
  }

  /** Makes {@code row} refer to its placeholder, if an erasure leaves one. */
  void replaceErasedRow(RowSlice row) {
    byte[] placeholder = ErasureIndex.findPlaceholder(erasure, row.bytes, row.offset, row.length);
    if (placeholder != null) {
      row.setRow(placeholder);
    }
  }

  /**
   * Gives a new {@code row} a trailer if an erasure of release 0.2.0 would otherwise take it for a
   * row that was written earlier with a future date.
   */
  void markNewRow(RowSlice row) {
    if (erasure != null
        && !erasure.coversStoredRows()
        && ErasureIndex.mayPrecede(row.getEventTimeMicros(), erasure.timeMicros())) {
      row.setOrderMicros(row.getOrderMicros());
    }
  }
}
