package dev.genlock.ingest.kafka;

import dev.genlock.core.row.RowPosition;

/**
 * A record's row on its way to the store, with what {@link OrderCheck} needs of its log.
 *
 * @param epochTie see {@link PartitionCursor#computeEpochTie}
 * @param bytes {@code row} with its position
 * @param maxOrderMillis see {@link KafkaResumeState.Partition#maxTimestampMillis}, at this record
 * @param maxRecordMillis see {@link KafkaResumeState.Partition#maxRecordMillis}, at this record
 */
@SuppressWarnings("ArrayRecordComponent")
record PositionedRecord(
    int partition,
    long offset,
    int epochTie,
    long timestampMillis,
    DecodedRow row,
    byte[] bytes,
    long maxOrderMillis,
    long maxRecordMillis) {
  RowPosition readPosition() {
    return RowPosition.read(bytes, 0, bytes.length);
  }

  long getOrderMillis() {
    return Math.floorDiv(row.getOrderMicros(), 1000);
  }
}
