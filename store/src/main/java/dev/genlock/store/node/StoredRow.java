package dev.genlock.store.node;

import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.PartitionTags;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.core.row.StreamOrigin;
import dev.genlock.store.table.Table;
import org.jspecify.annotations.Nullable;

/**
 * The header of a key's row.
 *
 * @param orderMicros the time by which the row is ordered, or {@code Long.MIN_VALUE} without a row
 * @param eventMicros the served event time, or {@code Long.MIN_VALUE} for a tombstone or no row
 * @param version null unless its key is an {@link EventKey}
 */
record StoredRow(
    long orderMicros, long eventMicros, boolean isCorrection, @Nullable EventVersion version) {
  static final StoredRow ABSENT = new StoredRow(Long.MIN_VALUE, Long.MIN_VALUE, false);

  /**
   * What the row of an event tells of when it was written.
   *
   * @param createdMicros its created time or record timestamp, or 0 if it has neither
   * @param recordOffset that of a record that offsets order, in {@code partitionTag}, or else -1
   */
  record EventVersion(long createdMicros, int partitionTag, long recordOffset) {
    static EventVersion read(byte[] row, int length) {
      if (!StreamOrigin.isPresent(row, 0)) {
        return new EventVersion(RowHeader.getCreatedTimeMicros(row, 0), PartitionTags.NONE, -1);
      }
      long tieValue = StreamOrigin.getTieValue(row, 0, length);
      return StreamOrigin.isTime(tieValue)
          ? new EventVersion(tieValue, PartitionTags.NONE, -1)
          : new EventVersion(
              0, StreamOrigin.getPartitionTag(row, 0), StreamOrigin.getRecordOffset(row, 0));
    }

    boolean isOrderedByOffset() {
      return recordOffset >= 0;
    }

    /** Returns true only if the two versions show that this one was written later. */
    boolean isAfter(EventVersion other) {
      return other.isOrderedByOffset()
          ? partitionTag == other.partitionTag && recordOffset > other.recordOffset
          : other.createdMicros != 0 && createdMicros > other.createdMicros;
    }
  }

  StoredRow(long orderMicros, long eventMicros, boolean isCorrection) {
    this(orderMicros, eventMicros, isCorrection, null);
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
          EventKey.isEventKey(key, 0, key.length) ? EventVersion.read(row, length) : null);
    }
  }
}
