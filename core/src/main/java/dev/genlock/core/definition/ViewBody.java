package dev.genlock.core.definition;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A view definition without its source, which is stored once for all its views. */
public record ViewBody(
    String name,
    List<FeatureDefinition> features,
    @Nullable Duration maxStaleness,
    @Nullable String description,
    @Nullable String owner) {

  public static ViewBody of(ViewDefinition view) {
    return new ViewBody(
        view.name(), view.features(), view.maxStaleness(), view.description(), view.owner());
  }

  public ViewDefinition toDefinition(SourceDefinition source) {
    return new ViewDefinition(name, source, features, maxStaleness, description, owner);
  }
}
