package dev.genlock.core.row;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import java.util.Objects;

/**
 * Accepts exactly the byte sequences that a {@link RowWriter} can produce from valid values, and
 * such source rows with a {@link StreamOrigin} or a legacy stated time.
 */
final class RowValidator {
  private RowValidator() {}

  static void validate(RowLayout layout, byte[] row, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, row.length);
    validateHeader(layout, row, offset, length);
    length -= getStatedTimeSize(row, offset, length) + validateStreamOrigin(row, offset, length);
    if (length > RowLayout.MAX_ROW_SIZE) {
      throw RowWriter.createSizeError(length);
    }
    if (RowHeader.isTombstone(row, offset)) {
      if (length != layout.getHeaderSize()) {
        throw createError("the tombstone has " + length + " bytes");
      }
      return;
    }
    int end = layout.getFixedSize();
    if (length < end) {
      throw createError("it has " + length + " bytes; expected at least " + end);
    }
    validateNulls(layout, row, offset);
    // The slot of a null holds a valid value of its type, so these need not skip nulls.
    for (int column : layout.float32Columns) {
      checkColumn(layout, column, isValidFloat(row, offset + layout.getSlotOffset(column)));
    }
    for (int column : layout.constrainedColumns) {
      ValueType type = layout.getType(column);
      int slot = offset + layout.getSlotOffset(column);
      checkColumn(layout, column, isValidScalar(type, row, slot, type.getFixedWidth()));
    }
    for (int column : layout.variableColumns) {
      int start = end;
      int slotValue = layout.getInt(row, offset, column);
      end = slotValue & RowLayout.END_OFFSET_MASK;
      checkColumn(
          layout,
          column,
          layout.isNull(row, offset, column)
              ? end == start
              : slotValue == end
                  && end >= start
                  && end <= length
                  && isValidValue(layout.getType(column), row, offset + start, end - start));
      if (!layout.isNull(row, offset, column)) {
        layout.checkLength(column, row, offset + start, end - start);
      }
    }
    if (end != length) {
      throw createError("it has " + length + " bytes; expected " + end);
    }
  }

  private static int getStatedTimeSize(byte[] row, int offset, int length) {
    boolean hasFlag =
        (row[offset + RowHeader.FLAGS_OFFSET] & RowHeader.LEGACY_STATED_TIME_FLAG) != 0;
    return hasFlag && length >= RowHeader.SOURCE_HEADER_SIZE + Long.BYTES ? Long.BYTES : 0;
  }

  /** Returns the size of the fields that a {@link StreamOrigin} adds to the row. */
  private static int validateStreamOrigin(byte[] row, int offset, int length) {
    if (!StreamOrigin.isPresent(row, offset)) {
      return 0;
    }
    int fieldSize = StreamOrigin.getFieldSize(row, offset);
    if (length < RowHeader.SOURCE_HEADER_SIZE + fieldSize
        || StreamOrigin.getRecordOffset(row, offset) < 0
        || StreamOrigin.getRecordOffset(row, offset) > StreamOrigin.MAX_OFFSET
        || StreamOrigin.getPartitionTag(row, offset) >= PartitionTags.COUNT
        || !Timestamps.isInRange(StreamOrigin.getOrderMicros(row, offset, length))) {
      throw createError("its stream origin is truncated, or has a field out of range");
    }
    return fieldSize;
  }

  private static void validateNulls(RowLayout layout, byte[] row, int offset) {
    int columnCount = layout.getColumnCount();
    for (int firstColumn = 0; firstColumn < columnCount; firstColumn += Byte.SIZE) {
      int bits = row[offset + layout.getHeaderSize() + (firstColumn >>> 3)] & 0xFF;
      for (; bits != 0; bits &= bits - 1) {
        int column = firstColumn + Integer.numberOfTrailingZeros(bits);
        if (column >= columnCount) {
          throw createError("the null bitmap sets the unused bit " + column);
        }
        int marker = row[offset + layout.getMarkerOffset(column)];
        int slot = offset + layout.getSlotOffset(column);
        checkColumn(
            layout,
            column,
            (marker == 0 || (marker == RowLayout.ERROR_MARKER && !layout.isSource()))
                && isZero(row, slot, layout.getType(column).getFixedWidth() - 1));
      }
    }
  }

  private static void checkColumn(RowLayout layout, int column, boolean valid) {
    if (!valid) {
      throw createError(
          "column " + layout.getName(column) + " is not a canonical " + layout.getType(column));
    }
  }

  private static void validateHeader(RowLayout layout, byte[] row, int offset, int length) {
    if (length < layout.getHeaderSize()) {
      throw createError("it has " + length + " bytes, fewer than its header");
    }
    int tag = RowHeader.getTag(row, offset);
    if (tag != layout.getTag()) {
      throw createError("its tag is %08x; expected %08x".formatted(tag, layout.getTag()));
    }
    int flags = row[offset + RowHeader.FLAGS_OFFSET] & 0xFF;
    int originFlag =
        StreamOrigin.isPresent(row, offset)
            ? RowHeader.STREAM_FLAG | RowHeader.SNAPSHOT_TIME_FLAG
            : RowHeader.LEGACY_STATED_TIME_FLAG;
    int optionalFlags = RowHeader.TOMBSTONE_FLAG | (layout.isSource() ? originFlag : 0);
    if ((flags & ~optionalFlags) != (layout.isSource() ? RowHeader.SOURCE_FLAG : 0)) {
      throw createError("its flags are " + flags);
    }
    long eventTimeMicros = RowHeader.getEventTimeMicros(row, offset);
    long createdTimeMicros = RowHeader.getCreatedTimeMicros(row, offset);
    if (!Timestamps.isInRange(eventTimeMicros) || !Timestamps.isInRange(createdTimeMicros)) {
      throw createError(
          "event time %d or created time %d (microseconds) is outside the years 1 to 9999"
              .formatted(eventTimeMicros, createdTimeMicros));
    }
  }

  private static boolean isValidValue(ValueType type, byte[] row, int position, int length) {
    if (!type.isList()) {
      return isValidScalar(type, row, position, length);
    }
    ValueType elementType = type.getElementType();
    int end = position + length;
    while (position < end) {
      int size = elementType.getFixedWidth();
      if (size == 0) {
        if (end - position < Integer.BYTES) {
          return false;
        }
        size = LittleEndian.getInt(row, position);
        position += Integer.BYTES;
      }
      if (size < 0 || size > end - position || !isValidScalar(elementType, row, position, size)) {
        return false;
      }
      position += size;
    }
    return true;
  }

  private static boolean isValidScalar(ValueType type, byte[] row, int position, int size) {
    return switch (type) {
      case BOOL -> (row[position] & ~1) == 0;
      case FLOAT32 -> isValidFloat(row, position);
      case FLOAT64 ->
          Double.doubleToLongBits(LittleEndian.getDouble(row, position))
              == LittleEndian.getLong(row, position);
      case TIMESTAMP -> Timestamps.isInRange(LittleEndian.getLong(row, position));
      case STRING -> Utf8.isValid(row, position, size);
      default -> true;
    };
  }

  private static boolean isValidFloat(byte[] row, int position) {
    int bits = LittleEndian.getInt(row, position);
    return Float.floatToIntBits(Float.intBitsToFloat(bits)) == bits;
  }

  private static boolean isZero(byte[] row, int position, int length) {
    for (int i = 0; i < length; i++) {
      if (row[position + i] != 0) {
        return false;
      }
    }
    return true;
  }

  private static GenlockException createError(String reason) {
    return GenlockException.invalidArgument("malformed row: " + reason);
  }
}
