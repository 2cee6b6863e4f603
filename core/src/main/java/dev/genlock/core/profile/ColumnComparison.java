package dev.genlock.core.profile;

import java.math.BigDecimal;
import java.math.MathContext;
import org.jspecify.annotations.Nullable;

/**
 * The values of one column in a load, beside the served ones.
 *
 * @param measure what the quantiles are of: {@code value}, {@code mean magnitude} for a list of
 *     numbers, {@code epoch seconds} for a timestamp, or else {@code bytes}
 * @param served null if no served row has the column
 */
public record ColumnComparison(
    String name, String measure, Distribution loaded, @Nullable Distribution served) {
  /**
   * The quantiles are of a sample of the finite values, and null if there is none.
   *
   * @param rowCount the rows of the files, or the served rows that were read; without deletes
   */
  public record Distribution(
      long rowCount,
      long nullCount,
      @Nullable Double p1,
      @Nullable Double p50,
      @Nullable Double p99) {
    public double computeNullFraction() {
      return rowCount == 0 ? 0 : (double) nullCount / rowCount;
    }

    /** Returns for example {@code 2% null, p1 3, p50 540, p99 1790}. */
    public String formatText() {
      return formatNumber(100 * computeNullFraction())
          + "% null"
          + (p1 == null || p50 == null || p99 == null
              ? ""
              : ", p1 %s, p50 %s, p99 %s"
                  .formatted(formatNumber(p1), formatNumber(p50), formatNumber(p99)));
    }
  }

  /** Keeps four significant digits, or all of an integer below 10^15. */
  static String formatNumber(double number) {
    if (Math.abs(number) >= 1000 && Math.abs(number) < 1e15) {
      return Long.toString(Math.round(number));
    }
    BigDecimal rounded = new BigDecimal(number, new MathContext(4)).stripTrailingZeros();
    return Math.abs(number) < 1000 && Math.abs(number) >= 1e-6
        ? rounded.toPlainString()
        : rounded.toString();
  }
}
