package dev.genlock.ingest.file;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.core.json.NumberText;
import dev.genlock.core.row.EpochUnit;
import dev.genlock.core.row.ValueText;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Applies the {@link FileOptions} to a value of a file, and converts it to its field's type. */
record FieldConverter(FileOptions options) {
  /** Converts a value of JSON or Parquet. */
  @Nullable Object convertValue(Field field, @Nullable Object value) {
    if (value == null) {
      return null;
    } else if (field.kind() == Field.Kind.UNTYPED) {
      return createUntypedValue(value);
    } else if (hasType(value, field.type())) {
      return value;
    }
    try {
      boolean temporal = field.type().getElementType() == ValueType.TIMESTAMP;
      return ValueText.convertValue(
          field.type(), temporal ? convertEpochTimes(field.type(), value) : value);
    } catch (GenlockException e) {
      throw e.withContext("column " + field.name());
    }
  }

  /** Converts a CSV cell. */
  @Nullable Object convertCell(Field field, String cell) {
    String text = cell.strip();
    if (text.isEmpty() || options.nullTexts().contains(text)) {
      return null;
    } else if (field.kind() == Field.Kind.UNTYPED) {
      return new UntypedValue(text, false);
    } else if ((field.kind() == Field.Kind.IDENTITY || field.kind() == Field.Kind.NULLABLE_KEY)
        && field.type() == ValueType.STRING) {
      try {
        ValueText.checkNotRounded(text);
      } catch (GenlockException e) {
        throw e.withContext("column " + field.name());
      }
    }
    return convertValue(field, text);
  }

  private static UntypedValue createUntypedValue(Object value) {
    return switch (value) {
      case Number _, Boolean _, List<?> _, Map<?, ?> _ ->
          new UntypedValue(JsonCodec.writeData(value), false);
      case byte[] bytes -> new UntypedValue(Base64.getEncoder().encodeToString(bytes), true);
      default -> new UntypedValue(value.toString(), true);
    };
  }

  private Object convertEpochTimes(ValueType type, Object value) {
    Object parsed = value;
    if (value instanceof String text) {
      ValueText.checkNotRounded(text);
      parsed = type.isList() ? ValueText.parseList(type, text) : NumberText.parseNumber(text);
    }
    return parsed instanceof Number || parsed instanceof List
        ? EpochUnit.convertNumbers(options.epochUnit(), parsed)
        : value;
  }

  private static boolean hasType(Object value, ValueType type) {
    return switch (type) {
      case BOOL -> value instanceof Boolean;
      case INT32 -> value instanceof Integer;
      case INT64 -> value instanceof Long;
      case FLOAT32 -> value instanceof Float;
      case FLOAT64 -> value instanceof Double;
      case STRING -> value instanceof String;
      default -> false;
    };
  }
}
