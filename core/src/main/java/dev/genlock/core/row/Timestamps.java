package dev.genlock.core.row;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Conversions of timestamps, which are microseconds since the Unix epoch in the years 1 to 9999.
 */
public final class Timestamps {
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long MIN_SECONDS = Instant.parse("0001-01-01T00:00:00Z").getEpochSecond();
  private static final long MAX_SECONDS = Instant.parse("9999-12-31T23:59:59Z").getEpochSecond();
  public static final long MIN_MICROS = MIN_SECONDS * MICROS_PER_SECOND;
  private static final Pattern SYNTAX =
      Pattern.compile(
          "(\\d{4})[-/](\\d{1,2})[-/](\\d{1,2})"
              + "(?:[T ](\\d{1,2}):(\\d{2})(?::(\\d{2})(?:[.,](\\d{1,9}))?)?"
              + " ?(?:Z|UTC|GMT|([+-]\\d{2}(?::?\\d{2})?))?)?",
          Pattern.CASE_INSENSITIVE);

  private Timestamps() {}

  public static boolean isInRange(long micros) {
    return micros >= MIN_MICROS && micros < (MAX_SECONDS + 1) * MICROS_PER_SECOND;
  }

  /** Returns the start of the millisecond that contains {@code micros}. */
  public static long truncateToMillis(long micros) {
    return micros - Math.floorMod(micros, 1000);
  }

  /** Returns the last microsecond of the millisecond that contains {@code micros}. */
  public static long roundUpToEndOfMillisecond(long micros) {
    return truncateToMillis(micros) + 999;
  }

  /** Truncates {@code instant} to microseconds, and rejects it if it is out of range. */
  public static long toMicros(Instant instant) {
    long seconds = instant.getEpochSecond();
    if (seconds < MIN_SECONDS || seconds > MAX_SECONDS) {
      throw invalidArgument("timestamp " + instant + " is outside the years 1 to 9999");
    }
    return seconds * MICROS_PER_SECOND + instant.getNano() / 1000;
  }

  public static Instant toInstant(long micros) {
    return Instant.ofEpochSecond(
        Math.floorDiv(micros, MICROS_PER_SECOND), Math.floorMod(micros, MICROS_PER_SECOND) * 1000);
  }

  /** Formats {@code micros} as RFC 3339 in UTC. */
  public static String format(long micros) {
    return toInstant(micros).toString();
  }

  /**
   * Parses RFC 3339 and its unambiguous variants: a space for the T, slashes in a date that starts
   * with the year, and no seconds, time or zone. A time without a zone is UTC.
   */
  public static long parseMicros(String text) {
    Matcher matcher = SYNTAX.matcher(text.strip());
    if (!matcher.matches()) {
      throw invalidArgument(
          formatValue(text)
              + " is not a timestamp; expected RFC 3339, such as 2027-01-07T12:00:00Z");
    }
    String fraction = matcher.group(7);
    String zone = matcher.group(8);
    try {
      int nanos = fraction == null ? 0 : Integer.parseInt((fraction + "00000000").substring(0, 9));
      return toMicros(
          LocalDate.of(parseGroup(matcher, 1), parseGroup(matcher, 2), parseGroup(matcher, 3))
              .atTime(
                  LocalTime.of(
                      parseGroup(matcher, 4),
                      parseGroup(matcher, 5),
                      parseGroup(matcher, 6),
                      nanos))
              .toInstant(zone == null ? ZoneOffset.UTC : ZoneOffset.of(zone)));
    } catch (DateTimeException e) {
      throw invalidArgument(formatValue(text) + " is not a timestamp: " + e.getMessage());
    }
  }

  private static int parseGroup(Matcher matcher, int group) {
    String digits = matcher.group(group);
    return digits == null ? 0 : Integer.parseInt(digits);
  }
}
