package dev.genlock.ingest.kafka;

import dev.genlock.core.definition.TieOrder;
import dev.genlock.core.row.PartitionTags;
import dev.genlock.core.row.RowPosition;
import dev.genlock.core.row.StreamOrigin;
import dev.genlock.ingest.kafka.RecordSource.Topic;
import java.util.List;
import java.util.Set;

/**
 * Compares records with the rows that were saved under another order: under {@code offset} before
 * the tie order changed, or by a release before 0.4.0. Such a row has no time as its tie value, so
 * every record of its millisecond would replace it. A record that it superseded must therefore not
 * be written.
 */
final class EarlierOrders {
  private final TieOrder tieOrder;
  private final Topic topic;
  private final List<PartitionCursor> cursors;
  private final boolean[] wasOffsetOrdered;
  private final long[] legacyOffsets;

  /** Whether only a topic of another name was read under offsets. A recreated one is later. */
  private final boolean isSecondTopic;

  /** No row of an earlier release was created later, or the minimum if none needs a comparison. */
  private final long maxLegacyMicros;

  /** {@code topic} is the state at the start of the pass, after which {@code tieOrder} applies. */
  EarlierOrders(
      IngestContext context,
      TieOrder tieOrder,
      Topic topic,
      List<PartitionCursor> cursors,
      long firstStartMicros) {
    this.tieOrder = tieOrder;
    this.topic = topic;
    this.cursors = cursors;
    RowSink sink = context.sink();
    Set<String> offsetOrdered = sink.getOffsetOrderedPartitions();
    // A row does not name its topic.
    boolean isOwnTopic = offsetOrdered.stream().noneMatch(topic::isOtherTopicsPartition);
    isSecondTopic =
        tieOrder == TieOrder.TIMESTAMP
            && !isOwnTopic
            && offsetOrdered.stream()
                .noneMatch(name -> name.startsWith(context.settings().topic() + "/"));
    wasOffsetOrdered = new boolean[cursors.size()];
    legacyOffsets = new long[cursors.size()];
    for (int partition = 0; partition < cursors.size(); partition++) {
      String name = KafkaResumeState.formatPartitionName(topic.id(), partition);
      wasOffsetOrdered[partition] =
          tieOrder != TieOrder.OFFSET && isOwnTopic && offsetOrdered.contains(name);
      if (!context.settings().overrides().replaysOldOffsets()) {
        legacyOffsets[partition] = sink.getLegacyPositions().getOrDefault(name, 0L);
      }
    }
    maxLegacyMicros =
        tieOrder == TieOrder.CREATED_TIME && !sink.getLegacyPositions().isEmpty()
            ? firstStartMicros
            : Long.MIN_VALUE;
  }

  /** Returns false if {@link #isSuperseded} is false for every stored row. */
  boolean mayBeSuperseded(PositionedRecord record) {
    int partition = record.partition();
    return (wasOffsetOrdered[partition]
            && record.offset() < topic.ranges().get(partition).endOffset())
        || isLegacyRecord(record)
        || mayPrecedeOtherTopic(record)
        || (maxLegacyMicros != Long.MIN_VALUE
            && record.row().getEventMicros() <= RecordClock.computeMaxTimeMicros(maxLegacyMicros));
  }

  /** Returns whether {@code stored} superseded {@code record} under the order of its own time. */
  boolean isSuperseded(PositionedRecord record, RowPosition stored) {
    boolean isTied = isTied(record, stored);
    if (stored.hasStreamOrigin()) {
      return isTied
          && tieOrder != TieOrder.OFFSET
          && hasComparableOffset(record, stored)
          && compareUnderOffsets(record, stored) < 0;
    }
    // The earlier releases created a row at its stated time, or else at its record's timestamp.
    long createdMicros =
        record.row().hasCreatedTime()
            ? record.row().getCreatedMicros()
            : record.timestampMillis() * 1000;
    if (isLegacyRecord(record)) {
      // They gave a record without a value the event time of the row that it deleted.
      return (isTied || record.row().isDatedByTimestamp())
          && stored.createdMicros() >= createdMicros;
    }
    return isTied
        && stored.createdMicros() > createdMicros
        && stored.createdMicros() <= maxLegacyMicros;
  }

  /**
   * Returns whether {@code stored}, of stream origin, was saved under offsets from the log of
   * {@code record}.
   */
  boolean hasComparableOffset(PositionedRecord record, RowPosition stored) {
    int partition = record.partition();
    if (!cursors.get(partition).hasOrderedOffsets() || !isOffsetOrdered(stored)) {
      return false;
    }
    // A topic of one partition gives its rows no tag.
    return (tieOrder == TieOrder.OFFSET || wasOffsetOrdered[partition])
        && (stored.partitionTag() == PartitionTags.NONE
            ? partition == 0
            : stored.partitionTag() == PartitionTags.encodePartition(partition));
  }

  /** Compares {@code record} with {@code stored}, which must {@link #hasComparableOffset}. */
  static int compareUnderOffsets(PositionedRecord record, RowPosition stored) {
    int order = Long.compare(record.epochTie(), stored.tieValue());
    return order != 0 ? order : Long.compare(record.offset(), stored.recordOffset());
  }

  /** Returns whether the tie value of {@code stored} is 0 or a leader epoch, and no time. */
  static boolean isOffsetOrdered(RowPosition stored) {
    return !StreamOrigin.isTime(stored.tieValue());
  }

  /** Returns whether {@code record} ties with a row whose record's timestamp is unknown. */
  boolean hasUnknownOrder(PositionedRecord record, RowPosition stored) {
    return mayPrecedeOtherTopic(record)
        && stored.hasStreamOrigin()
        && isOffsetOrdered(stored)
        && isTied(record, stored);
  }

  private boolean mayPrecedeOtherTopic(PositionedRecord record) {
    return isSecondTopic && cursors.get(record.partition()).isInBacklog(record.offset());
  }

  private static boolean isTied(PositionedRecord record, RowPosition stored) {
    return Math.floorDiv(stored.orderMicros(), 1000) == record.getOrderMillis();
  }

  private boolean isLegacyRecord(PositionedRecord record) {
    return record.offset() < legacyOffsets[record.partition()] && record.epochTie() == 0;
  }
}
