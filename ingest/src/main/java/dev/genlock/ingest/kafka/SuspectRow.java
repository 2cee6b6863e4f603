package dev.genlock.ingest.kafka;

import dev.genlock.core.row.RowPosition;
import org.jspecify.annotations.Nullable;

/**
 * A written row that an earlier record of its key may supersede, although it should not.
 *
 * <p>A record without a value is dated by its timestamp. It thus supersedes a later record with an
 * earlier event time, which is right for a late row, and wrong for one that a change stream inserts
 * again. It also loses to an earlier record with a later event time, which leaves a deleted key
 * served. A change event supersedes a later one if the connector's clock stepped back.
 *
 * @param maxTimestampMillis see {@link KafkaResumeState.Partition}
 */
@SuppressWarnings("ArrayRecordComponent")
record SuspectRow(
    int partition, byte[] key, RowPosition position, Kind kind, long maxTimestampMillis) {
  enum Kind {
    CHANGE_EVENT,
    /** A plain row that is dated before a record without a value of its partition. */
    ROW,
    /** A plain record without a value. */
    DELETE
  }

  /** Returns the kind of check that {@code row} needs, or null. */
  static @Nullable Kind findKind(DecodedRow row, long maxTimestampMillis, StopOverrides overrides) {
    boolean isLate = Math.floorDiv(row.getOrderMicros(), 1000) < maxTimestampMillis;
    if (row.orderMicros() != null) {
      return isLate ? Kind.CHANGE_EVENT : null;
    } else if (row.isDatedByTimestamp()) {
      return overrides.acceptsDeletesOlderThanRow() ? null : Kind.DELETE;
    }
    return isLate && !row.isDelete() && !overrides.acceptsRowsOlderThanDelete() ? Kind.ROW : null;
  }

  boolean isSupersededByEarlierRecord(RowPosition stored) {
    long storedMillis = Math.floorDiv(stored.orderMicros(), 1000);
    if (!stored.hasStreamOrigin() || storedMillis <= Math.floorDiv(position.orderMicros(), 1000)) {
      return false;
    }
    boolean hasLowerOffset = stored.recordOffset() < position.recordOffset();
    if (kind == Kind.DELETE) {
      // A tie value is the record's timestamp, or 0 if offsets were the tie order.
      return !stored.isTombstone()
          && (stored.tieValue() == position.tieValue()
              ? hasLowerOffset
              : stored.tieValue() != 0 && stored.tieValue() < position.tieValue());
    }
    return hasLowerOffset
        && storedMillis <= maxTimestampMillis
        && (kind == Kind.CHANGE_EVENT
            || (stored.isTombstone() && stored.eventMicros() % 1000 == 0));
  }

  String describeProblem(RowPosition stored) {
    String format =
        switch (kind) {
          case CHANGE_EVENT ->
              "the change is not served, because the earlier change of its key at offset %d has a later"
                  + " timestamp. Push the key's current row or delete with --overwrite.";
          case ROW ->
              "the row is not served, because the record without a value at offset %d deleted its key at"
                  + " a timestamp after the row's event time. If the topic is a change stream, pass --envelope"
                  + " debezium. If such rows are late and their keys must stay deleted, pass"
                  + " --accept-rows-older-than-delete. Otherwise make the producer delete with _delete and an"
                  + " event time, and push the key's current row with --overwrite.";
          case DELETE ->
              "the record without a value does not delete its key, because the key's row at offset %d has"
                  + " an event time after the record's timestamp. If the topic is a change stream, pass"
                  + " --envelope debezium. If such deletes are late and their rows must stay served, pass"
                  + " --accept-deletes-older-than-row. Otherwise make the producer delete with _delete and an"
                  + " event time, and push the key's delete with --overwrite.";
        };
    return format.formatted(stored.recordOffset());
  }
}
