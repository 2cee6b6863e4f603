package dev.genlock.core.image;

import dev.genlock.core.definition.ViewDefinition;

/**
 * An unretired view generation. Retiring it removes it from the image.
 *
 * @param id the table id, unique among all source and view generations and never reused
 * @param backfillEpoch the epoch that started the newest backfill
 */
public record ViewGeneration(
    int id,
    int number,
    String fingerprint,
    ViewDefinition definition,
    int sourceId,
    int keyspaceId,
    GenerationState state,
    long backfillEpoch) {
  public ViewGeneration withState(GenerationState newState, long newBackfillEpoch) {
    return new ViewGeneration(
        id, number, fingerprint, definition, sourceId, keyspaceId, newState, newBackfillEpoch);
  }
}
