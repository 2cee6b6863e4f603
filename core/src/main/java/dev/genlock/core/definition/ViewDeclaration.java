package dev.genlock.core.definition;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ViewDefinition} whose source is still a name.
 *
 * @param location the file and line, for error messages
 * @param sourceGeneration the N of {@code source: name@N}, or null
 */
public record ViewDeclaration(
    String location,
    String name,
    String source,
    @Nullable Integer sourceGeneration,
    List<FeatureDefinition> features,
    @Nullable Duration maxStaleness,
    @Nullable String description,
    @Nullable String owner) {
  public ViewDeclaration {
    features = List.copyOf(features);
  }

  ViewDefinition resolve(SourceDefinition resolvedSource) {
    return new ViewDefinition(name, resolvedSource, features, maxStaleness, description, owner);
  }
}
