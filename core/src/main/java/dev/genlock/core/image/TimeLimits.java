package dev.genlock.core.image;

/** Limits on wall-clock times that clients and store nodes both apply. */
public final class TimeLimits {
  /** A row whose event time is later than cluster time plus this is refused. */
  public static final long MAX_FUTURE_MICROS = 5 * 60 * 1_000_000L;

  private TimeLimits() {}
}
