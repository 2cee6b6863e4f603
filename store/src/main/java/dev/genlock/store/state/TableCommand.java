package dev.genlock.store.state;

/**
 * A change to one table, other than its rows, within a log entry.
 *
 * @param sourceId the source of the view for START_VIEW, else 0
 * @param value the backfill epoch for START_VIEW and COMPLETE_VIEW; for PROGRESS the source's
 *     {@code max_lag} in microseconds
 */
public record TableCommand(Kind kind, int tableId, int sourceId, long value) {
  /** The position of a constant is its number in the log format. */
  public enum Kind {
    /** From the next entry on, every write to the source also computes this view's row. */
    START_VIEW,
    /** The view has a row for every row of its source. */
    COMPLETE_VIEW,
    /** Drops a view or source table. */
    DROP_TABLE,
    /** A push advanced the event time of a key of the source. */
    PROGRESS
  }
}
