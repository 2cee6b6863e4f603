package dev.genlock.aggregate;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The rows that {@link ViewReader}s have computed from one version of a key's events, for the last
 * few selections of features. A row holds until a window moves by a step. Immutable, so threads may
 * share it without synchronization.
 */
public final class CachedRow {
  private static final int MAX_ROW_COUNT = 4;

  final byte[] row;
  private final long version;
  private final long validFromMicros;
  private final BitSet features;
  private final int completeCount;
  private final @Nullable CachedRow next;
  private final int rowCount;

  CachedRow(
      byte[] row,
      long version,
      long validFromMicros,
      BitSet features,
      int completeCount,
      @Nullable CachedRow previous) {
    this.row = row;
    this.version = version;
    this.validFromMicros = validFromMicros;
    this.features = features;
    this.completeCount = completeCount;
    next =
        previous != null && previous.version == version && previous.rowCount < MAX_ROW_COUNT
            ? previous
            : null;
    rowCount = next == null ? 1 : next.rowCount + 1;
  }

  /** Returns the row that was computed under equal conditions, or null. */
  byte @Nullable [] findRow(
      long readVersion, long readValidFromMicros, BitSet readFeatures, int readCompleteCount) {
    for (CachedRow cached = this;
        cached != null && cached.version == readVersion;
        cached = cached.next) {
      if (cached.validFromMicros == readValidFromMicros
          && cached.completeCount == readCompleteCount
          && cached.features.equals(readFeatures)) {
        return cached.row;
      }
    }
    return null;
  }

  public long getVersion() {
    return version;
  }

  /** Loads the newest row into the CPU cache; see {@link Summary#prefetch}. */
  public long prefetch() {
    return (long) row[0] + row[row.length - 1];
  }
}
