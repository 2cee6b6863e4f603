package dev.genlock.core.manifest;

import static dev.genlock.core.error.GenlockException.formatValue;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.FeatureView;
import dev.genlock.core.definition.Fingerprints;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.GenlockException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A generation that a manifest accepts.
 *
 * @param number its number in the cluster that created the manifest; another cluster may number the
 *     same {@code fingerprint} differently
 * @param sourceNumber the number of its source generation in that cluster; {@link
 *     #OFFLINE_SOURCE_NUMBER} if no cluster created the manifest, or null if unknown
 * @param hasRelease1Limits whether that cluster evaluates it with the cost limits of release 0.1.0
 */
public record AcceptedGeneration(
    int number,
    String fingerprint,
    ViewDefinition definition,
    @Nullable Integer sourceNumber,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasRelease1Limits) {
  public static final int OFFLINE_SOURCE_NUMBER = 0;

  public AcceptedGeneration {
    Objects.requireNonNull(fingerprint, "fingerprint");
    Objects.requireNonNull(definition, "definition");
  }

  public AcceptedGeneration(int number, String fingerprint, ViewDefinition definition) {
    this(number, fingerprint, definition, null, false);
  }

  public static AcceptedGeneration of(int number, ViewDefinition definition) {
    return new AcceptedGeneration(number, Fingerprints.compute(definition), definition);
  }

  /** Returns the feature named {@code name}, or throws INVALID_ARGUMENT. */
  public FeatureDefinition getFeature(String name) {
    return getFeature(definition, number, name);
  }

  static FeatureDefinition getFeature(FeatureView definition, int number, String name) {
    int index = definition.findFeatureIndex(name);
    if (index < 0) {
      List<String> names = definition.features().stream().map(FeatureDefinition::name).toList();
      throw GenlockException.invalidArgument(
          "%s@%d has no feature %s; it has %s"
              .formatted(definition.name(), number, formatValue(name), formatValue(names)));
    }
    return definition.features().get(index);
  }
}
