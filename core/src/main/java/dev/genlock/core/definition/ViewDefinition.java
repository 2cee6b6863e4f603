package dev.genlock.core.definition;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.record.Copyable;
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
@Copyable
public record ViewDefinition(
    String name,
    SourceDefinition source,
    List<FeatureDefinition> features,
    @Nullable Duration maxStaleness,
    @Nullable String description,
    @Nullable String owner)
    implements FeatureView, ViewDefinitionBuilder.With {
  public ViewDefinition {
    Names.checkName("view name", name);
    Objects.requireNonNull(source, "source");
    features = List.copyOf(features);
    Names.checkText("description", description);
    Names.checkText("owner", owner);
    Durations.checkRange("max_staleness", maxStaleness);
    Names.checkFeatures("view " + name, features);
    for (FeatureDefinition feature : features) {
      if (source.isEventSource() != (feature.aggregation() != null)) {
        throw GenlockException.invalidArgument(
            (source.isEventSource()
                    ? "feature %s of view %s needs a function and a window, because %s is an event source"
                    : "feature %s of view %s has a function, but source %s has no event_id and groupings")
                .formatted(feature.name(), name, Names.removeGroupingSuffix(source.name())));
      }
    }
  }

  /**
   * Returns whether {@code source} is a grouping of an event source, which all features aggregate.
   */
  public boolean isAggregate() {
    return source.isEventSource();
  }
}
