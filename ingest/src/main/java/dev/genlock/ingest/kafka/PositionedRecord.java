package dev.genlock.ingest.kafka;

import dev.genlock.core.record.Copyable;
import dev.genlock.core.row.ContestedRows;
import dev.genlock.core.row.PartitionTags;
import dev.genlock.core.row.RowPosition;
import dev.genlock.core.row.StreamOrigin;
import java.nio.ByteBuffer;

/**
 * A record's row on its way to the store, with what {@link OrderCheck} needs of its log.
 *
 * @param epochTie see {@link PartitionCursor#computeEpochTie}
 * @param bytes {@code row} with its position
 * @param maxOrderMillis see {@link KafkaResumeState.Partition#maxTimestampMillis}, at this record
 * @param maxRecordMillis see {@link KafkaResumeState.Partition#maxRecordMillis}, at this record
 */
@Copyable
@SuppressWarnings("ArrayRecordComponent")
record PositionedRecord(
    int partition,
    long offset,
    int epochTie,
    long timestampMillis,
    DecodedRow row,
    byte[] bytes,
    long maxOrderMillis,
    long maxRecordMillis)
    implements PositionedRecordBuilder.With {
  RowPosition readPosition() {
    return RowPosition.read(bytes, 0, bytes.length);
  }

  /** Returns the record whose row a primary contests if another writer has overtaken its check. */
  PositionedRecord markChecked() {
    return withBytes(StreamOrigin.replaceTag(bytes, PartitionTags.CHECKED));
  }

  /** Undoes {@link #markChecked}. */
  PositionedRecord clearMark() {
    return withBytes(StreamOrigin.replaceTag(bytes, PartitionTags.NONE));
  }

  ByteBuffer encodeContestedId() {
    return ContestedRows.encodeId(row.key(), 0, row.key().length, bytes, 0);
  }

  long getOrderMillis() {
    return Math.floorDiv(row.getOrderMicros(), 1000);
  }
}
