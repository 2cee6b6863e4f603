package dev.genlock.aggregate;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The rows that {@link ViewReader}s have computed from one version of a key's summary, for the last
 * few selections of features. A row holds until the key's events change, and the states that it
 * took from the summary until that changes. Both end when a window moves by a step. Immutable, so
 * threads may share it without synchronization.
 */
public final class CachedRow {
  private static final int MAX_ROW_COUNT = 4;

  final byte[] row;
  final long version;

  /** The state of each group and window in the order of their use, or null if none are kept. */
  final long @Nullable [] summaryStates;

  private final long summaryVersion;
  private final long validFromMicros;
  private final BitSet features;
  private final int completeCount;
  private final @Nullable CachedRow next;
  private final int rowCount;

  CachedRow(
      byte[] row,
      long version,
      long @Nullable [] summaryStates,
      long summaryVersion,
      long validFromMicros,
      BitSet features,
      int completeCount,
      @Nullable CachedRow previous) {
    this.row = row;
    this.version = version;
    this.summaryStates = summaryStates;
    this.summaryVersion = summaryVersion;
    this.validFromMicros = validFromMicros;
    this.features = features;
    this.completeCount = completeCount;
    CachedRow kept =
        previous != null && previous.features.equals(features) ? previous.next : previous;
    next =
        kept != null && kept.summaryVersion == summaryVersion && kept.rowCount < MAX_ROW_COUNT
            ? kept
            : null;
    rowCount = next == null ? 1 : next.rowCount + 1;
  }

  /** Returns the newest row that was computed from that summary under equal conditions, or null. */
  @Nullable CachedRow findRow(
      long readSummaryVersion,
      long readValidFromMicros,
      BitSet readFeatures,
      int readCompleteCount) {
    for (CachedRow cached = this;
        cached != null && cached.summaryVersion == readSummaryVersion;
        cached = cached.next) {
      if (cached.validFromMicros == readValidFromMicros
          && cached.completeCount == readCompleteCount
          && cached.features.equals(readFeatures)) {
        return cached;
      }
    }
    return null;
  }

  public long getSummaryVersion() {
    return summaryVersion;
  }

  /** Loads what a read of {@code readVersion} needs; see {@link Summary#prefetch}. */
  public long prefetch(long readVersion) {
    long[] states = readVersion == version ? null : summaryStates;
    return states == null
        ? (long) row[0] + row[row.length - 1]
        : states[0] + states[states.length / 2] + states[states.length - 1];
  }
}
