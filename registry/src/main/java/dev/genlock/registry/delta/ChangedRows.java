package dev.genlock.registry.delta;

import dev.genlock.registry.delta.RecordLayout.Component;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** Reduces the tables of an immutable record to the rows that another version of it lacks. */
public final class ChangedRows {
  private ChangedRows() {}

  /**
   * Returns {@code value} without the table rows that {@code other} has too. Its other components
   * are unchanged. The time depends on the differing rows, as for a {@link RecordDelta}.
   */
  @SuppressWarnings("unchecked")
  public static <T extends Record> T selectRows(T value, T other) {
    RecordLayout layout = RecordLayout.of(value.getClass());
    List<@Nullable Object> values = new ArrayList<>();
    for (Component component : layout.components()) {
      values.add(
          reduceComponent(component, component.readValue(value), component.readValue(other)));
    }
    return (T) layout.createRecord(values);
  }

  private static @Nullable Object reduceComponent(
      Component component, @Nullable Object value, @Nullable Object other) {
    if (value == null || other == null) {
      return value;
    }
    return switch (component.kind()) {
      case VALUE -> value;
      case RECORD -> selectRows((Record) value, (Record) other);
      case TABLE -> reduceTable(RecordDelta.toTable(value), RecordDelta.toTable(other));
    };
  }

  private static TreePMap<Object, Object> reduceTable(
      TreePMap<Object, Object> table, TreePMap<Object, Object> other) {
    if (other.isEmpty()) {
      return table;
    }
    TableDiff diff = TableDiff.compareTables(other, table);
    TreePMap<Object, Object> rows = RecordDelta.toTable(null);
    for (int index = 0; index < diff.updatedKeys().size(); index++) {
      rows = rows.plus(diff.updatedKeys().get(index), diff.updatedValues().get(index));
    }
    return rows;
  }
}
