package dev.genlock.core.image;

import dev.genlock.core.definition.SourceDefinition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * An unretired source generation. Retiring it removes it from the image, and shards drop its rows.
 *
 * @param id the table id, unique among all source and view generations and never reused
 * @param projectionIds older generations of this source that every write also feeds
 * @param writerTokens the newest fencing token of each named writer
 */
public record SourceGeneration(
    int id,
    int number,
    String fingerprint,
    SourceDefinition definition,
    int keyspaceId,
    List<Integer> projectionIds,
    Map<String, Long> writerTokens) {
  /** Returns {@code max_lag}, or {@code Long.MAX_VALUE} for never. */
  public long getMaxLagMicros() {
    Duration maxLag = definition.maxLag();
    return maxLag == null ? Long.MAX_VALUE : TimeUnit.MICROSECONDS.convert(maxLag);
  }

  public SourceGeneration withDefinition(SourceDefinition newDefinition) {
    return new SourceGeneration(
        id, number, fingerprint, newDefinition, keyspaceId, projectionIds, writerTokens);
  }

  public SourceGeneration withProjectionIds(List<Integer> newProjectionIds) {
    return new SourceGeneration(
        id, number, fingerprint, definition, keyspaceId, newProjectionIds, writerTokens);
  }

  public SourceGeneration withWriterTokens(Map<String, Long> newWriterTokens) {
    return new SourceGeneration(
        id, number, fingerprint, definition, keyspaceId, projectionIds, newWriterTokens);
  }
}
