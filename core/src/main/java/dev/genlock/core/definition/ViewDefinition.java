package dev.genlock.core.definition;

import dev.genlock.core.error.GenlockException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The definition of one generation of a view. It has the keys of its source. Descriptions and
 * {@code owner} are outside its fingerprint.
 *
 * @param maxStaleness the age, from event time, above which a value is stale; null for never
 */
public record ViewDefinition(
    String name,
    SourceDefinition source,
    List<FeatureDefinition> features,
    @Nullable Duration maxStaleness,
    @Nullable String description,
    @Nullable String owner) {
  public ViewDefinition {
    Names.checkName("view name", name);
    Objects.requireNonNull(source, "source");
    features = List.copyOf(features);
    Names.checkText("description", description);
    Names.checkText("owner", owner);
    Durations.checkRange("max_staleness", maxStaleness);
    if (features.isEmpty()) {
      throw GenlockException.invalidArgument("view " + name + " has no features");
    }
    Names.checkFields("view " + name, features.stream().map(FeatureDefinition::name).toList());
  }

  public ViewDefinition withFeatures(List<FeatureDefinition> newFeatures) {
    return new ViewDefinition(name, source, newFeatures, maxStaleness, description, owner);
  }

  /** Returns the index of the feature named {@code featureName}, or -1. */
  public int findFeatureIndex(String featureName) {
    for (int i = 0; i < features.size(); i++) {
      if (features.get(i).name().equals(featureName)) {
        return i;
      }
    }
    return -1;
  }
}
