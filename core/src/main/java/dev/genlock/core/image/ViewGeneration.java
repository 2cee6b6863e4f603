package dev.genlock.core.image;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.record.Copyable;

/**
 * An unretired view generation. Retiring it removes it from the image.
 *
 * @param id the table id, unique among all source and view generations and never reused
 * @param backfillEpoch the epoch that started the newest backfill
 * @param hasRelease1Limits whether the cluster took it over directly from release 0.1.0, whose
 *     expressions had no step or memory limit
 */
@Copyable
public record ViewGeneration(
    int id,
    int number,
    String fingerprint,
    ViewDefinition definition,
    int sourceId,
    int keyspaceId,
    GenerationState state,
    long backfillEpoch,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasRelease1Limits)
    implements ViewGenerationBuilder.With {
  /** Creates a generation with the present cost limits. */
  public ViewGeneration(
      int id,
      int number,
      String fingerprint,
      ViewDefinition definition,
      int sourceId,
      int keyspaceId,
      GenerationState state,
      long backfillEpoch) {
    this(id, number, fingerprint, definition, sourceId, keyspaceId, state, backfillEpoch, false);
  }

  public ViewGeneration withState(GenerationState newState, long newBackfillEpoch) {
    return with().state(newState).backfillEpoch(newBackfillEpoch).build();
  }
}
