package dev.genlock.core.error;

/** The rule of the gate that a source generation fails. */
public enum RefusalReason {
  /** Rule 1: a recovery, salvage or restore may have lost acknowledged rows. */
  DATA_LOST,
  /** Rule 1: an earlier, shorter retention has removed rows that the view would serve. */
  ROWS_EXPIRED,
  /** Rule 2: an input has lost records, has paused, or has started after the loaded snapshot. */
  INPUT_GAP,
  /** Rule 2: one writer of an input has a gap, which a running one has yet to pass. */
  HANDOVER_PENDING,
  /** Rule 3: an input has delivered nothing yet. */
  INPUT_NOT_STARTED,
  /** Rule 3: an input is more than {@code max_lag} behind. */
  INPUT_LAGGING,
  /** Rule 3: the source has no input, and its snapshot is older than {@code max_lag}. */
  SNAPSHOT_OUTDATED,
  /** Rule 4: another generation of the source holds a row that this one lacks. */
  KEYS_MISSED,
  /** Rule 4: another generation has different entities, so its keys cannot be compared. */
  KEYS_NOT_COMPARABLE,
  /** Rule 4: the primaries have not compared all keys yet. */
  COMPARISON_PENDING,
  /** The window of an aggregate starts before the history of its event source. */
  WINDOW_INCOMPLETE
}
