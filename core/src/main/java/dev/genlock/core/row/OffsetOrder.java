package dev.genlock.core.row;

import java.util.Arrays;

/**
 * Marks a source row whose writer set its created time from its offset in a stream, so that the
 * writer's next process can order later records against it. {@link RowHeader#OFFSET_ORDER_FLAG}
 * announces it, from cluster version 3 on. Store nodes only keep it, and views ignore it.
 *
 * <p>The values of such a row are followed by a long, before any {@link RowTrailer}: the created
 * time that its record stated. A tombstone has only the flag if its record had no value.
 */
public final class OffsetOrder {
  /** The stated time of a record without a value. */
  public static final long NO_STATED_MICROS = Long.MIN_VALUE;

  private OffsetOrder() {}

  public static boolean isPresent(byte[] row, int offset) {
    return (row[offset + RowHeader.FLAGS_OFFSET] & RowHeader.OFFSET_ORDER_FLAG) != 0;
  }

  /** Returns the stated time of a marked row. */
  public static long getStatedMicros(byte[] row, int offset, int length) {
    int valueLength = RowTrailer.getValueLength(row, offset, length);
    return getFieldSize(row, offset, valueLength) == 0
        ? NO_STATED_MICROS
        : LittleEndian.getLong(row, offset + valueLength - Long.BYTES);
  }

  /** Returns a marked copy of the row at offset 0, which must have no mark and no trailer. */
  public static byte[] markRow(byte[] row, int length, long statedMicros) {
    boolean hasField = statedMicros != NO_STATED_MICROS;
    byte[] result = Arrays.copyOf(row, hasField ? length + Long.BYTES : length);
    result[RowHeader.FLAGS_OFFSET] |= RowHeader.OFFSET_ORDER_FLAG;
    if (hasField) {
      LittleEndian.putLong(result, length, statedMicros);
    }
    return result;
  }

  /** Returns how many of the row's first {@code valueLength} bytes hold a stated time. */
  static int getFieldSize(byte[] row, int offset, int valueLength) {
    return valueLength >= RowHeader.SOURCE_HEADER_SIZE + Long.BYTES && isPresent(row, offset)
        ? Long.BYTES
        : 0;
  }
}
