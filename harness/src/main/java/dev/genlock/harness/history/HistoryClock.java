package dev.genlock.harness.history;

import dev.genlock.core.image.TimeLimits;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * A history's time in nanoseconds since the Unix epoch. It ignores steps of the wall clock, so the
 * processes of a machine that share {@code offsetNanos} record their calls in the true order.
 *
 * @param offsetNanos the history's time minus {@link System#nanoTime}
 */
public record HistoryClock(long offsetNanos) implements LongSupplier {
  /** Returns a clock that starts at the wall time. */
  public static HistoryClock create() {
    // A delay between the two readings lowers the offset, so the highest one is the most exact.
    return new HistoryClock(
        LongStream.generate(
                () -> ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()) - System.nanoTime())
            .limit(1000)
            .max()
            .orElseThrow());
  }

  @Override
  public long getAsLong() {
    return System.nanoTime() + offsetNanos;
  }

  /** Describes the distance of the wall clock, which cluster time follows, if it is too large. */
  public Optional<String> describeWallClockStep() {
    long stepMicros = (create().offsetNanos - offsetNanos) / 1000;
    return Math.abs(stepMicros) <= TimeLimits.MAX_CLOCK_SKEW_MICROS
        ? Optional.empty()
        : Optional.of(
            ("CLOCK: this machine's wall clock moved by %+d ms during the run, as after a"
                    + " suspension, so violations that depend on a row's age may be false; run again")
                .formatted(Math.round(stepMicros / 1000.0)));
  }
}
