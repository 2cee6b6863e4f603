package dev.genlock.core.image;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.row.Timestamps;
import java.time.Instant;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The period in which one data version of a grouping has every event. It is a statement about the
 * past, so a node that loses the registry keeps its last one, and its aggregates become STALE.
 *
 * @param tableId that of the {@link DataVersion}
 * @param completeSinceMicros a window that starts before this is INCOMPLETE; {@code Long.MIN_VALUE}
 *     admits a lifetime window, and {@code Long.MAX_VALUE} none
 * @param watermarkMicros the time from which the staleness of the aggregates is measured
 */
public record Watermark(int tableId, long completeSinceMicros, long watermarkMicros) {
  /** Stands for {@code --complete-since beginning} in requests. */
  public static final Instant BEGINNING = Instant.parse("0001-01-01T00:00:00Z");

  private static final String BEGINNING_TEXT = "beginning";

  /** Parses {@code beginning}, and leaves any other text to {@code parseTime}. */
  public static Instant parseCompleteSince(String text, Function<String, Instant> parseTime) {
    return text.strip().equalsIgnoreCase(BEGINNING_TEXT) ? BEGINNING : parseTime.apply(text);
  }

  /** Returns a request's time as a value of {@code completeSinceMicros}. */
  public static long toCompleteSinceMicros(Instant time) {
    return time.isAfter(BEGINNING) ? Timestamps.toMicros(time) : Long.MIN_VALUE;
  }

  /**
   * Checks any statement that {@code source} has every event from {@code since} to {@code until}.
   */
  public static void checkCompleteSince(
      SourceDefinition source, String field, @Nullable Instant since, @Nullable Instant until) {
    if (since == null) {
      return;
    }
    if (!source.isEventSource()) {
      throw invalidArgument(
          "%s applies only to event sources, and %s has no event_id"
              .formatted(field, source.name()));
    }
    if (until == null) {
      throw invalidArgument(field + " needs an as-of time, because the load has no rows");
    }
    if (since.isAfter(until)) {
      throw invalidArgument(
          "%s is %s, which is after the period's end, %s".formatted(field, since, until));
    }
  }

  public static String formatCompleteSince(long micros) {
    return micros == Long.MIN_VALUE ? BEGINNING_TEXT : Timestamps.format(micros);
  }
}
