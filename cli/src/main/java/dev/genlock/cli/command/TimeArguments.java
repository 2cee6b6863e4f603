package dev.genlock.cli.command;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.row.Timestamps;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Parses the options that are times. Each method returns null for an absent option. */
public final class TimeArguments {
  private TimeArguments() {}

  public static @Nullable Instant parseTime(String option, @Nullable String text) {
    return text == null ? null : parseGivenTime(option, text);
  }

  /** Also accepts {@code beginning}. */
  public static @Nullable Instant parseCompleteSince(@Nullable String text) {
    return text == null
        ? null
        : Watermark.parseCompleteSince(text, time -> parseGivenTime("--complete-since", time));
  }

  private static Instant parseGivenTime(String option, String text) {
    try {
      return Timestamps.toInstant(Timestamps.parseMicros(text));
    } catch (GenlockException e) {
      throw e.withContext(option);
    }
  }
}
