package dev.genlock.core.row;

/**
 * The values of costly features, which store nodes append to a source row, after any {@link
 * RowTrailer}. {@link RowHeader#DERIVED_FLAG} announces them. They follow from the source row, have
 * no part in its {@link RowPosition}, and never leave the store nodes. Tombstones have none.
 *
 * <pre>
 * for each column, in ascending order of id:
 *   long  id, from the fingerprint of everything that determines the value
 *   byte  the length of the value up to 252; 253 if an int length follows; 254 for null; 255 for a
 *         transform error
 *   the value, encoded as in a {@link RowLayout}
 * int  size of all this, including this field
 * </pre>
 *
 * A <i>position</i> is the index in {@code row} at which a column starts.
 */
public final class DerivedColumns {
  /** The limit on a source row with its trailer and derived columns. */
  public static final int MAX_RECORD_SIZE = 8 << 20;

  static final int LONG_VALUE_CODE = 253;
  static final int NULL_CODE = 254;
  static final int ERROR_CODE = 255;
  public static final int SHORT_HEADER_SIZE = Long.BYTES + 1;

  private DerivedColumns() {}

  public static boolean isPresent(byte[] row, int offset) {
    return (row[offset + RowHeader.FLAGS_OFFSET] & RowHeader.DERIVED_FLAG) != 0;
  }

  /** Returns the length of the source row and its trailer. */
  public static int getSourceLength(byte[] row, int offset, int length) {
    return isPresent(row, offset)
        ? length - LittleEndian.getInt(row, offset + length - Integer.BYTES)
        : length;
  }

  /** Returns the position of the first column, which is beyond {@link #getEnd} if there is none. */
  public static int getStart(byte[] row, int offset, int length) {
    return offset + getSourceLength(row, offset, length);
  }

  /** Returns the bound below which all positions are. */
  public static int getEnd(int offset, int length) {
    return offset + length - Integer.BYTES;
  }

  /** Returns the position of a column, or -1 if the row lacks it. */
  public static int findColumn(byte[] row, int offset, int length, long columnId) {
    return findColumnFrom(row, getStart(row, offset, length), getEnd(offset, length), columnId);
  }

  /** Like {@link #findColumn}, from the position of a column whose id is not greater. */
  public static int findColumnFrom(byte[] row, int start, int end, long columnId) {
    for (int position = start; position < end; position = getNextPosition(row, position)) {
      long id = getId(row, position);
      if (id >= columnId) {
        return id == columnId ? position : -1;
      }
    }
    return -1;
  }

  /** Returns whether the row is a tombstone or has all {@code columnIds}, which must ascend. */
  public static boolean hasColumns(byte[] row, int offset, int length, long[] columnIds) {
    int position = getStart(row, offset, length);
    for (int i = 0; i < columnIds.length && position >= 0; i++) {
      position = findColumnFrom(row, position, getEnd(offset, length), columnIds[i]);
    }
    return position >= 0 || RowHeader.isTombstone(row, offset);
  }

  public static long getId(byte[] row, int position) {
    return LittleEndian.getLong(row, position);
  }

  /** Returns PRESENT, NULL or TRANSFORM_ERROR. */
  public static FeatureStatus getStatus(byte[] row, int position) {
    return switch (getCode(row, position)) {
      case NULL_CODE -> FeatureStatus.NULL;
      case ERROR_CODE -> FeatureStatus.TRANSFORM_ERROR;
      default -> FeatureStatus.PRESENT;
    };
  }

  public static int getValueOffset(byte[] row, int position) {
    return position
        + SHORT_HEADER_SIZE
        + (getCode(row, position) == LONG_VALUE_CODE ? Integer.BYTES : 0);
  }

  /** Returns 0 unless the status is PRESENT. */
  public static int getValueLength(byte[] row, int position) {
    int code = getCode(row, position);
    if (code == LONG_VALUE_CODE) {
      return LittleEndian.getInt(row, position + SHORT_HEADER_SIZE);
    }
    return code < LONG_VALUE_CODE ? code : 0;
  }

  public static int getNextPosition(byte[] row, int position) {
    return getValueOffset(row, position) + getValueLength(row, position);
  }

  /** Returns the rows of {@code block} without their derived columns. */
  public static byte[] removeColumns(RowBlockWriter block) {
    RowBlockWriter result = new RowBlockWriter(block.size());
    for (RowBlockReader row = block.createReader(); row.next(); ) {
      appendSourceRow(row, result);
    }
    return result.toByteArray();
  }

  /** Appends the key and row at the position of {@code row}, without its derived columns. */
  public static void appendSourceRow(RowBlockReader row, RowBlockWriter result) {
    int length = getSourceLength(row.getBuffer(), row.getRowOffset(), row.getRowLength());
    result.append(row.getTableId(), row, row.getBuffer(), row.getRowOffset(), length);
    result.getBuffer()[result.size() - length + RowHeader.FLAGS_OFFSET] &=
        (byte) ~RowHeader.DERIVED_FLAG;
  }

  private static int getCode(byte[] row, int position) {
    return row[position + Long.BYTES] & 0xFF;
  }
}
