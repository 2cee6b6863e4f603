package dev.genlock.history.timeline;

import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.RowPosition;
import java.util.Arrays;
import java.util.Comparator;

/**
 * A recorded row or tombstone, or the removal of one.
 *
 * @param timeMicros when it was committed, or {@code Long.MIN_VALUE} if a scan found it
 * @param key its row key, which for an event includes the event's time and id
 */
public record RowVersion(long timeMicros, byte[] key, byte[] row) {
  /** The order of events by time and id, and of their versions by commit. */
  static final Comparator<RowVersion> EVENT_ORDER =
      Comparator.<RowVersion>comparingLong(
              version -> EventKey.getTimeMicros(version.key, 0, version.key.length))
          .thenComparing(
              (a, b) ->
                  Arrays.compareUnsigned(
                      a.key,
                      a.getIdOffset(),
                      a.key.length - Long.BYTES,
                      b.key,
                      b.getIdOffset(),
                      b.key.length - Long.BYTES))
          .thenComparingLong(RowVersion::timeMicros);

  private int getIdOffset() {
    return EventKey.getIdOffset(key, 0, key.length);
  }

  boolean isRemoval() {
    return row.length == 0;
  }

  boolean precedes(RowVersion other) {
    return RowPosition.compare(row, 0, row.length, other.row, 0, other.row.length) < 0;
  }
}
