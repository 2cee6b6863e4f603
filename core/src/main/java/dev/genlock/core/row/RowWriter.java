package dev.genlock.core.row;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes rows of one {@link RowLayout} into a reused buffer. Not thread-safe.
 *
 * <p>Call {@link #begin}, set columns in any order, then call {@link #finish}. Columns that were
 * not set are null. The row is at offset 0 of {@link #getBuffer} until the next {@code begin}.
 */
public final class RowWriter {
  private static final int INITIAL_VARIABLE_CAPACITY = 64;

  private final RowLayout layout;
  private final byte[] emptyRow;
  private final int[] stagedOffsets;
  private final int[] stagedLengths;
  private byte[] buffer;
  // Variable-length values in the order they were set; finish copies them in column order.
  private byte[] staged = new byte[INITIAL_VARIABLE_CAPACITY];
  private int stagedSize;
  private int length;

  public RowWriter(RowLayout layout) {
    this.layout = layout;
    emptyRow = new byte[layout.getFixedSize()];
    LittleEndian.putInt(emptyRow, RowHeader.TAG_OFFSET, layout.getTag());
    emptyRow[RowHeader.FLAGS_OFFSET] = (byte) (layout.isSource() ? RowHeader.SOURCE_FLAG : 0);
    for (int column = 0; column < layout.getColumnCount(); column++) {
      emptyRow[layout.getHeaderSize() + (column >>> 3)] |= (byte) (1 << (column & 7));
    }
    stagedOffsets = new int[layout.getColumnCount()];
    stagedLengths = new int[layout.getColumnCount()];
    buffer = new byte[emptyRow.length + INITIAL_VARIABLE_CAPACITY];
  }

  public RowLayout getLayout() {
    return layout;
  }

  /** Starts a row with every column null. Generation rows ignore {@code createdTimeMicros}. */
  public void begin(long eventTimeMicros, long createdTimeMicros) {
    System.arraycopy(emptyRow, 0, buffer, 0, emptyRow.length);
    LittleEndian.putLong(buffer, RowHeader.EVENT_TIME_OFFSET, eventTimeMicros);
    if (layout.isSource()) {
      LittleEndian.putLong(buffer, RowHeader.CREATED_TIME_OFFSET, createdTimeMicros);
    }
    for (int column : layout.variableColumns) {
      stagedLengths[column] = 0;
    }
    stagedSize = 0;
    length = 0;
  }

  /**
   * Writes a complete tombstone, in place of {@code begin} and {@code finish}; returns its size.
   */
  public int writeTombstone(long eventTimeMicros, long createdTimeMicros) {
    begin(eventTimeMicros, createdTimeMicros);
    buffer[RowHeader.FLAGS_OFFSET] |= RowHeader.TOMBSTONE_FLAG;
    length = layout.getHeaderSize();
    return length;
  }

  public void setBoolean(int column, boolean value) {
    buffer[claimSlot(column, ValueType.BOOL)] = (byte) (value ? 1 : 0);
  }

  public void setInt(int column, int value) {
    LittleEndian.putInt(buffer, claimSlot(column, ValueType.INT32), value);
  }

  /** Sets an int64, or a timestamp in microseconds. */
  public void setLong(int column, long value) {
    boolean timestamp = layout.getType(column) == ValueType.TIMESTAMP;
    int slot = claimSlot(column, timestamp ? ValueType.TIMESTAMP : ValueType.INT64);
    LittleEndian.putLong(buffer, slot, value);
  }

  public void setFloat(int column, float value) {
    LittleEndian.putInt(buffer, claimSlot(column, ValueType.FLOAT32), Float.floatToIntBits(value));
  }

  public void setDouble(int column, double value) {
    int slot = claimSlot(column, ValueType.FLOAT64);
    LittleEndian.putLong(buffer, slot, Double.doubleToLongBits(value));
  }

  public void setString(int column, String value) {
    byte[] bytes = Utf8.encode(value);
    setVariable(column, ValueType.STRING, bytes, 0, bytes.length);
  }

  public void setBytes(int column, byte[] value) {
    setVariable(column, ValueType.BYTES, value, 0, value.length);
  }

  /** Sets a variable-length column to bytes that are a valid encoding of its type. */
  public void setEncodedValue(int column, byte[] bytes, int offset, int size) {
    setVariable(column, layout.getType(column), bytes, offset, size);
  }

  /** Sets a {@code list<float32>} without boxing its elements. */
  public void setFloatArray(int column, float[] values) {
    int start = reserve((long) values.length * Float.BYTES);
    for (int i = 0; i < values.length; i++) {
      LittleEndian.putInt(staged, start + i * Float.BYTES, Float.floatToIntBits(values[i]));
    }
    commitStaged(column, ValueType.LIST_FLOAT32, start);
  }

  /** Sets a {@code list<float64>} without boxing its elements. */
  void setDoubleArray(int column, double[] values) {
    int start = reserve((long) values.length * Double.BYTES);
    for (int i = 0; i < values.length; i++) {
      LittleEndian.putLong(staged, start + i * Double.BYTES, Double.doubleToLongBits(values[i]));
    }
    commitStaged(column, ValueType.LIST_FLOAT64, start);
  }

  /**
   * Sets a column of any type from a loosely typed value.
   *
   * @throws GenlockException if {@link ValueCoercion#coerce} rejects it or the row is too large
   */
  public void setValue(int column, @Nullable Object value) {
    if (value == null) {
      setNull(column);
      return;
    }
    ValueType type = layout.getType(column);
    Object coerced = ValueCoercion.coerce(type, value);
    if (type.isFixedWidth()) {
      putFixed(type, buffer, claimSlot(column, type), coerced);
    } else if (coerced instanceof List<?> elements) {
      setList(column, type, elements);
    } else if (coerced instanceof String text) {
      setString(column, text);
    } else {
      setBytes(column, (byte[]) coerced);
    }
  }

  public void setNull(int column) {
    Arrays.fill(buffer, layout.getSlotOffset(column), layout.getMarkerOffset(column) + 1, (byte) 0);
    buffer[layout.getHeaderSize() + (column >>> 3)] |= (byte) (1 << (column & 7));
    stagedLengths[column] = 0;
  }

  /** Marks the column of a generation row as a transform error. */
  public void setError(int column) {
    setMissing(column, FeatureStatus.TRANSFORM_ERROR);
  }

  /** Gives the column of a generation row {@code status}, which must not be PRESENT. */
  public void setMissing(int column, FeatureStatus status) {
    setNull(column);
    buffer[layout.getMarkerOffset(column)] = (byte) RowLayout.STATUSES_BY_MARKER.indexOf(status);
  }

  /** Copies a column of the same type from a source row, without decoding it. */
  public void copyColumn(int column, RowLayout from, byte[] row, int offset, int fromColumn) {
    if (from.isNull(row, offset, fromColumn)) {
      if (!layout.isNull(buffer, 0, column) || layout.isError(buffer, 0, column)) {
        setNull(column);
      }
      return;
    }
    ValueType type = from.getType(fromColumn);
    switch (type.getFixedWidth()) {
      case 1 -> buffer[claimSlot(column, type)] = row[offset + from.getSlotOffset(fromColumn)];
      case 4 ->
          LittleEndian.putInt(
              buffer, claimSlot(column, type), from.getInt(row, offset, fromColumn));
      case 8 ->
          LittleEndian.putLong(
              buffer, claimSlot(column, type), from.getLong(row, offset, fromColumn));
      default ->
          setVariable(
              column,
              type,
              row,
              from.getVariableOffset(row, offset, fromColumn),
              from.getVariableLength(row, offset, fromColumn));
    }
  }

  /** Completes the row and returns its size in bytes. */
  public int finish() {
    if (emptyRow.length + stagedSize > buffer.length) {
      buffer = Arrays.copyOf(buffer, emptyRow.length + staged.length);
    }
    int end = emptyRow.length;
    for (int column : layout.variableColumns) {
      System.arraycopy(staged, stagedOffsets[column], buffer, end, stagedLengths[column]);
      end += stagedLengths[column];
      int slot = layout.getSlotOffset(column);
      int marker = LittleEndian.getInt(buffer, slot) & ~RowLayout.END_OFFSET_MASK;
      LittleEndian.putInt(buffer, slot, marker | end);
    }
    length = end;
    return end;
  }

  /** Returns the array that holds the finished row. {@link #finish} may replace it. */
  public byte[] getBuffer() {
    return buffer;
  }

  /** Returns a copy of the row, finishing it if necessary. */
  public byte[] toByteArray() {
    int size = length == 0 ? finish() : length;
    return Arrays.copyOf(buffer, size);
  }

  static GenlockException createSizeError(long size) {
    return GenlockException.limitExceeded(
        "the row has at least " + size + " bytes; the limit is " + RowLayout.MAX_ROW_SIZE);
  }

  private void setList(int column, ValueType type, List<?> elements) {
    ValueType elementType = type.getElementType();
    int start = stagedSize;
    try {
      for (Object element : elements) {
        if (elementType.isFixedWidth()) {
          int position = reserve(elementType.getFixedWidth());
          putFixed(elementType, staged, position, element);
        } else {
          byte[] bytes = element instanceof String text ? Utf8.encode(text) : (byte[]) element;
          int position = reserve((long) Integer.BYTES + bytes.length);
          LittleEndian.putInt(staged, position, bytes.length);
          System.arraycopy(bytes, 0, staged, position + Integer.BYTES, bytes.length);
        }
      }
    } catch (GenlockException e) {
      stagedSize = start;
      throw e;
    }
    commitStaged(column, type, start);
  }

  private static void putFixed(ValueType type, byte[] target, int position, Object value) {
    switch (type) {
      case BOOL -> target[position] = (byte) ((Boolean) value ? 1 : 0);
      case INT32 -> LittleEndian.putInt(target, position, (Integer) value);
      case INT64 -> LittleEndian.putLong(target, position, (Long) value);
      case FLOAT32 -> LittleEndian.putInt(target, position, Float.floatToIntBits((Float) value));
      case FLOAT64 ->
          LittleEndian.putLong(target, position, Double.doubleToLongBits((Double) value));
      case TIMESTAMP ->
          LittleEndian.putLong(target, position, Timestamps.toMicros((Instant) value));
      default -> throw new IllegalArgumentException(type + " has no fixed width");
    }
  }

  private void setVariable(int column, ValueType type, byte[] bytes, int offset, int size) {
    int start = reserve(size);
    System.arraycopy(bytes, offset, staged, start, size);
    commitStaged(column, type, start);
  }

  private void commitStaged(int column, ValueType type, int start) {
    try {
      layout.checkLength(column, staged, start, stagedSize - start);
    } catch (GenlockException e) {
      stagedSize = start;
      throw e;
    }
    LittleEndian.putInt(buffer, claimSlot(column, type), 0);
    stagedOffsets[column] = start;
    stagedLengths[column] = stagedSize - start;
  }

  /** Reserves {@code size} bytes of {@code staged} and returns their offset. */
  private int reserve(long size) {
    long required = stagedSize + size;
    if (emptyRow.length + required > RowLayout.MAX_ROW_SIZE) {
      throw createSizeError(emptyRow.length + required);
    }
    if (required > staged.length) {
      staged = Arrays.copyOf(staged, Math.max((int) required, staged.length * 2));
    }
    int start = stagedSize;
    stagedSize = (int) required;
    return start;
  }

  /** Clears the column's null bit and returns the offset of its slot. */
  private int claimSlot(int column, ValueType type) {
    if (layout.getType(column) != type) {
      throw GenlockException.invalidArgument(
          "column %s has type %s, not %s"
              .formatted(layout.getName(column), layout.getType(column), type));
    }
    buffer[layout.getHeaderSize() + (column >>> 3)] &= (byte) ~(1 << (column & 7));
    return layout.getSlotOffset(column);
  }
}
