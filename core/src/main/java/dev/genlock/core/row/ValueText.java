package dev.genlock.core.row;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.core.json.NumberText;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Converts values whose writer does not distinguish text from other types: those of files, and
 * keys. It parses text and leaves the conversion to {@link ValueCoercion}.
 */
public final class ValueText {
  private static final Pattern THOUSANDS_POINT = Pattern.compile("[+-]?[1-9]\\d{0,2}\\.000");

  /**
   * Excel writes an integer of 12 or more digits with an exponent and 6 digits, and LibreOffice one
   * of 16 or more with 15 digits.
   */
  private static final Pattern SPREADSHEET_NUMBER =
      Pattern.compile("-?\\d(([.,]\\d{1,5})?E\\+0?1[1-4]|([.,]\\d{1,14})?E\\+0?(1[5-9]|[2-9]\\d))");

  private ValueText() {}

  /** Like {@link ValueCoercion#coerce}, but text may spell any type, and an integer a string. */
  public static Object convertValue(ValueType type, Object value) {
    if (type == ValueType.STRING && isInteger(value)) {
      return value.toString();
    }
    Object parsed = value instanceof String text ? parseText(type, text) : value;
    return ValueCoercion.coerce(type, ValueCoercion.decodeInput(type, parsed));
  }

  /** Refuses an identifier or integer that a spreadsheet has replaced with a rounded number. */
  public static void checkNotRounded(String text) {
    if (text.indexOf('+') > 0 && SPREADSHEET_NUMBER.matcher(text).matches()) {
      throw invalidArgument(
          formatValue(text)
              + " has lost its last digits, as when a spreadsheet saves a long number; export the"
              + " column as text");
    }
  }

  /** Returns the value that {@code text} spells, or the text itself. */
  private static @Nullable Object parseText(ValueType type, String text) {
    return switch (type) {
      case STRING, BYTES, TIMESTAMP -> text;
      case BOOL ->
          switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "t", "yes", "y", "1", "1.0" -> true;
            case "false", "f", "no", "n", "0", "0.0" -> false;
            default -> text;
          };
      case INT32, INT64 -> parseInteger(type, text.strip());
      case FLOAT32, FLOAT64 -> parseNumber(type, text.strip(), ".5, with a decimal point");
      default -> parseList(type, text);
    };
  }

  private static Number parseInteger(ValueType type, String text) {
    checkNotRounded(text);
    if (text.endsWith(".000") && THOUSANDS_POINT.matcher(text).matches()) {
      throw invalidArgument(
          formatValue(text) + " is ambiguous, because the point may separate thousands");
    }
    return parseNumber(type, text, "");
  }

  private static Number parseNumber(ValueType type, String text, String exampleSuffix) {
    Number number = NumberText.parseNumber(text);
    if (number == null) {
      throw invalidArgument(
          "%s is not a valid %s; expected a number such as -1234%s, without thousands separators"
              .formatted(formatValue(text), type, exampleSuffix));
    }
    return number;
  }

  /** Parses a JSON array, without converting its elements. */
  public static @Nullable Object parseList(ValueType type, String text) {
    try {
      return JsonCodec.getDataReader().readValue(text);
    } catch (JacksonException | GenlockException e) {
      throw invalidArgument(
          formatValue(text) + " is not a valid " + type + "; expected a JSON array");
    }
  }

  private static boolean isInteger(Object value) {
    return ValueCoercion.isIntegerType(value)
        || value instanceof BigInteger
        || (value instanceof BigDecimal decimal && decimal.scale() == 0);
  }
}
