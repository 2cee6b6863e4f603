package dev.genlock.store.events;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The backoff of a summary that the {@link SummaryBudget} has denied since its last complete build.
 * Times are in cluster time, which can step back.
 *
 * @param oversizedMicros when it last exceeded the budget's limit alone, or null
 */
record SummaryDenial(long deniedMicros, long delayMicros, @Nullable Long oversizedMicros) {
  static final SummaryDenial NONE = new SummaryDenial(0, 0, null);
  static final long MAX_DELAY_MICROS = TimeUnit.SECONDS.toMicros(30);

  /** A key can shrink, so after this time its summary may cause evictions again. */
  static final long OVERSIZED_EXPIRY_MICROS = TimeUnit.HOURS.toMicros(1);

  private static final long MIN_DELAY_MICROS = TimeUnit.MILLISECONDS.toMicros(50);

  /** Returns the backoff after another denial at {@code nowMicros}. */
  SummaryDenial addDenial(long nowMicros, boolean isOversized) {
    return isOversized
        ? new SummaryDenial(nowMicros, MAX_DELAY_MICROS, nowMicros)
        : new SummaryDenial(
            nowMicros,
            Math.clamp(2 * delayMicros, MIN_DELAY_MICROS, MAX_DELAY_MICROS),
            oversizedMicros);
  }

  boolean allowsBuild(long nowMicros) {
    return Math.abs(nowMicros - deniedMicros) >= delayMicros;
  }

  /** Returns false if evicting other summaries would not make enough room. */
  boolean allowsEviction(long nowMicros) {
    return oversizedMicros == null
        || Math.abs(nowMicros - oversizedMicros) >= OVERSIZED_EXPIRY_MICROS;
  }
}
