package dev.genlock.ingest.kafka;

import dev.genlock.core.row.RowHeader;
import org.jspecify.annotations.Nullable;

/**
 * What one record states. It has no position in the order of rows yet.
 *
 * @param key the encoded entity key
 * @param bytes the encoded source row or tombstone; its created time is the record's {@code
 *     _created_time}, or 0 without one
 * @param hasCreatedTime whether the record has a {@code _created_time}
 * @param isDatedByTimestamp whether the record has no event time of its own, so that its Kafka
 *     timestamp stands in for it
 * @param orderMicros the time by which the row is ordered instead of its event time, or null
 * @param change null unless the record's value is a change event
 * @param refutesEarlierDeletes see {@link dev.genlock.ingest.format.RecordKeyParser#observeRow}
 */
@SuppressWarnings("ArrayRecordComponent")
record DecodedRow(
    byte[] key,
    byte[] bytes,
    boolean hasCreatedTime,
    boolean isDatedByTimestamp,
    @Nullable Long orderMicros,
    @Nullable ChangeStep change,
    boolean refutesEarlierDeletes) {
  long getEventMicros() {
    return RowHeader.getEventTimeMicros(bytes, 0);
  }

  /** Returns whether it is a record without a value or a change event, which log order decides. */
  boolean isOrderedByTimestamp() {
    return isDatedByTimestamp || orderMicros != null;
  }

  long getOrderMicros() {
    return orderMicros == null ? getEventMicros() : orderMicros;
  }

  long getCreatedMicros() {
    return RowHeader.getCreatedTimeMicros(bytes, 0);
  }

  boolean isDelete() {
    return RowHeader.isTombstone(bytes, 0);
  }
}
