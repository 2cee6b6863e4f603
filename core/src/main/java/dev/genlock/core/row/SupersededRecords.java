package dev.genlock.core.row;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The superseded records of a key that a record of another partition can still contradict under
 * {@code tie_order: timestamp}. The primary keeps them with the stored row, as its first {@link
 * DerivedColumns derived column}, so they change neither the row's bytes nor its position.
 *
 * <p>A tie value is a record's timestamp in microseconds, or 0 if there is no such record.
 *
 * @param rowTieValue that of the last row, if it was sent after the stored one and after the stored
 *     one's event time
 * @param deleteTieValue that of the last record without a value
 */
public record SupersededRecords(
    long rowTieValue, long rowOffset, long deleteTieValue, long deleteOffset) {
  private static final long COLUMN_ID = Long.MIN_VALUE;
  private static final int VALUE_SIZE = 4 * Long.BYTES;
  private static final SupersededRecords NONE = new SupersededRecords(0, 0, 0, 0);

  /** The bytes that the column adds to a row that has derived columns. */
  public static final int COLUMN_SIZE = DerivedColumns.SHORT_HEADER_SIZE + VALUE_SIZE;

  /** Returns the index of the column in {@code row}, or -1 if the row lacks it. */
  public static int findColumn(byte[] row, int offset, int length) {
    return DerivedColumns.findColumn(row, offset, length, COLUMN_ID);
  }

  static @Nullable SupersededRecords read(byte[] row, int offset, int length) {
    int position = findColumn(row, offset, length);
    if (position < 0) {
      return null;
    }
    ByteBuffer value =
        ByteBuffer.wrap(row, DerivedColumns.getValueOffset(row, position), VALUE_SIZE);
    return new SupersededRecords(
        value.getLong(), value.getLong(), value.getLong(), value.getLong());
  }

  /** Returns those of {@code winner} once it has superseded {@code loser}, or null for none. */
  static @Nullable SupersededRecords merge(RowPosition winner, RowPosition loser) {
    if (winner.isTombstone() || winner.hasOwnOrderTime()) {
      return null;
    }
    SupersededRecords merged =
        describeRecord(loser).selectLatest(loser.superseded()).selectLatest(winner.superseded());
    if (merged.rowTieValue <= Math.max(winner.tieValue(), winner.orderMicros())) {
      merged = new SupersededRecords(0, 0, merged.deleteTieValue, merged.deleteOffset);
    }
    return merged.equals(NONE) ? null : merged;
  }

  /**
   * Returns a copy of the row {@code winner} that has these records. It returns null if the copy
   * would exceed the size limit.
   */
  public byte @Nullable [] addToRow(byte[] winner, int offset, int length) {
    if (length + COLUMN_SIZE + Integer.BYTES > DerivedColumns.MAX_RECORD_SIZE) {
      return null;
    }
    DerivedColumnWriter record = new DerivedColumnWriter();
    record.begin(winner, offset, length);
    byte[] column = new byte[COLUMN_SIZE];
    LittleEndian.putLong(column, 0, COLUMN_ID);
    ByteBuffer.wrap(column, Long.BYTES, 1 + VALUE_SIZE)
        .put((byte) VALUE_SIZE)
        .putLong(rowTieValue)
        .putLong(rowOffset)
        .putLong(deleteTieValue)
        .putLong(deleteOffset);
    record.copyColumn(column, 0);
    for (int position = DerivedColumns.getStart(winner, offset, length);
        position < DerivedColumns.getEnd(offset, length);
        position = DerivedColumns.getNextPosition(winner, position)) {
      if (DerivedColumns.getId(winner, position) != COLUMN_ID) {
        record.copyColumn(winner, position);
      }
    }
    int recordLength = record.finish();
    return Arrays.copyOf(record.getBuffer(), recordLength);
  }

  /**
   * Returns the position of the row if {@code isDelete}, and otherwise that of the delete, or null.
   * The row's event time is not kept, so it has the least one.
   */
  @Nullable RowPosition findCounterpart(boolean isDelete) {
    long tieValue = isDelete ? rowTieValue : deleteTieValue;
    long eventMicros = isDelete ? Timestamps.MIN_MICROS : deleteTieValue;
    return tieValue == 0
        ? null
        : new RowPosition(
            Timestamps.roundUpToEndOfMillisecond(eventMicros),
            0,
            true,
            tieValue,
            isDelete ? rowOffset : deleteOffset,
            eventMicros,
            0,
            !isDelete,
            PartitionTags.NONE,
            false,
            null);
  }

  /** A change event and a {@code _delete} are not dated by the timestamps that are checked. */
  private static SupersededRecords describeRecord(RowPosition record) {
    if (record.hasOwnOrderTime() || !StreamOrigin.isTime(record.tieValue())) {
      return NONE;
    } else if (!record.isTombstone()) {
      return new SupersededRecords(record.tieValue(), record.recordOffset(), 0, 0);
    }
    return record.tieValue() == record.eventMicros()
        ? new SupersededRecords(0, 0, record.tieValue(), record.recordOffset())
        : NONE;
  }

  private SupersededRecords selectLatest(@Nullable SupersededRecords other) {
    if (other == null) {
      return this;
    }
    SupersededRecords row =
        isLater(rowTieValue, rowOffset, other.rowTieValue, other.rowOffset) ? this : other;
    SupersededRecords delete =
        isLater(deleteTieValue, deleteOffset, other.deleteTieValue, other.deleteOffset)
            ? this
            : other;
    return new SupersededRecords(
        row.rowTieValue, row.rowOffset, delete.deleteTieValue, delete.deleteOffset);
  }

  private static boolean isLater(long tieValue, long offset, long otherTieValue, long otherOffset) {
    return tieValue == otherTieValue ? offset > otherOffset : tieValue > otherTieValue;
  }
}
