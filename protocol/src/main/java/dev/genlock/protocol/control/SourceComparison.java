package dev.genlock.protocol.control;

/**
 * Asks the primaries whether an older generation of a source holds the rows of a newer one with the
 * same keys. A row is missed if the older generation has none for its key, or one dated more than
 * {@link #TOLERANCE_MICROS} earlier.
 *
 * @param replacedMicros the event time up to which a replace load or the retention decided the
 *     older generation's rows; no earlier row is missed
 * @param historyMicros the event time up to which the newer generation may hold additional keys
 */
public record SourceComparison(int olderId, int newerId, long replacedMicros, long historyMicros) {
  /** Bounds both the difference of two event times, and the time that a row may be in flight. */
  public static final long TOLERANCE_MICROS = 5_000_000;

  /**
   * What the samples showed. {@code Long.MIN_VALUE} stands for an event time that does not exist.
   *
   * @param missedMicros the newest event time of a row that has been missed for longer than a row
   *     may be in flight
   * @param newerId the generation that holds that row
   * @param unconfirmedSinceMicros the earliest cluster time at which a row was found that may still
   *     be in flight, or {@code Long.MAX_VALUE}. It is 0 if an earlier primary may have found the
   *     row.
   * @param matchedMicros the newest event time of a row that the older generation received for a
   *     key of the newer one
   * @param undecided whether the older generation has deleted or corrected a key that the newer one
   *     holds
   */
  public record Result(
      long missedMicros,
      int newerId,
      long unconfirmedSinceMicros,
      long matchedMicros,
      boolean undecided) {
    public static final Result EMPTY =
        new Result(Long.MIN_VALUE, 0, Long.MAX_VALUE, Long.MIN_VALUE, false);

    /** Combines the results of two shards, or of two newer generations. */
    public Result merge(Result other) {
      return new Result(
          Math.max(missedMicros, other.missedMicros),
          missedMicros >= other.missedMicros ? newerId : other.newerId,
          Math.min(unconfirmedSinceMicros, other.unconfirmedSinceMicros),
          Math.max(matchedMicros, other.matchedMicros),
          undecided || other.undecided);
    }
  }

  /** Returns whether {@code eventMicros} is later than {@code otherMicros} beyond the tolerance. */
  public static boolean isAhead(long eventMicros, long otherMicros) {
    return eventMicros != Long.MIN_VALUE && eventMicros - TOLERANCE_MICROS > otherMicros;
  }
}
