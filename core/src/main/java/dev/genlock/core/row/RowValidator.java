package dev.genlock.core.row;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import java.util.Objects;

/** Accepts exactly the byte sequences that a {@link RowWriter} can produce from valid values. */
final class RowValidator {
  private RowValidator() {}

  static void validate(RowLayout layout, byte[] row, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, row.length);
    if (length > RowLayout.MAX_ROW_SIZE) {
      throw RowWriter.createSizeError(length);
    }
    validateHeader(layout, row, offset, length);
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
    int columnCount = layout.getColumnCount();
    for (int bit = columnCount; (bit & 7) != 0; bit++) {
      if (layout.isNull(row, offset, bit)) {
        throw createError("the null bitmap sets the unused bit " + bit);
      }
    }
    for (int column = 0; column < columnCount; column++) {
      ValueType type = layout.getType(column);
      boolean isNull = layout.isNull(row, offset, column);
      int marker = row[offset + layout.getMarkerOffset(column)];
      boolean validMarker =
          marker == 0 || (isNull && marker == RowLayout.ERROR_MARKER && !layout.isSource());
      boolean valid;
      if (type.isFixedWidth()) {
        int slot = offset + layout.getSlotOffset(column);
        valid =
            isNull
                ? validMarker && isZero(row, slot, type.getFixedWidth() - 1)
                : isValidScalar(type, row, slot, type.getFixedWidth());
      } else {
        int start = end;
        end = layout.getInt(row, offset, column) & RowLayout.END_OFFSET_MASK;
        valid =
            validMarker
                && end >= start
                && end <= length
                && (isNull ? end == start : isValidValue(type, row, offset + start, end - start));
      }
      if (!valid) {
        throw createError("column " + layout.getName(column) + " is not a canonical " + type);
      }
    }
    if (end != length) {
      throw createError("it has " + length + " bytes; expected " + end);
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
    int flags = row[offset + RowHeader.FLAGS_OFFSET];
    if ((flags & ~RowHeader.TOMBSTONE_FLAG) != (layout.isSource() ? RowHeader.SOURCE_FLAG : 0)) {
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
      case FLOAT32 ->
          Float.floatToIntBits(LittleEndian.getFloat(row, position))
              == LittleEndian.getInt(row, position);
      case FLOAT64 ->
          Double.doubleToLongBits(LittleEndian.getDouble(row, position))
              == LittleEndian.getLong(row, position);
      case TIMESTAMP -> Timestamps.isInRange(LittleEndian.getLong(row, position));
      case STRING -> Utf8.isValid(row, position, size);
      default -> true;
    };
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
