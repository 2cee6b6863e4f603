package dev.genlock.aggregate;

import static dev.genlock.core.error.GenlockException.invalidArgument;
import static dev.genlock.core.error.GenlockException.limitExceeded;

import dev.genlock.core.definition.Aggregation;
import dev.genlock.core.definition.Durations;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The events that a read includes: at the time {@code T}, those dated at or after {@code floor((T -
 * length) / step) * step}. There is no upper bound. A <i>tile</i> is one step's interval.
 * Immutable.
 */
public final class Window {
  public static final int MAX_STEP_COUNT = 400;

  /** Includes every event, in one tile. */
  public static final Window LIFETIME = new Window(0, 0);

  private static final int MIN_DEFAULT_STEP_COUNT = 24;
  private static final long[] DEFAULT_STEP_SECONDS = {1, 10, 60, 600, 3600, 21_600, 86_400};

  final long lengthMicros;

  /** Zero for {@link #LIFETIME}. */
  final long stepMicros;

  private Window(long lengthMicros, long stepMicros) {
    this.lengthMicros = lengthMicros;
    this.stepMicros = stepMicros;
  }

  /**
   * Returns a window whose step is the largest of 1s, 10s, 1m, 10m, 1h, 6h and 1d that is at most
   * 1/24 of {@code length}. If none is, the step is 1s, or {@code length} if that is shorter.
   */
  public static Window of(Duration length) {
    long lengthMicros = toMicros("window", length);
    return create(
        lengthMicros,
        LongStream.of(DEFAULT_STEP_SECONDS)
            .map(TimeUnit.SECONDS::toMicros)
            .filter(step -> step * MIN_DEFAULT_STEP_COUNT <= lengthMicros)
            .max()
            .orElse(Math.min(lengthMicros, TimeUnit.SECONDS.toMicros(1))));
  }

  public static Window of(Duration length, Duration step) {
    return create(toMicros("window", length), toMicros("step", step));
  }

  public static Window of(Aggregation aggregation) {
    if (aggregation.window() == null) {
      return LIFETIME;
    }
    return aggregation.step() == null
        ? of(aggregation.window())
        : of(aggregation.window(), aggregation.step());
  }

  private static Window create(long lengthMicros, long stepMicros) {
    if (stepMicros > lengthMicros) {
      throw invalidArgument(
          "step is %s; expected at most the window, %s"
              .formatted(formatMicros(stepMicros), formatMicros(lengthMicros)));
    }
    long stepCount = Math.ceilDiv(lengthMicros, stepMicros);
    if (stepCount > MAX_STEP_COUNT) {
      throw limitExceeded(
          "window %s has %d steps of %s; the limit is %d, so set a longer step"
              .formatted(
                  formatMicros(lengthMicros), stepCount, formatMicros(stepMicros), MAX_STEP_COUNT));
    }
    return new Window(lengthMicros, stepMicros);
  }

  /** Returns the earliest event time that a read at {@code readMicros} includes. */
  public long getStartMicros(long readMicros) {
    return stepMicros == 0 ? Long.MIN_VALUE : getStartTile(readMicros) * stepMicros;
  }

  /** Returns an age that no included event reaches, or null for {@link #LIFETIME}. */
  public @Nullable Duration getMaxAge() {
    return stepMicros == 0 ? null : Duration.ofMillis((lengthMicros + stepMicros) / 1000);
  }

  /** Returns the index of the first tile that a read at {@code readMicros} includes. */
  long getStartTile(long readMicros) {
    return stepMicros == 0 ? 0 : Math.floorDiv(readMicros - lengthMicros, stepMicros);
  }

  static long toMicros(String field, Duration duration) {
    Durations.checkRange(field, duration);
    return TimeUnit.MICROSECONDS.convert(duration);
  }

  static String formatMicros(long micros) {
    return Durations.format(Duration.ofMillis(micros / 1000));
  }

  @Override
  public String toString() {
    return stepMicros == 0
        ? "lifetime"
        : formatMicros(lengthMicros) + " in steps of " + formatMicros(stepMicros);
  }
}
