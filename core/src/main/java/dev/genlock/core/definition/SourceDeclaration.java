package dev.genlock.core.definition;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A {@link SourceDefinition} whose entities are still names.
 *
 * @param location the file and line, for error messages
 * @param events null unless it is an event source, whose first grouping then supplies {@code
 *     entities} and {@code retention}
 */
public record SourceDeclaration(
    String location,
    String name,
    List<String> entities,
    String timestampField,
    @Nullable String revision,
    List<ColumnDefinition> columns,
    InitialLoad initialLoad,
    @Nullable Duration maxLag,
    @Nullable Duration retention,
    @Nullable List<String> inputs,
    @Nullable TieOrder tieOrder,
    @Nullable String description,
    @Nullable String owner,
    @Nullable Events events) {
  /** An {@link EventDefinition} whose entities are still names. */
  public record Events(String idField, List<GroupingDeclaration> groupings, Duration maxIdle) {}

  /** A {@link Grouping} whose entities are still names. */
  public record GroupingDeclaration(List<String> entities, @Nullable Duration retention) {}

  public SourceDeclaration {
    entities = List.copyOf(entities);
    columns = List.copyOf(columns);
  }

  /** Returns the source, or the first grouping of an event source. */
  SourceDefinition resolve(Function<List<String>, List<EntityDefinition>> resolveEntities) {
    EventDefinition resolvedEvents =
        events == null
            ? null
            : new EventDefinition(
                events.idField(),
                events.groupings().stream()
                    .map(g -> new Grouping(resolveEntities.apply(g.entities()), g.retention()))
                    .toList(),
                0,
                events.maxIdle());
    return new SourceDefinition(
        name,
        resolveEntities.apply(entities),
        timestampField,
        revision,
        resolvedEvents == null ? columns : resolvedEvents.appendKeyColumns(columns),
        initialLoad,
        maxLag,
        retention,
        inputs,
        tieOrder,
        description,
        owner,
        resolvedEvents);
  }
}
