package dev.genlock.core.definition;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.genlock.core.error.GenlockException;
import java.util.List;
import java.util.Locale;

/**
 * The functions of a windowed aggregate. Values are ordered numerically, with -0.0 before 0.0 and
 * distinct from it, or by their unsigned bytes. Events are ordered by event time, then by id.
 *
 * <p>The <i>additive</i> functions, {@link #SUM}, {@link #MEAN}, {@link #VARIANCE} and {@link
 * #DECAYED_SUM}, convert a float {@code x} to the integer {@code rint(x * scale)}, where {@code
 * scale} is {@code 10^decimals}, and add exactly. An input is out of range unless {@code abs(x *
 * scale) < 2^63}. The first three take integers as they are, with a {@code scale} of 1. In the
 * formulas below, {@code round} gives the nearest float64, and each division is in float64.
 */
public enum AggregateFunction {
  /** The number of inputs. */
  COUNT,
  /** {@code round(sum) / scale}. A sum of integers is an int64, and fails while it exceeds one. */
  SUM,
  /** {@code round(sum) / scale / count}. */
  MEAN,
  /** {@code round(count * sumOfSquares - sum^2) / count / count / scale / scale}. */
  VARIANCE,
  MIN,
  MAX,
  FIRST,
  LAST,
  /** The inputs of the newest {@code limit} events, newest first. */
  LAST_N,
  /** The {@code limit} values that occurred most recently, newest first. */
  LAST_DISTINCT,
  /** The {@code limit} most frequent values. Ties ascend by value. */
  TOP_K,
  DISTINCT_COUNT,
  /** The estimate of a HyperLogLog sketch with 4,096 registers: a standard error of 1.6%. */
  APPROX_DISTINCT,
  /** The input at the nearest rank as a float64, rounded to 8 significant bits: within 0.4%. */
  APPROX_PERCENTILE,
  /**
   * The sum of the inputs, each halved for every {@code half_life} of its age. It fails while an
   * event is dated more than 30 whole half-lives after the read time.
   */
  DECAYED_SUM;

  /** A tile with more distinct values fails a function that {@link #limitsTileValues}. */
  public static final int MAX_TILE_VALUE_COUNT = 4096;

  /** Parses the name used in definition files, in any letter case. */
  @JsonCreator
  public static AggregateFunction parse(String text) {
    for (AggregateFunction function : values()) {
      if (function.name().equalsIgnoreCase(text.strip())) {
        return function;
      }
    }
    throw GenlockException.invalidArgument(
        GenlockException.formatValue(text)
            + " is not a function; expected one of "
            + List.of(values()));
  }

  /** Returns the name used in definition files. */
  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  public boolean isAdditive() {
    return this == SUM || this == MEAN || this == VARIANCE || this == DECAYED_SUM;
  }

  public boolean returnsList() {
    return this == LAST_N || this == LAST_DISTINCT || this == TOP_K;
  }

  /** Returns whether the number of distinct values in one tile is limited. */
  public boolean limitsTileValues() {
    return this == TOP_K || this == DISTINCT_COUNT;
  }

  public boolean acceptsType(ValueType type) {
    boolean isNumber =
        switch (type) {
          case INT32, INT64, FLOAT32, FLOAT64 -> true;
          default -> false;
        };
    return switch (this) {
      case COUNT, FIRST, LAST -> true;
      case SUM, MEAN, VARIANCE, APPROX_PERCENTILE, DECAYED_SUM -> isNumber;
      case MIN, MAX -> type.isFixedWidth();
      case LAST_N, LAST_DISTINCT, TOP_K, DISTINCT_COUNT, APPROX_DISTINCT -> !type.isList();
    };
  }
}
