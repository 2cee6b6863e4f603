package dev.genlock.core.definition;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;
import static dev.genlock.core.error.GenlockException.limitExceeded;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link SourceDefinition} that makes it one grouping of an event source.
 *
 * <p>Each grouping is a source generation of its own. The first has the source's name, and the
 * others add their entities to it, as in {@code orders.restaurant}. A grouping's columns are the
 * declared ones, followed by the key fields that only other groupings have, so all groupings accept
 * the same written row. Retentions and {@code maxIdle} are outside the fingerprint.
 *
 * @param idField the column that identifies an event, together with its key and its event time
 * @param groupings all groupings of the source
 * @param groupingIndex the one that the enclosing definition describes
 * @param maxIdle the longest normal interval between events
 */
public record EventDefinition(
    String idField, List<Grouping> groupings, int groupingIndex, Duration maxIdle) {
  public static final int MAX_GROUPING_COUNT = 8;

  public EventDefinition {
    Names.checkFieldName("event_id", idField);
    groupings = List.copyOf(groupings);
    Objects.requireNonNull(maxIdle, "maxIdle");
    Durations.checkRange("max_idle", maxIdle);
    if (groupings.isEmpty()) {
      throw invalidArgument("groupings is empty; expected at least one");
    }
    if (groupings.size() > MAX_GROUPING_COUNT) {
      throw limitExceeded(
          "groupings has %d entries; the limit is %d"
              .formatted(groupings.size(), MAX_GROUPING_COUNT));
    }
    Objects.checkIndex(groupingIndex, groupings.size());
    checkGroupings(groupings);
  }

  private static void checkGroupings(List<Grouping> groupings) {
    Set<Set<String>> entitySets = new HashSet<>();
    Map<String, EntityDefinition> entitiesByKey = new HashMap<>();
    for (Grouping grouping : groupings) {
      if (!entitySets.add(Set.copyOf(grouping.listEntityNames()))) {
        throw invalidArgument(
            "groupings lists the entities " + grouping.listEntityNames() + " twice");
      }
      for (EntityDefinition entity : grouping.entities()) {
        EntityDefinition other = entitiesByKey.putIfAbsent(entity.key(), entity);
        if (other != null && !other.equals(entity)) {
          throw invalidArgument(
              "the entities %s and %s of groupings have the same key field %s"
                  .formatted(other.name(), entity.name(), formatValue(entity.key())));
        }
      }
    }
  }

  public Grouping getGrouping() {
    return groupings.get(groupingIndex);
  }

  /** Returns the entities that only other groupings have, in the order of their key columns. */
  public List<EntityDefinition> listOtherEntities() {
    return groupings.stream()
        .flatMap(grouping -> grouping.entities().stream())
        .distinct()
        .filter(entity -> !getGrouping().entities().contains(entity))
        .toList();
  }

  /** Returns this grouping's columns. */
  List<ColumnDefinition> appendKeyColumns(List<ColumnDefinition> declaredColumns) {
    List<ColumnDefinition> columns = new ArrayList<>(declaredColumns);
    listOtherEntities()
        .forEach(entity -> columns.add(ColumnDefinition.of(entity.key(), entity.type())));
    return columns;
  }

  /** Returns this grouping's name in the event source {@code sourceName}. */
  String formatName(String sourceName) {
    if (groupingIndex == 0) {
      return sourceName;
    }
    List<String> entityNames = getGrouping().listEntityNames();
    String separator = String.valueOf(Names.GROUPING_SEPARATOR);
    return sourceName
        + separator
        + (entityNames.isEmpty() ? "_" : String.join(separator, entityNames));
  }

  EventDefinition withGroupingIndex(int index) {
    return new EventDefinition(idField, groupings, index, maxIdle);
  }

  EventDefinition withRetention(@Nullable Duration retention) {
    List<Grouping> changed = new ArrayList<>(groupings);
    changed.set(groupingIndex, new Grouping(getGrouping().entities(), retention));
    return new EventDefinition(idField, changed, groupingIndex, maxIdle);
  }

  /** Returns whether {@code wider} has the same id field, and starts with the same groupings. */
  boolean isPrefixOf(EventDefinition wider) {
    if (!idField.equals(wider.idField) || groupings.size() > wider.groupings.size()) {
      return false;
    }
    for (int index = 0; index < groupings.size(); index++) {
      if (!groupings.get(index).entities().equals(wider.groupings.get(index).entities())) {
        return false;
      }
    }
    return true;
  }

  /** Refuses {@code columns} unless the id field is one of them, with a type that can be a key. */
  void checkIdColumn(String sourceName, List<ColumnDefinition> columns) {
    ColumnDefinition column =
        columns.stream().filter(c -> c.name().equals(idField)).findFirst().orElse(null);
    if (column == null || listOtherEntities().stream().anyMatch(e -> e.key().equals(idField))) {
      throw invalidArgument(
          "event_id %s of source %s is not one of its columns"
              .formatted(formatValue(idField), sourceName));
    }
    if (column.type() != ValueType.INT64 && column.type() != ValueType.STRING) {
      throw invalidArgument(
          "event_id %s of source %s has type %s; expected int64 or string"
              .formatted(formatValue(idField), sourceName, column.type()));
    }
  }
}
