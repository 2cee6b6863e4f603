package dev.genlock.core.manifest;

import dev.genlock.core.definition.Fingerprints;
import dev.genlock.core.definition.ViewDefinition;
import java.util.Objects;

/**
 * A generation that a manifest accepts.
 *
 * @param number its number in the cluster that created the manifest; another cluster may number the
 *     same {@code fingerprint} differently
 */
public record AcceptedGeneration(int number, String fingerprint, ViewDefinition definition) {
  public AcceptedGeneration {
    Objects.requireNonNull(fingerprint, "fingerprint");
    Objects.requireNonNull(definition, "definition");
  }

  public static AcceptedGeneration of(int number, ViewDefinition definition) {
    return new AcceptedGeneration(number, Fingerprints.compute(definition), definition);
  }
}
