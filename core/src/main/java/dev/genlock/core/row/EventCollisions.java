package dev.genlock.core.row;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.EventDefinition;
import dev.genlock.core.definition.Names;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.error.GenlockException;
import java.util.List;

/**
 * Tells two events apart that share a row key in a grouping after the first. That key lacks the
 * first grouping's, so events of two such keys with one time and id would become versions of one
 * event. Thread-safe.
 */
public final class EventCollisions {
  private final SourceDefinition grouping;
  private final RowLayout layout;

  /** The columns that hold the first grouping's key. Empty unless this is a later grouping. */
  private final int[] firstKeyColumns;

  /** {@code grouping} is any source, or any grouping of an event source. */
  public EventCollisions(SourceDefinition grouping, RowLayout layout) {
    this.grouping = grouping;
    this.layout = layout;
    EventDefinition events = grouping.events();
    List<EntityDefinition> entities =
        events == null ? List.of() : events.groupings().get(0).entities();
    firstKeyColumns =
        entities.stream()
            .filter(entity -> !grouping.entities().contains(entity))
            .mapToInt(entity -> grouping.findColumnIndex(entity.key()))
            .toArray();
  }

  public boolean isPossible() {
    return firstKeyColumns.length > 0;
  }

  /**
   * Returns whether two rows of one row key are different events. A retraction has no columns, and
   * an erasure leaves a null.
   */
  public boolean areDifferentEvents(byte[] row, int offset, byte[] other, int otherOffset) {
    if (RowHeader.isTombstone(row, offset) || RowHeader.isTombstone(other, otherOffset)) {
      return false;
    }
    for (int column : firstKeyColumns) {
      Object key = layout.getValue(row, offset, column);
      Object otherKey = layout.getValue(other, otherOffset, column);
      if (key != null && otherKey != null && !key.equals(otherKey)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the error for an event in a file that a later row of another first key would replace or
   * retract in {@code grouping}.
   */
  public static GenlockException createFileRefusal(
      SourceDefinition grouping, Object id, long timeMicros) {
    EventDefinition events = grouping.requireEvents();
    return GenlockException.invalidArgument(
        ("the files have %s %s at %s for more than one %s, so grouping %s would lose an event;"
                + " give each event an id that is unique in the source. If the event has moved, retract it first,"
                + " and then add it under its new key in a later row or with a later created time")
            .formatted(
                events.idField(),
                id,
                Timestamps.format(timeMicros),
                String.join(" and ", events.groupings().get(0).listEntityNames()),
                events.getGrouping().listEntityNames()));
  }

  /** Returns the error for a push or load. It quotes no value, because it may be logged. */
  public GenlockException createRefusal() {
    EventDefinition events = grouping.requireEvents();
    return GenlockException.invalidArgument(
        ("an event has the time and %s of an event or retraction of another %s, so grouping %s of source %s would count only one of them;"
                + " give each event an id that is unique in the source, or retract the other event first if it has moved,"
                + " and give the new one a later _created_time than that retraction if it has one")
            .formatted(
                events.idField(),
                String.join(" and ", events.groupings().get(0).listEntityNames()),
                events.getGrouping().listEntityNames(),
                Names.removeGroupingSuffix(grouping.name())));
  }
}
