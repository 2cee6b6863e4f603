package dev.genlock.core.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.FeatureView;
import dev.genlock.core.definition.Fingerprints;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.GenlockException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The position of each column in the rows of one generation, and the methods that read them.
 * Immutable and thread-safe; creating one computes a fingerprint, so callers keep it.
 *
 * <p>A row is a {@link RowHeader}, a null bitmap (bit {@code column % 8} of byte {@code column /
 * 8}), one slot per column in declaration order, and the variable-length values in the same order.
 * A fixed-width slot holds its little-endian value. A variable-length slot holds, in its low 3 of 4
 * bytes, the end of the value relative to the row; the value starts where the previous one ends. A
 * list is its elements in sequence, with an int length before each string or bytes element.
 *
 * <p>A null column has its bit set and a zero or empty value. A transform error is a null whose
 * slot ends with the byte 1. All NaNs have one bit pattern, so equal values give equal bytes.
 *
 * <p>The typed getters check nothing: the caller excludes tombstones and nulls first, and uses the
 * getter of the column's type.
 */
public final class RowLayout {
  public static final int MAX_ROW_SIZE = 1 << 20;
  static final int VARIABLE_SLOT_SIZE = 4;
  public static final int END_OFFSET_MASK = 0xFF_FFFF;
  public static final byte ERROR_MARKER = 1;

  /** Why a null column has no value. No stored row has one of the last three markers. */
  static final List<FeatureStatus> STATUSES_BY_MARKER =
      List.of(
          FeatureStatus.NULL,
          FeatureStatus.TRANSFORM_ERROR,
          FeatureStatus.NOT_FOUND,
          FeatureStatus.STALE,
          FeatureStatus.INCOMPLETE);

  private final int tag;
  private final boolean source;
  private final int headerSize;
  private final List<String> names;
  private final ValueType[] types;

  /** By column: the number of elements that a list must have, or 0 for any. */
  private final int[] lengths;

  private final int[] slotOffsets;
  private final int[] previousVariableSlots;
  final int[] variableColumns;
  final int[] float32Columns;

  /** The other fixed-width columns in which some bit patterns are invalid. */
  final int[] constrainedColumns;

  private RowLayout(
      int tag, boolean source, List<String> names, List<ValueType> types, int[] lengths) {
    this.lengths = lengths;
    this.tag = tag;
    this.source = source;
    this.headerSize = source ? RowHeader.SOURCE_HEADER_SIZE : RowHeader.GENERATION_HEADER_SIZE;
    this.names = names;
    this.types = types.toArray(new ValueType[0]);
    int columnCount = types.size();
    slotOffsets = new int[columnCount + 1];
    previousVariableSlots = new int[columnCount];
    int[] variable = new int[columnCount];
    int variableCount = 0;
    slotOffsets[0] = headerSize + (columnCount + 7) / 8;
    for (int column = 0; column < columnCount; column++) {
      int width = this.types[column].getFixedWidth();
      slotOffsets[column + 1] = slotOffsets[column] + (width == 0 ? VARIABLE_SLOT_SIZE : width);
      previousVariableSlots[column] =
          variableCount == 0 ? -1 : slotOffsets[variable[variableCount - 1]];
      if (width == 0) {
        variable[variableCount++] = column;
      }
    }
    variableColumns = Arrays.copyOf(variable, variableCount);
    float32Columns = findColumns(types, List.of(ValueType.FLOAT32));
    constrainedColumns =
        findColumns(types, List.of(ValueType.BOOL, ValueType.FLOAT64, ValueType.TIMESTAMP));
  }

  private static int[] findColumns(List<ValueType> types, List<ValueType> selectedTypes) {
    return IntStream.range(0, types.size())
        .filter(column -> selectedTypes.contains(types.get(column)))
        .toArray();
  }

  /** Returns the layout of source rows. Column indexes are those of {@code source.columns()}. */
  public static RowLayout of(SourceDefinition source) {
    return ofColumns(Fingerprints.getTag(Fingerprints.compute(source)), true, source.columns());
  }

  /** Returns the layout of rows that are never stored, such as the arguments of a request view. */
  public static RowLayout ofColumns(List<ColumnDefinition> columns) {
    return ofColumns(0, false, columns);
  }

  private static RowLayout ofColumns(int tag, boolean source, List<ColumnDefinition> columns) {
    return new RowLayout(
        tag,
        source,
        columns.stream().map(ColumnDefinition::name).toList(),
        columns.stream().map(ColumnDefinition::type).toList(),
        columns.stream().mapToInt(c -> Objects.requireNonNullElse(c.length(), 0)).toArray());
  }

  /** Returns the layout of generation rows. Column indexes are those of {@code view.features()}. */
  public static RowLayout of(ViewDefinition view) {
    return of(view, Fingerprints.compute(view));
  }

  /** Like {@link #of(ViewDefinition)}, for a caller that knows the view's {@code fingerprint}. */
  public static RowLayout of(FeatureView view, String fingerprint) {
    return new RowLayout(
        Fingerprints.getTag(fingerprint),
        false,
        view.features().stream().map(FeatureDefinition::name).toList(),
        view.features().stream().map(FeatureDefinition::type).toList(),
        view.features().stream()
            .mapToInt(f -> Objects.requireNonNullElse(f.length(), 0))
            .toArray());
  }

  /** Returns the layout of rows that have this one's tag and only {@code columns}, in order. */
  public RowLayout selectColumns(BitSet columns) {
    return columns.cardinality() == types.length
        ? this
        : new RowLayout(
            tag,
            source,
            columns.stream().mapToObj(this::getName).toList(),
            columns.stream().mapToObj(this::getType).toList(),
            columns.stream().map(column -> lengths[column]).toArray());
  }

  public int getTag() {
    return tag;
  }

  public boolean isSource() {
    return source;
  }

  public int getColumnCount() {
    return types.length;
  }

  public String getName(int column) {
    return names.get(column);
  }

  public ValueType getType(int column) {
    return types[column];
  }

  /** Returns the size of a tombstone, which is also the offset of the null bitmap. */
  public int getHeaderSize() {
    return headerSize;
  }

  /** Returns the size of a row without its variable-length values. */
  public int getFixedSize() {
    return slotOffsets[types.length];
  }

  /** Returns the offset of the column's slot, relative to the start of the row. */
  public int getSlotOffset(int column) {
    return slotOffsets[column];
  }

  /** Returns the offset in bits of the column's null bit, relative to the start of the row. */
  public int getNullBitOffset(int column) {
    return Byte.SIZE * headerSize + column;
  }

  /** Returns the offset of the last variable-length slot before the column's, or -1. */
  public int getPreviousVariableSlot(int column) {
    return previousVariableSlots[column];
  }

  /** Returns the offset of the slot that holds the length of the row, or -1 if that is fixed. */
  public int getLastVariableSlot() {
    return variableColumns.length == 0
        ? -1
        : slotOffsets[variableColumns[variableColumns.length - 1]];
  }

  /**
   * Throws if the column declares a length that its encoded list in {@code bytes} does not have.
   */
  void checkLength(int column, byte[] bytes, int start, int byteCount) {
    if (lengths[column] == 0) {
      return;
    }
    int width = types[column].getElementType().getFixedWidth();
    int elementCount = width == 0 ? 0 : byteCount / width;
    for (int position = start; width == 0 && position < start + byteCount; elementCount++) {
      position += Integer.BYTES + LittleEndian.getInt(bytes, position);
    }
    if (elementCount != lengths[column]) {
      throw GenlockException.invalidArgument(
          "the list has %d elements, but %s declares length %d"
              .formatted(elementCount, getName(column), lengths[column]));
    }
  }

  int getMarkerOffset(int column) {
    return slotOffsets[column + 1] - 1;
  }

  /**
   * Checks that untrusted bytes are exactly one canonical row of this layout.
   *
   * @throws dev.genlock.core.error.GenlockException if they are not
   */
  public void validate(byte[] row, int offset, int length) {
    RowValidator.validate(this, row, offset, length);
  }

  /** Returns whether the column has no value: a stored null or a transform error. */
  public boolean isNull(byte[] row, int offset, int column) {
    return (row[offset + headerSize + (column >>> 3)] & (1 << (column & 7))) != 0;
  }

  /** Returns whether any column {@link #isNull}. */
  public boolean hasNull(byte[] row, int offset) {
    int bits = 0;
    for (int index = (types.length - 1) >> 3; index >= 0; index--) {
      bits |= row[offset + headerSize + index];
    }
    return bits != 0;
  }

  public boolean isError(byte[] row, int offset, int column) {
    return isNull(row, offset, column) && row[offset + getMarkerOffset(column)] == ERROR_MARKER;
  }

  /** Returns the column's status in a row whose {@link Staleness#getRowStatus} is PRESENT. */
  public FeatureStatus getStatus(byte[] row, int offset, int column) {
    if (!isNull(row, offset, column)) {
      return FeatureStatus.PRESENT;
    }
    int marker = row[offset + getMarkerOffset(column)];
    return marker > 0 && marker < STATUSES_BY_MARKER.size()
        ? STATUSES_BY_MARKER.get(marker)
        : FeatureStatus.NULL;
  }

  public boolean getBoolean(byte[] row, int offset, int column) {
    return row[offset + slotOffsets[column]] != 0;
  }

  public int getInt(byte[] row, int offset, int column) {
    return LittleEndian.getInt(row, offset + slotOffsets[column]);
  }

  /** Returns an int64, or a timestamp in microseconds. */
  public long getLong(byte[] row, int offset, int column) {
    return LittleEndian.getLong(row, offset + slotOffsets[column]);
  }

  public float getFloat(byte[] row, int offset, int column) {
    return LittleEndian.getFloat(row, offset + slotOffsets[column]);
  }

  public double getDouble(byte[] row, int offset, int column) {
    return LittleEndian.getDouble(row, offset + slotOffsets[column]);
  }

  /** Returns the index in {@code row} at which a string, bytes or list value starts. */
  public int getVariableOffset(byte[] row, int offset, int column) {
    int slot = previousVariableSlots[column];
    return offset
        + (slot < 0 ? getFixedSize() : LittleEndian.getInt(row, offset + slot) & END_OFFSET_MASK);
  }

  /** Returns the size in bytes of a string, bytes or list value. */
  public int getVariableLength(byte[] row, int offset, int column) {
    int end = offset + (getInt(row, offset, column) & END_OFFSET_MASK);
    return end - getVariableOffset(row, offset, column);
  }

  public String getString(byte[] row, int offset, int column) {
    int start = getVariableOffset(row, offset, column);
    return new String(row, start, getVariableLength(row, offset, column), UTF_8);
  }

  public byte[] getBytes(byte[] row, int offset, int column) {
    int start = getVariableOffset(row, offset, column);
    return Arrays.copyOfRange(row, start, start + getVariableLength(row, offset, column));
  }

  /** Returns a {@code list<float32>} without boxing its elements. */
  public float[] getFloatArray(byte[] row, int offset, int column) {
    int start = getVariableOffset(row, offset, column);
    float[] values = new float[getVariableLength(row, offset, column) / Float.BYTES];
    for (int i = 0; i < values.length; i++) {
      values[i] = LittleEndian.getFloat(row, start + i * Float.BYTES);
    }
    return values;
  }

  /**
   * Returns a column of any type as a Boolean, Integer, Long, Float, Double, String, byte[],
   * Instant or a List of these, or null if {@link #isNull} is true.
   */
  public @Nullable Object getValue(byte[] row, int offset, int column) {
    if (isNull(row, offset, column)) {
      return null;
    }
    ValueType type = types[column];
    if (type.isFixedWidth()) {
      return decodeScalar(type, row, offset + slotOffsets[column], 0);
    }
    int position = getVariableOffset(row, offset, column);
    int end = position + getVariableLength(row, offset, column);
    if (!type.isList()) {
      return decodeScalar(type, row, position, end - position);
    }
    ValueType elementType = type.getElementType();
    List<Object> elements = new ArrayList<>();
    while (position < end) {
      int size = elementType.getFixedWidth();
      if (size == 0) {
        size = LittleEndian.getInt(row, position);
        position += Integer.BYTES;
      }
      elements.add(decodeScalar(elementType, row, position, size));
      position += size;
    }
    return elements;
  }

  private static Object decodeScalar(ValueType type, byte[] row, int position, int size) {
    return switch (type) {
      case BOOL -> row[position] != 0;
      case INT32 -> LittleEndian.getInt(row, position);
      case INT64 -> LittleEndian.getLong(row, position);
      case FLOAT32 -> LittleEndian.getFloat(row, position);
      case FLOAT64 -> LittleEndian.getDouble(row, position);
      case TIMESTAMP -> Timestamps.toInstant(LittleEndian.getLong(row, position));
      case STRING -> new String(row, position, size, UTF_8);
      case BYTES -> Arrays.copyOfRange(row, position, position + size);
      default -> throw new IllegalArgumentException(type + " is not a scalar type");
    };
  }
}
