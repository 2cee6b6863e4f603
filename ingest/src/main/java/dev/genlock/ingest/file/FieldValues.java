package dev.genlock.ingest.file;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.ValueCoercion;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Converts a value from a file to its field's type. It parses text and leaves the rest to {@link
 * ValueCoercion}. SQL casts are not used, because they round 1.9 to 2.
 */
final class FieldValues {
  static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private static final int MAX_NUMBER_LENGTH = 400;
  private static final int MAX_SAFE_DIGIT_COUNT = 18;
  private static final Pattern THOUSANDS_POINT = Pattern.compile("[+-]?[1-9]\\d{0,2}\\.000");

  private FieldValues() {}

  static @Nullable Object convertValue(Field field, @Nullable Object value) {
    if (value == null || hasType(value, field.type())) {
      return value;
    }
    if (field.untyped()) {
      return value instanceof String text ? text : JSON.writeValueAsString(value);
    }
    try {
      ValueType type = field.type();
      if (type == ValueType.STRING && isInteger(value)) {
        return value.toString();
      }
      return ValueCoercion.coerce(
          type, value instanceof String text ? parseText(type, text) : value);
    } catch (GenlockException e) {
      throw e.withContext("column " + field.name());
    }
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

  /** Returns the value that {@code text} spells, or the text itself. */
  private static Object parseText(ValueType type, String text) {
    return switch (type) {
      case STRING, BYTES, TIMESTAMP -> text;
      case BOOL ->
          switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "t", "yes", "y", "1", "1.0" -> true;
            case "false", "f", "no", "n", "0", "0.0" -> false;
            default -> text;
          };
      case INT32, INT64 -> parseInteger(type, text);
      case FLOAT32, FLOAT64 -> parseReal(type, text);
      default -> {
        try {
          Object list = JSON.readValue(text, Object.class);
          yield list == null ? text : list;
        } catch (JacksonException e) {
          throw invalidArgument(
              formatValue(text) + " is not a valid " + type + "; expected a JSON array");
        }
      }
    };
  }

  private static Number parseInteger(ValueType type, String text) {
    checkNumberCharacters(type, text);
    try {
      if (text.length() <= MAX_SAFE_DIGIT_COUNT
          && text.chars().allMatch(c -> c >= '0' && c <= '9')) {
        return Long.parseLong(text);
      }
      if (THOUSANDS_POINT.matcher(text).matches()) {
        throw invalidArgument(
            formatValue(text) + " is ambiguous, because the point may separate thousands");
      }
      return new BigDecimal(text);
    } catch (NumberFormatException e) {
      throw createNumberError(type, text);
    }
  }

  private static double parseReal(ValueType type, String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "nan" -> Double.NaN;
      case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      default -> parseFiniteReal(type, text);
    };
  }

  private static double parseFiniteReal(ValueType type, String text) {
    checkNumberCharacters(type, text);
    try {
      double value = Double.parseDouble(text);
      if (Double.isInfinite(value)) {
        throw invalidArgument(formatValue(text) + " is outside the range of " + type);
      }
      return value;
    } catch (NumberFormatException e) {
      throw createNumberError(type, text);
    }
  }

  /** Excludes what only Java's parsers accept, such as {@code 5d} and {@code 0x1p3}. */
  private static void checkNumberCharacters(ValueType type, String text) {
    for (int index = 0; index < text.length(); index++) {
      if (index == MAX_NUMBER_LENGTH || "0123456789.-+eE".indexOf(text.charAt(index)) < 0) {
        throw createNumberError(type, text);
      }
    }
  }

  private static GenlockException createNumberError(ValueType type, String text) {
    return invalidArgument(
        "%s is not a valid %s; expected a number such as -1234%s, without thousands separators"
            .formatted(
                formatValue(text),
                type,
                type == ValueType.INT32 || type == ValueType.INT64
                    ? ""
                    : ".5, with a decimal point"));
  }

  private static boolean isInteger(Object value) {
    return value instanceof Long
        || value instanceof Integer
        || value instanceof Short
        || value instanceof Byte
        || value instanceof BigInteger;
  }
}
