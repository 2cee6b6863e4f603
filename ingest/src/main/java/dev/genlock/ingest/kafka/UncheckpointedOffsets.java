package dev.genlock.ingest.kafka;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The offsets whose rows a crashed process may have saved without their created-time bases. Their
 * replay computes the same created times only if compaction has removed none of them.
 */
final class UncheckpointedOffsets {
  /** Null until the first answer of the broker. */
  private @Nullable Map<String, Long> endOffsets;

  /** {@code hasUnsavedBases} is true if the resumed checkpoint has that marker. */
  UncheckpointedOffsets(boolean hasUnsavedBases) {
    endOffsets = hasUnsavedBases ? null : Map.of();
  }

  void observeEndOffsets(Map<String, Long> currentEndOffsets) {
    if (endOffsets == null) {
      endOffsets = currentEndOffsets;
    }
  }

  boolean containsOffset(String partition, long offset) {
    return endOffsets == null || offset < endOffsets.getOrDefault(partition, 0L);
  }

  boolean containsAnyOffset(Map<String, Long> positions) {
    return positions.entrySet().stream()
        .anyMatch(position -> containsOffset(position.getKey(), position.getValue()));
  }
}
