package dev.genlock.store.state;

/**
 * Which records of a source in one shard have a {@linkplain dev.genlock.core.row.DerivedColumns
 * derived column}, in the served and the staged data version. Checkpoints hold these names.
 */
public enum ColumnState {
  /** Every record that was written since the column started. */
  STARTED,
  /** Every record. */
  COMPLETE,
  /** Any: no view needs the column, and its values await removal. */
  STOPPED
}
