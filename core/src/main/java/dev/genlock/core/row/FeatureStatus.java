package dev.genlock.core.row;

/** Whether a feature has a value and, if not, why. Only {@link #PRESENT} has one. */
public enum FeatureStatus {
  /** The value is fresh and not null. */
  PRESENT,
  /** The row is fresh and holds a null. */
  NULL,
  /** The key has no row, or its newest row is a tombstone. */
  NOT_FOUND,
  /** The row is older than the view's {@code max_staleness}. */
  STALE,
  /** The row is fresh and the feature's expression failed on it. */
  TRANSFORM_ERROR,
  /** The source is not known to have every event of the aggregate's window. */
  INCOMPLETE
}
