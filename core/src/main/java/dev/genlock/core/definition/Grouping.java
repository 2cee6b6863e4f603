package dev.genlock.core.definition;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One key by which the events of a source are stored and aggregated.
 *
 * @param entities the key's parts in order; empty for one group of all events
 * @param retention the age, from event time, above which events are removed; null keeps all
 */
public record Grouping(
    List<EntityDefinition> entities,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Duration retention) {
  public Grouping {
    entities = List.copyOf(entities);
    Durations.checkRange("retention", retention);
  }

  public List<String> listEntityNames() {
    return entities.stream().map(EntityDefinition::name).toList();
  }
}
