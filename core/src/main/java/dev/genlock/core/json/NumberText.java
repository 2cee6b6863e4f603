package dev.genlock.core.json;

import java.math.BigDecimal;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberInput;

/**
 * Parses a number of JSON or CSV before its declared type is known. The result's {@code
 * doubleValue} is the nearest float64, with the sign of zero. It is a {@code BigDecimal} where a
 * {@code Double} would hide that the number is out of range, or would pass for another integer.
 */
public final class NumberText {
  private static final int MAX_LENGTH = 1000;
  private static final int MAX_LONG_DIGIT_COUNT = 18;

  private NumberText() {}

  /** Returns null if {@code text} is not a decimal number, NaN or an infinity. */
  public static @Nullable Number parseNumber(String text) {
    if (text.length() > MAX_LENGTH) {
      return null;
    }
    boolean integer = true;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '.' || character == 'e' || character == 'E') {
        integer = false;
      } else if ((character < '0' || character > '9') && character != '-' && character != '+') {
        // This also excludes what only Java's parsers accept, such as 5d and 0x1p3.
        return parseNonFinite(text);
      }
    }
    try {
      return integer ? parseInteger(text) : parseReal(text);
    } catch (NumberFormatException e) {
      return null;
    }
  }

  private static Number parseInteger(String text) {
    Number value;
    if (text.length() <= MAX_LONG_DIGIT_COUNT) {
      value = Long.parseLong(text);
    } else {
      value = new BigDecimal(text);
    }
    if (text.charAt(0) == '-' && value.doubleValue() == 0) {
      return -0.0;
    }
    return value;
  }

  private static Number parseReal(String text) {
    double real = NumberInput.parseDouble(text, true);
    if (real != Math.rint(real)) {
      return real;
    }
    BigDecimal decimal = new BigDecimal(text);
    if (Double.isInfinite(real)) {
      return decimal;
    }
    // Text that omits the last digits, or equals a float64, may have been printed from a float64.
    if (decimal.scale() < 0 || decimal.compareTo(new BigDecimal(real)) == 0) {
      return real;
    }
    return decimal;
  }

  /** Returns the NaN or infinity that {@code text} spells in any letter case, or else null. */
  public static @Nullable Double parseNonFinite(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "nan" -> Double.NaN;
      case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      default -> null;
    };
  }
}
