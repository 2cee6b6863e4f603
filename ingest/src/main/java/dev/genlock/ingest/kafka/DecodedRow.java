package dev.genlock.ingest.kafka;

import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.OffsetOrder;
import dev.genlock.core.row.RowHeader;
import java.nio.ByteBuffer;

/**
 * The encoded key and source row of one record.
 *
 * @param offsetMicros the time that {@link PartitionCursor} gives to the record's offset
 */
@SuppressWarnings("ArrayRecordComponent")
record DecodedRow(Kind kind, ByteBuffer key, byte[] bytes, long offsetMicros) {
  enum Kind {
    /** A record without a value. A row with {@code _delete} is ordered like any other row. */
    DELETE,
    ROW,
    ROW_WITH_CREATED_TIME
  }

  long getEventMicros() {
    return RowHeader.getEventTimeMicros(bytes, 0);
  }

  long getCreatedMicros() {
    return RowHeader.getCreatedTimeMicros(bytes, 0);
  }

  /** Returns a copy with an {@link OffsetOrder}. */
  DecodedRow markOffsetOrder(long statedMicros) {
    return new DecodedRow(
        kind, key, OffsetOrder.markRow(bytes, bytes.length, statedMicros), offsetMicros);
  }

  void setTimes(long eventMicros, long createdMicros) {
    LittleEndian.putLong(bytes, RowHeader.EVENT_TIME_OFFSET, eventMicros);
    LittleEndian.putLong(bytes, RowHeader.CREATED_TIME_OFFSET, createdMicros);
  }
}
