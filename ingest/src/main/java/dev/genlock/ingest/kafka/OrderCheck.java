package dev.genlock.ingest.kafka;

import dev.genlock.core.definition.TieOrder;
import dev.genlock.core.row.PartitionTags;
import dev.genlock.core.row.RowPosition;
import dev.genlock.core.row.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * Stops the ingester if the positions of two records of a key contradict the order in which they
 * were sent, although that order should decide.
 *
 * <p>A record without a value is dated by its timestamp. It thus supersedes a later record with an
 * earlier event time, which is right for a late row, and wrong for one that a change stream inserts
 * again. It also loses to an earlier record with a later event time, which leaves a deleted key
 * served. Records of two partitions can be read in either order, so both sides are checked. A
 * change event supersedes a later one if the connector's clock stepped back.
 */
final class OrderCheck {
  private static final String HIDDEN_ROW =
      "the row at offset %d is not served, because the earlier record without a value at offset %d"
          + " deletes its key at a timestamp after the row's event time. If the topic is a change"
          + " stream, pass --envelope debezium. If such rows are late and their keys must stay"
          + " deleted, pass --accept-rows-older-than-delete. Otherwise make the producer delete with"
          + " _delete and an event time, and push the key's current row with --overwrite%s.";
  private static final String LOST_DELETE =
      "the record without a value at offset %d does not delete its key, because the key's earlier"
          + " row at offset %d is dated after that record's timestamp. If the topic is a change"
          + " stream, pass --envelope debezium. If such deletes are late and their rows must stay"
          + " served, pass --accept-deletes-older-than-row. Otherwise make the producer delete with"
          + " _delete and an event time, and push the key's delete with --overwrite%s.";
  private static final String HIDDEN_CHANGE =
      "the change is not served, because the earlier change of its key at offset %d has a later"
          + " timestamp. Push the key's current row or delete with --overwrite.";
  private static final String UNKNOWN_ORDER =
      "the key has a row of this event time that was saved from another topic under offset order, so"
          + " it is unknown which is later. Read that topic again with a new --writer, which gives its"
          + " rows their timestamps. If it no longer has the record, push the key's row with --overwrite.";

  private final IngestSettings settings;
  private final EarlierOrders earlierOrders;
  private final boolean checksRows;
  private final boolean checksDeletes;

  /** Whether another partition or topic may have a record without a value for any key. */
  private final boolean hasMovingKeys;

  OrderCheck(IngestContext context, TieOrder tieOrder, EarlierOrders earlierOrders) {
    this.earlierOrders = earlierOrders;
    settings = context.settings();
    boolean hasEvents = context.source().definition().isEventSource();
    checksRows = !hasEvents && !settings.overrides().acceptsRowsOlderThanDelete();
    checksDeletes = !hasEvents && !settings.overrides().acceptsDeletesOlderThanRow();
    hasMovingKeys = tieOrder == TieOrder.TIMESTAMP;
  }

  /** Returns whether {@code record} must be compared with its key's row before it is written. */
  boolean needsCheckBeforeWrite(PositionedRecord record) {
    DecodedRow row = record.row();
    if (earlierOrders.mayBeSuperseded(record)) {
      return true;
    } else if (row.orderMicros() != null) {
      return record.getOrderMillis() < record.maxOrderMillis();
    } else if (row.isDatedByTimestamp()) {
      return checksDeletes || checksRows;
    }
    return checksDeletes
        && hasMovingKeys
        && !row.isDelete()
        && record.getOrderMillis() > record.timestampMillis();
  }

  /** Returns whether another node's write between the check and the write can outdate the check. */
  boolean mayRaceWithOtherWriter(PositionedRecord record) {
    return hasMovingKeys && (checksRows || checksDeletes) && record.row().orderMicros() == null;
  }

  /** Returns whether {@code record} must be compared with the row that supersedes it. */
  boolean needsCheckIfSuperseded(PositionedRecord record) {
    return checksRows
        && record.row().orderMicros() == null
        && !record.row().isDelete()
        && (hasMovingKeys || record.getOrderMillis() < record.maxOrderMillis());
  }

  /**
   * Returns whether {@code record} may be written over {@code stored}.
   *
   * @throws RecordStopException if the result would contradict the order of the two records
   */
  boolean checkRecord(PositionedRecord record, RowPosition stored) {
    if (earlierOrders.isSuperseded(record, stored)) {
      return false;
    }
    String problem = stored.hasStreamOrigin() ? findProblem(record, stored) : null;
    if (problem != null) {
      throw new RecordStopException(
          settings.topic(),
          record.partition(),
          record.offset(),
          RecordStopException.addSkipHint(problem, record.partition(), record.offset()),
          RecordStopException.Progress.NONE);
    }
    return true;
  }

  private @Nullable String findProblem(PositionedRecord record, RowPosition stored) {
    RowPosition position = record.readPosition();
    if (PartitionTags.isConflict(position.partitionTag(), stored.partitionTag())) {
      // The store refuses the record.
      return null;
    } else if (earlierOrders.hasUnknownOrder(record, stored)) {
      return UNKNOWN_ORDER;
    } else if (record.row().orderMicros() != null) {
      long storedMillis = Math.floorDiv(stored.orderMicros(), 1000);
      return storedMillis > record.getOrderMillis()
              && storedMillis <= record.maxOrderMillis()
              && stored.recordOffset() < record.offset()
          ? HIDDEN_CHANGE.formatted(stored.recordOffset())
          : null;
    }
    boolean isDelete = record.row().isDatedByTimestamp();
    if (isDelete ? stored.isTombstone() : (position.isTombstone() || !isDatedByTimestamp(stored))) {
      return null;
    }
    boolean isStoredEarlier = isStoredEarlier(record, position, stored);
    if (isStoredEarlier != (stored.compareTo(position) > 0)) {
      return null;
    }
    long earlierOffset = isStoredEarlier ? stored.recordOffset() : record.offset();
    long laterOffset = isStoredEarlier ? record.offset() : stored.recordOffset();
    // A correction supersedes the stored row, but not the record that is still to be written.
    String time =
        isStoredEarlier
            ? ""
            : " and an event time after " + Timestamps.format(position.orderMicros());
    if (isDelete == isStoredEarlier) {
      return checksDeletes ? LOST_DELETE.formatted(laterOffset, earlierOffset, time) : null;
    }
    return checksRows ? HIDDEN_ROW.formatted(laterOffset, earlierOffset, time) : null;
  }

  private boolean isStoredEarlier(
      PositionedRecord record, RowPosition position, RowPosition stored) {
    if (earlierOrders.hasComparableOffset(record, stored)) {
      return EarlierOrders.compareUnderOffsets(record, stored) > 0;
    }
    boolean hasLowerOffset = stored.recordOffset() < record.offset();
    if (stored.tieValue() == position.tieValue()) {
      return hasLowerOffset;
    }
    // A later timestamp may be from this partition too, if its timestamps have decreased.
    long maxMillis =
        stored.isTombstone()
            ? Math.min(record.maxOrderMillis(), record.maxRecordMillis())
            : record.maxRecordMillis();
    return stored.tieValue() < position.tieValue()
        || (hasLowerOffset && stored.tieValue() / 1000 <= maxMillis);
  }

  /**
   * Returns whether {@code stored} is from a record without a value. See {@link
   * RecordPositioner#positionRow}; release 0.4.0 did not tell such a {@code _delete} apart.
   */
  private static boolean isDatedByTimestamp(RowPosition stored) {
    return stored.isTombstone()
        && !stored.hasOwnOrderTime()
        && stored.eventMicros() % 1000 == 0
        && (EarlierOrders.isOffsetOrdered(stored) || stored.tieValue() == stored.eventMicros());
  }
}
