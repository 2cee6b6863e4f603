package dev.genlock.core.definition;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ViewDefinition} whose source is still a name.
 *
 * @param location the file and line, for error messages
 * @param sourceGeneration the N of {@code source: name@N}, or null
 * @param groupBy the entities of one grouping of an event source, or null
 */
public record ViewDeclaration(
    String location,
    String name,
    String source,
    @Nullable Integer sourceGeneration,
    @Nullable List<String> groupBy,
    List<FeatureDefinition> features,
    @Nullable Duration maxStaleness,
    @Nullable String description,
    @Nullable String owner) {
  public ViewDeclaration {
    features = List.copyOf(features);
  }

  ViewDefinition resolve(SourceDefinition resolvedSource) {
    return new ViewDefinition(
        name, selectGrouping(resolvedSource), features, maxStaleness, description, owner);
  }

  private SourceDefinition selectGrouping(SourceDefinition resolvedSource) {
    EventDefinition events = resolvedSource.events();
    if (events == null) {
      if (groupBy != null) {
        throw invalidArgument(
            "view %s has group_by, but source %s has no event_id and groupings"
                .formatted(name, source));
      }
      return resolvedSource;
    }
    List<List<String>> groupings =
        events.groupings().stream().map(Grouping::listEntityNames).toList();
    if (groupBy != null && groupings.contains(groupBy)) {
      return resolvedSource.getGrouping(groupings.indexOf(groupBy));
    }
    // Explicit key fields are bound by position, so another order would swap them.
    throw invalidArgument(
        "group_by of view %s is %s; expected one of the groupings of source %s: %s, with its entities in that order"
            .formatted(
                name, groupBy == null ? "missing" : formatValue(groupBy), source, groupings));
  }
}
