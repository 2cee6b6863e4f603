package dev.genlock.registry.catalog.continuity;

/**
 * The start of a partition that is not known to have been read from position 0.
 *
 * @param position every record from here on is delivered or recorded as missing
 * @param timeMicros no undelivered record before {@code position} is newer
 */
public record LateStart(long position, long timeMicros, Kind kind) {
  public enum Kind {
    /** A writer has stated its start. */
    STATED,
    /** The generation's first stream has stated none, so it counts from its first checkpoint. */
    UNSTATED,
    /** A later stream has stated none. It may have taken over an earlier one, as in a rescaling. */
    CONTINUED
  }
}
