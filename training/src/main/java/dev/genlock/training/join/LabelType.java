package dev.genlock.training.join;

import static dev.genlock.core.error.GenlockException.formatValue;

import dev.genlock.ingest.file.UntypedValue;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the type of an undeclared column of text files: BIGINT, DOUBLE or BOOLEAN if every value
 * is written as one and keeps its digits, and otherwise VARCHAR. A JSON string is never converted,
 * nor is an identifier such as {@code 007} or {@code +15550100123}.
 */
final class LabelType {
  private static final Pattern INTEGER = Pattern.compile("0|-?[1-9]\\d{0,18}");
  private static final Pattern NON_FINITE = Pattern.compile("(?i)nan|[-+]?inf(inity)?");
  private static final Pattern REAL =
      Pattern.compile(
          "(?i)(?!\\+\\d{7,}$)[-+]?((0|[1-9]\\d{0,99})(\\.\\d{0,400})?|\\.\\d{1,400})(e[-+]?\\d{1,3})?");
  private static final Pattern DIGITS_AND_SEPARATORS = Pattern.compile("[-+]?\\d[\\d.,\\p{Z}]*");
  private static final Pattern NUMBER = Pattern.compile("[-+]?\\d+(\\.\\d*)?");
  private static final Pattern THOUSANDS_POINT = Pattern.compile("-?[1-9]\\d{0,2}\\.\\d{3}");

  private boolean allIntegers = true;
  private boolean allReals = true;
  private boolean allBooleans = true;
  private long valueCount;
  private long numberLikeCount;
  private @Nullable String firstNonNumber;
  private @Nullable String firstWithPoint;
  private boolean allPointsMaySeparateThousands = true;

  void addValue(UntypedValue value) {
    String text = value.text();
    valueCount++;
    if (value.isString()) {
      allIntegers = false;
      allReals = false;
      allBooleans = false;
      firstNonNumber = firstNonNumber == null ? text : firstNonNumber;
      return;
    }
    allIntegers = allIntegers && isInt64(text);
    allReals = allReals && isFloat64(text);
    allBooleans = allBooleans && (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"));
    numberLikeCount += DIGITS_AND_SEPARATORS.matcher(text).matches() ? 1 : 0;
    if (firstNonNumber == null && !NUMBER.matcher(text).matches() && !isFloat64(text)) {
      firstNonNumber = text;
    }
    if (allPointsMaySeparateThousands && text.indexOf('.') >= 0) {
      allPointsMaySeparateThousands = THOUSANDS_POINT.matcher(text).matches();
      firstWithPoint = firstWithPoint == null ? text : firstWithPoint;
    }
  }

  String getSqlType() {
    if (valueCount == 0) {
      return "VARCHAR";
    } else if (allIntegers) {
      return "BIGINT";
    } else if (allReals) {
      return "DOUBLE";
    }
    return allBooleans ? "BOOLEAN" : "VARCHAR";
  }

  /** Returns why the type may not be the intended one. */
  Optional<String> findWarning(String name) {
    if (firstNonNumber != null && 2 * numberLikeCount > valueCount) {
      return Optional.of(
          "column %s is text, because %s is not a number such as -1234.5; correct it, or use --null-value"
              .formatted(formatValue(name), formatValue(firstNonNumber)));
    } else if (allReals && firstWithPoint != null && allPointsMaySeparateThousands) {
      return Optional.of(
          "in column %s, the point of %s is read as a decimal point, but may separate thousands"
              .formatted(formatValue(name), formatValue(firstWithPoint)));
    }
    return Optional.empty();
  }

  private static boolean isInt64(String text) {
    return INTEGER.matcher(text).matches()
        && new BigDecimal(text).toBigInteger().bitLength() < Long.SIZE;
  }

  /** Returns whether the nearest float64, printed to as many digits, is the same number. */
  private static boolean isFloat64(String text) {
    if (!REAL.matcher(text).matches()) {
      return NON_FINITE.matcher(text).matches();
    }
    BigDecimal decimal = new BigDecimal(text);
    double real = decimal.doubleValue();
    return Double.isFinite(real)
        && (BigDecimal.valueOf(real).compareTo(decimal) == 0
            || new BigDecimal(real, new MathContext(decimal.precision())).compareTo(decimal) == 0);
  }
}
