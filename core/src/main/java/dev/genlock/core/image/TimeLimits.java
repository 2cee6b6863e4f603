package dev.genlock.core.image;

/** Limits on wall-clock times that clients and store nodes both apply. */
public final class TimeLimits {
  /** A row whose event time is later than cluster time plus this is refused. */
  public static final long MAX_FUTURE_MICROS = 5 * 60 * 1_000_000L;

  /** A wall clock that is within this of cluster time counts as correct. */
  public static final long MAX_CLOCK_SKEW_MICROS = 250_000;

  private TimeLimits() {}
}
