package dev.genlock.store.node;

import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.store.table.Table;
import org.jspecify.annotations.Nullable;

/**
 * The header of a key's row.
 *
 * @param orderMicros the time by which the row is ordered, or {@code Long.MIN_VALUE} without a row
 * @param eventMicros the served event time, or {@code Long.MIN_VALUE} for a tombstone or no row
 * @param changeMicros the time that baselines and declarations must reach to cover the row. For an
 *     event it is at least the created time, because late events and retractions are dated earlier.
 */
record StoredRow(long orderMicros, long eventMicros, boolean isCorrection, long changeMicros) {
  static final StoredRow ABSENT = new StoredRow(Long.MIN_VALUE, Long.MIN_VALUE, false);

  StoredRow(long orderMicros, long eventMicros, boolean isCorrection) {
    this(orderMicros, eventMicros, isCorrection, orderMicros);
  }

  boolean isLive() {
    return eventMicros != Long.MIN_VALUE;
  }

  /** Looks up rows, with one buffer for all. */
  static final class Finder {
    private byte[] row = new byte[256];

    StoredRow findRow(@Nullable Table table, byte[] key) {
      if (table == null) {
        return ABSENT;
      }
      int length = table.copyRow(KeyHash.compute(key, 0, key.length), key, 0, key.length, row, 0);
      if (length > row.length) {
        row = new byte[2 * length];
        return findRow(table, key);
      }
      if (length < 0) {
        return ABSENT;
      }
      long orderMicros = RowTrailer.getOrderMicros(row, 0, length);
      return new StoredRow(
          orderMicros,
          RowHeader.isTombstone(row, 0) ? Long.MIN_VALUE : RowHeader.getEventTimeMicros(row, 0),
          RowTrailer.isCorrection(row, 0, length),
          EventKey.isEventKey(key, 0, key.length)
              ? Math.max(orderMicros, RowHeader.getCreatedTimeMicros(row, 0))
              : orderMicros);
    }
  }
}
