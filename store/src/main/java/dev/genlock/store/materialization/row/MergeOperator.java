package dev.genlock.store.materialization.row;

/**
 * Combines a row with the stored row of its key. Retries, replays, version merges and reshards
 * deliver rows again and in any order, so the stored result must be commutative, associative and
 * idempotent.
 */
public interface MergeOperator {
  /** What the table must hold after a merge. */
  enum Outcome {
    /** The incoming row replaces the stored one. */
    REPLACES,
    /** The table has the incoming row already. */
    EQUALS,
    /** The stored row wins. */
    LOSES;

    /** Returns whether the table holds the incoming row afterwards. */
    boolean isSaved() {
      return this == REPLACES || this == EQUALS;
    }
  }

  Outcome merge(RowSlice row, RowSlice storedRow);
}
