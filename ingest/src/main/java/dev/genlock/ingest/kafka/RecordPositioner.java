package dev.genlock.ingest.kafka;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.TieOrder;
import dev.genlock.core.row.PartitionTags;
import dev.genlock.core.row.RowPosition;
import dev.genlock.core.row.StreamOrigin;
import dev.genlock.core.row.Timestamps;
import dev.genlock.ingest.format.AmbiguousRecordException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Gives each row its {@link RowPosition} and its {@linkplain PartitionTags partition tag}. They are
 * functions of the record, the tie order and the partition's truncation alone, so every node and
 * every replay writes the same bytes.
 */
final class RecordPositioner {
  private final IngestSettings settings;
  private final TieOrder tieOrder;
  private final boolean needsFixedPartitions;
  private final boolean hasEvents;
  private final boolean hasSeveralGroupings;

  RecordPositioner(
      IngestSettings settings, SourceDefinition source, TieOrder tieOrder, int partitionCount) {
    hasEvents = source.isEventSource();
    hasSeveralGroupings = source.countGroupings() > 1;
    this.settings = settings;
    this.tieOrder = tieOrder;
    needsFixedPartitions = tieOrder == TieOrder.OFFSET && partitionCount > 1;
  }

  /** Returns whether the offsets of several partitions are the tie order. */
  boolean needsFixedPartitions() {
    return needsFixedPartitions;
  }

  /**
   * Returns the bytes to write for {@code row}. A {@code _delete} at a whole millisecond states the
   * end of that millisecond as its order time. That leaves its position as it is, and tells it from
   * a record without a value.
   *
   * @param epochTie see {@link PartitionCursor#computeEpochTie}
   * @throws AmbiguousRecordException if the tie order does not fit {@code record}
   */
  byte[] positionRow(ConsumerRecord<byte[], byte[]> record, DecodedRow row, int epochTie) {
    int partitionTag = selectPartitionTag(record);
    boolean resemblesRecordWithoutValue =
        row.isDelete()
            && !row.isOrderedByTimestamp()
            && !hasEvents
            && row.getEventMicros() % 1000 == 0;
    byte[] bytes =
        StreamOrigin.markRow(
            row.bytes(),
            row.bytes().length,
            resemblesRecordWithoutValue
                ? Timestamps.roundUpToEndOfMillisecond(row.getEventMicros())
                : row.getOrderMicros(),
            computeTieValue(record, row, partitionTag, epochTie),
            record.offset(),
            partitionTag);
    if (row.change() != null && row.change().isDatedBySnapshot()) {
      StreamOrigin.markSnapshotTime(bytes);
    }
    return bytes;
  }

  private int selectPartitionTag(ConsumerRecord<byte[], byte[]> record) {
    if (hasSeveralGroupings && tieOrder != TieOrder.OFFSET) {
      return PartitionTags.encodeUnorderedPartition(record.topic(), record.partition());
    } else if (!needsFixedPartitions) {
      return PartitionTags.NONE;
    } else if (record.key() != null) {
      return PartitionTags.encodePartition(record.partition());
    }
    return hasSeveralGroupings
        ? PartitionTags.encodeKeylessPartition(record.topic(), record.partition())
        : PartitionTags.KEYLESS;
  }

  private long computeTieValue(
      ConsumerRecord<byte[], byte[]> record, DecodedRow row, int partitionTag, int epochTie) {
    if (tieOrder == TieOrder.CREATED_TIME) {
      if (!row.hasCreatedTime()) {
        throw new AmbiguousRecordException(
            "the source has \"tie_order: created_time\", but the record has no _created_time. Make"
                + " the producer send it, and delete with _delete. Or declare \"tie_order: timestamp\","
                + " with a new revision if the source has saved records, apply it and pass"
                + " --ignore-created-time.");
      }
      return row.getCreatedMicros();
    } else if (row.hasCreatedTime() && !settings.overrides().ignoresCreatedTime()) {
      throw new AmbiguousRecordException(
          ("the record has a _created_time. Add the line \"tie_order: created_time\" to source %s%s and"
                  + " apply it if every record has one and deletes use _delete. Otherwise pass"
                  + " --ignore-created-time.")
              .formatted(
                  settings.source().name(),
                  tieOrder == TieOrder.OFFSET
                      ? ""
                      : ", with a new revision if it has saved records,"));
    }
    // Producers spread records without a key over the partitions, whose offsets are unrelated.
    if (tieOrder == TieOrder.OFFSET
        && PartitionTags.getOrderTag(partitionTag) != PartitionTags.KEYLESS) {
      return epochTie;
    }
    // A later grouping identifies an event without its first key, so a retraction under one first
    // key and the event under another are versions of one row, from unrelated partitions.
    if (hasSeveralGroupings
        && row.isDelete()
        && !settings.overrides().acceptsRetractionsByTimestamp()) {
      throw new AmbiguousRecordException(
          ("the record is a retraction that its record timestamp orders, so it could also remove the"
                  + " event that replaces it from the other groupings of source %s. Pass"
                  + " --accept-retractions-by-timestamp if an event's record timestamps increase"
                  + " strictly from one partition to another. If two were equal, also send the event's"
                  + " last record again with a later timestamp.")
              .formatted(settings.source().name()));
    }
    return TimeUnit.MILLISECONDS.toMicros(Math.max(0, record.timestamp()));
  }
}
