package dev.genlock.core.row;

import java.util.Arrays;
import java.util.Objects;

/**
 * The position of a source row that comes from a record of an ordered log, such as a Kafka
 * partition. {@link RowHeader#STREAM_FLAG} announces it. Such a row has no created time.
 *
 * <pre>
 * in place of the created time:
 *   long  from the lowest bit:
 *           1 bit   the row has a tie value
 *           1 bit   the row has an order time
 *           4 bits  the width of the partition tag
 *           the {@link PartitionTags partition tag}, and then the offset
 * after the values, before any {@link RowTrailer}:
 *   long  the order time, unless it is the event time
 *   long  the tie value, unless it is 0
 * </pre>
 */
public final class StreamOrigin {
  public static final long MAX_OFFSET = Long.MAX_VALUE >> 19;

  private static final int WIDTH_SHIFT = 2;
  private static final int WIDTH_MASK = 15;
  private static final int TAG_SHIFT = 6;
  private static final int TIE_BIT = 1;
  private static final int ORDER_TIME_BIT = 2;

  private StreamOrigin() {}

  /**
   * Returns a copy of the first {@code length} bytes of {@code row}, a row or tombstone from a
   * {@link RowWriter}, that has stream origin and is ordered by its event time.
   */
  public static byte[] markRow(byte[] row, int length, long tieValue, long recordOffset) {
    return markRow(row, length, RowHeader.getEventTimeMicros(row, 0), tieValue, recordOffset);
  }

  /**
   * Like {@link #markRow(byte[], int, long, long)}, for a row that is ordered, expired and assigned
   * to data versions by {@code orderMicros}. Reads still return its event time.
   */
  public static byte[] markRow(
      byte[] row, int length, long orderMicros, long tieValue, long recordOffset) {
    return markRow(row, length, orderMicros, tieValue, recordOffset, PartitionTags.NONE);
  }

  /** Like {@link #markRow(byte[], int, long, long, long)}, with one of {@link PartitionTags}. */
  public static byte[] markRow(
      byte[] row,
      int length,
      long orderMicros,
      long tieValue,
      long recordOffset,
      int partitionTag) {
    Objects.checkIndex(partitionTag, PartitionTags.COUNT);
    if (recordOffset < 0 || recordOffset > MAX_OFFSET) {
      throw new IllegalArgumentException(
          "recordOffset is %d; expected 0 to %d".formatted(recordOffset, MAX_OFFSET));
    }
    int bits =
        (orderMicros == RowHeader.getEventTimeMicros(row, 0) ? 0 : ORDER_TIME_BIT)
            | (tieValue == 0 ? 0 : TIE_BIT);
    byte[] result = Arrays.copyOf(row, length + Long.BYTES * Integer.bitCount(bits));
    result[RowHeader.FLAGS_OFFSET] |= RowHeader.STREAM_FLAG;
    putOffsetField(result, 0, recordOffset, partitionTag, bits);
    if ((bits & ORDER_TIME_BIT) != 0) {
      LittleEndian.putLong(result, length, orderMicros);
    }
    if ((bits & TIE_BIT) != 0) {
      LittleEndian.putLong(result, result.length - Long.BYTES, tieValue);
    }
    return result;
  }

  /**
   * Returns a copy of {@code target}, a row from a {@link RowWriter}, with the origin of {@code
   * row}.
   */
  static byte[] copyOrigin(byte[] row, int offset, int length, byte[] target, int targetLength) {
    byte[] result =
        markRow(
            target,
            targetLength,
            getOrderMicros(row, offset, length),
            getTieValue(row, offset, length),
            getRecordOffset(row, offset),
            getWholeTag(row, offset));
    if (RowHeader.hasSnapshotTime(row, offset)) {
      markSnapshotTime(result);
    }
    return result;
  }

  /** Sets {@link RowHeader#SNAPSHOT_TIME_FLAG} in {@code row}, a result of {@link #markRow}. */
  public static void markSnapshotTime(byte[] row) {
    row[RowHeader.FLAGS_OFFSET] |= (byte) RowHeader.SNAPSHOT_TIME_FLAG;
  }

  public static boolean isPresent(byte[] row, int offset) {
    return (row[offset + RowHeader.FLAGS_OFFSET] & RowHeader.STREAM_FLAG) != 0;
  }

  /** Returns the offset of the record of a row that has stream origin. */
  public static long getRecordOffset(byte[] row, int offset) {
    return getOffsetField(row, offset) >> (TAG_SHIFT + getTagWidth(row, offset));
  }

  /** Returns the tag that restricts the row's order, or else {@link PartitionTags#NONE}. */
  public static int getPartitionTag(byte[] row, int offset) {
    return PartitionTags.getOrderTag(getWholeTag(row, offset));
  }

  /** Returns a copy of {@code row}, a result of {@link #markRow}, with another tag. */
  public static byte[] replaceTag(byte[] row, int partitionTag) {
    byte[] result = row.clone();
    putOffsetField(result, 0, getRecordOffset(row, 0), partitionTag, getBits(row, 0));
    return result;
  }

  /**
   * Removes {@link PartitionTags#CHECKED} from {@code row}, and returns whether it had that tag.
   */
  public static boolean removeCheckedTag(byte[] row, int offset) {
    if (getWholeTag(row, offset) != PartitionTags.CHECKED) {
      return false;
    }
    putOffsetField(
        row, offset, getRecordOffset(row, offset), PartitionTags.NONE, getBits(row, offset));
    return true;
  }

  private static void putOffsetField(
      byte[] row, int offset, long recordOffset, int partitionTag, int bits) {
    int tagWidth = Integer.SIZE - Integer.numberOfLeadingZeros(partitionTag);
    LittleEndian.putLong(
        row,
        offset + RowHeader.CREATED_TIME_OFFSET,
        (recordOffset << tagWidth | partitionTag) << TAG_SHIFT | tagWidth << WIDTH_SHIFT | bits);
  }

  /** Returns the row's tag, which is {@link PartitionTags#NONE} for a row of another origin. */
  public static int getWholeTag(byte[] row, int offset) {
    return isPresent(row, offset)
        ? (int) (getOffsetField(row, offset) >> TAG_SHIFT) & ((1 << getTagWidth(row, offset)) - 1)
        : PartitionTags.NONE;
  }

  private static long getOffsetField(byte[] row, int offset) {
    return LittleEndian.getLong(row, offset + RowHeader.CREATED_TIME_OFFSET);
  }

  private static int getTagWidth(byte[] row, int offset) {
    return (row[offset + RowHeader.CREATED_TIME_OFFSET] >> WIDTH_SHIFT) & WIDTH_MASK;
  }

  /** Returns false if {@code tieValue} is 0 or a leader epoch, so that offsets order its row. */
  public static boolean isTime(long tieValue) {
    return tieValue < 0 || tieValue > Integer.MAX_VALUE;
  }

  /** Returns the tie value, which is 0 for a row of another origin. */
  public static long getTieValue(byte[] row, int offset, int length) {
    return (getBits(row, offset) & TIE_BIT) == 0
        ? 0
        : LittleEndian.getLong(
            row, offset + RowTrailer.getValueLength(row, offset, length) - Long.BYTES);
  }

  static boolean hasOrderTime(byte[] row, int offset) {
    return (getBits(row, offset) & ORDER_TIME_BIT) != 0;
  }

  /** Returns the order time that the writer stated, or else the event time. */
  static long getOrderMicros(byte[] row, int offset, int length) {
    return !hasOrderTime(row, offset)
        ? RowHeader.getEventTimeMicros(row, offset)
        : LittleEndian.getLong(
            row,
            offset + RowTrailer.getValueLength(row, offset, length) - getFieldSize(row, offset));
  }

  /** Returns the size of the fields that follow the values of a row with a whole header. */
  static int getFieldSize(byte[] row, int offset) {
    return Long.BYTES * Integer.bitCount(getBits(row, offset));
  }

  private static int getBits(byte[] row, int offset) {
    return isPresent(row, offset)
        ? row[offset + RowHeader.CREATED_TIME_OFFSET] & (TIE_BIT | ORDER_TIME_BIT)
        : 0;
  }
}
