package dev.genlock.core.row;

import dev.genlock.core.definition.ViewDefinition;
import java.time.Duration;

/**
 * The staleness rule of serving and training: a row is stale when its age, measured from its event
 * time, is greater than the view's bound. A row whose age equals the bound is fresh.
 */
public final class Staleness {
  /** The bound of a view with {@code max_staleness: never}. */
  public static final long NEVER = Long.MAX_VALUE;

  private Staleness() {}

  public static long getMaxStalenessMicros(ViewDefinition view) {
    Duration bound = view.maxStaleness();
    return bound == null ? NEVER : bound.toMillis() * 1000;
  }

  public static boolean isStale(long eventTimeMicros, long maxStalenessMicros, long nowMicros) {
    return nowMicros - eventTimeMicros > maxStalenessMicros;
  }

  /**
   * Returns NOT_FOUND for a tombstone, STALE for a stale row, and otherwise PRESENT, in which case
   * {@link RowLayout#getStatus} gives the status of each feature.
   */
  public static FeatureStatus getRowStatus(
      byte[] row, int offset, long maxStalenessMicros, long nowMicros) {
    if (RowHeader.isTombstone(row, offset)) {
      return FeatureStatus.NOT_FOUND;
    }
    return isStale(RowHeader.getEventTimeMicros(row, offset), maxStalenessMicros, nowMicros)
        ? FeatureStatus.STALE
        : FeatureStatus.PRESENT;
  }
}
