package dev.genlock.core.row;

import dev.genlock.core.error.GenlockException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The unit of timestamps that are written as numbers since the Unix epoch. */
public enum EpochUnit {
  S(6),
  MS(3),
  US(0),
  NS(-3);

  private final int microsExponent;

  EpochUnit(int microsExponent) {
    this.microsExponent = microsExponent;
  }

  /**
   * Converts a number, or each number of a list, to an {@code Instant}, and returns other values as
   * they are.
   *
   * @param unit null to refuse numbers
   */
  public static Object convertNumbers(@Nullable EpochUnit unit, Object value) {
    if (value instanceof List<?> elements) {
      return elements.stream()
          .map(element -> element == null ? null : convertNumbers(unit, element))
          .toList();
    } else if (value instanceof Number number) {
      if (unit == null) {
        throw GenlockException.invalidArgument(
            GenlockException.formatValue(number)
                + " is a timestamp of unknown unit; set --epoch-unit");
      }
      return unit.toInstant(number);
    }
    return value;
  }

  private Instant toInstant(Number value) {
    // The comparisons keep an extreme exponent from being expanded to its digits.
    double magnitude = Math.abs(value.doubleValue()) * Math.pow(10, microsExponent);
    if (magnitude == 0) {
      return Instant.EPOCH;
    } else if (magnitude < Long.MAX_VALUE / 2.0) {
      long micros =
          new BigDecimal(value.toString())
              .scaleByPowerOfTen(microsExponent)
              .setScale(0, RoundingMode.FLOOR)
              .longValueExact();
      if (Timestamps.isInRange(micros)) {
        return Timestamps.toInstant(micros);
      }
    }
    throw GenlockException.invalidArgument(
        GenlockException.formatValue(value) + " " + this + " is outside the years 1 to 9999");
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
