package dev.genlock.core.row;

import dev.genlock.core.error.GenlockException;
import java.util.Arrays;

/**
 * Writes a source row with {@link DerivedColumns} into a reused buffer. Not thread-safe.
 *
 * <p>Call {@link #begin}, add columns in ascending order of id, then call {@link #finish}. Adding
 * throws LIMIT_EXCEEDED beyond {@link DerivedColumns#MAX_RECORD_SIZE}.
 */
public final class DerivedColumnWriter {
  private static final int INITIAL_CAPACITY = 256;
  private static final int MAX_RETAINED_CAPACITY = 64 << 10;

  private byte[] buffer = new byte[INITIAL_CAPACITY];
  private int sourceLength;
  private int size;

  /** Starts with the source row and trailer of {@code row}, without its derived columns. */
  public void begin(byte[] row, int offset, int length) {
    if (buffer.length > MAX_RETAINED_CAPACITY) {
      buffer = new byte[INITIAL_CAPACITY];
    }
    size = 0;
    sourceLength = DerivedColumns.getSourceLength(row, offset, length);
    append(row, offset, sourceLength);
    buffer[RowHeader.FLAGS_OFFSET] &= (byte) ~RowHeader.DERIVED_FLAG;
  }

  /** Adds the column at {@code position} of another row. */
  public void copyColumn(byte[] row, int position) {
    append(row, position, DerivedColumns.getNextPosition(row, position) - position);
  }

  /** Adds the value of a feature of the generation row at offset 0 of {@code row}. */
  public void addColumn(long columnId, RowLayout layout, byte[] row, int feature) {
    reserve(DerivedColumns.SHORT_HEADER_SIZE);
    LittleEndian.putLong(buffer, size, columnId);
    size += Long.BYTES;
    if (layout.isNull(row, 0, feature)) {
      boolean isError = layout.isError(row, 0, feature);
      buffer[size++] = (byte) (isError ? DerivedColumns.ERROR_CODE : DerivedColumns.NULL_CODE);
      return;
    }
    int width = layout.getType(feature).getFixedWidth();
    int length = width == 0 ? layout.getVariableLength(row, 0, feature) : width;
    buffer[size++] = (byte) Math.min(length, DerivedColumns.LONG_VALUE_CODE);
    if (length >= DerivedColumns.LONG_VALUE_CODE) {
      // The buffer always has room for one int.
      LittleEndian.putInt(buffer, size, length);
      size += Integer.BYTES;
    }
    append(
        row,
        width == 0 ? layout.getVariableOffset(row, 0, feature) : layout.getSlotOffset(feature),
        length);
  }

  /** Adds a column whose status is TRANSFORM_ERROR. */
  public void addError(long columnId) {
    reserve(DerivedColumns.SHORT_HEADER_SIZE);
    LittleEndian.putLong(buffer, size, columnId);
    buffer[size + Long.BYTES] = (byte) DerivedColumns.ERROR_CODE;
    size += DerivedColumns.SHORT_HEADER_SIZE;
  }

  /** Completes the row at offset 0 of {@link #getBuffer}, and returns its size. */
  public int finish() {
    if (size == sourceLength) {
      return size;
    }
    buffer[RowHeader.FLAGS_OFFSET] |= RowHeader.DERIVED_FLAG;
    LittleEndian.putInt(buffer, size, size + Integer.BYTES - sourceLength);
    return size + Integer.BYTES;
  }

  public byte[] getBuffer() {
    return buffer;
  }

  private void append(byte[] bytes, int offset, int length) {
    reserve(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
  }

  /** Makes room for {@code length} bytes and the final size. */
  private void reserve(int length) {
    int required = size + length + Integer.BYTES;
    if (required > DerivedColumns.MAX_RECORD_SIZE) {
      throw GenlockException.limitExceeded(
          "a source row and its stored features exceed %d bytes together"
              .formatted(DerivedColumns.MAX_RECORD_SIZE));
    }
    if (required > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.max(required, 2 * buffer.length));
    }
  }
}
