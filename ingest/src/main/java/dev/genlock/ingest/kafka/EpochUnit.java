package dev.genlock.ingest.kafka;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.Timestamps;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.Locale;

/** The unit of timestamps that records hold as numbers since the Unix epoch. */
public enum EpochUnit {
  S(6),
  MS(3),
  US(0),
  NS(-3);

  private final int microsExponent;

  EpochUnit(int microsExponent) {
    this.microsExponent = microsExponent;
  }

  Instant toInstant(Number value) {
    try {
      return Timestamps.toInstant(
          new BigDecimal(value.toString())
              .scaleByPowerOfTen(microsExponent)
              .setScale(0, RoundingMode.FLOOR)
              .longValueExact());
    } catch (ArithmeticException | NumberFormatException error) {
      throw GenlockException.invalidArgument(
          GenlockException.formatValue(value) + " " + this + " is outside the years 1 to 9999");
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
