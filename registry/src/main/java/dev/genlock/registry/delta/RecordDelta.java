package dev.genlock.registry.delta;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.registry.delta.RecordLayout.Component;
import dev.genlock.registry.delta.RecordLayout.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import tools.jackson.databind.JavaType;

/**
 * The changes that lead from one value of an immutable record class to another. A component that is
 * a {@link SortedMap} is a table, of which only the changed rows are stored. Its keys must be in
 * their natural order. Keys, rows and all other components must survive {@link MessageCodec}.
 *
 * @param changes by the name of each changed component
 */
public record RecordDelta(Map<String, Change> changes) {
  /** The change of one component. Exactly one of the fields is set. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  @SuppressWarnings("ArrayRecordComponent")
  public record Change(
      byte @Nullable [] value, @Nullable RowChanges rows, @Nullable RecordDelta record) {}

  /** The changed rows of a table. Each field is an encoded list. */
  @SuppressWarnings("ArrayRecordComponent")
  public record RowChanges(byte[] updatedKeys, byte[] updatedValues, byte[] removedKeys) {}

  /**
   * Returns the changes from {@code base} to {@code next}, or all of it if {@code base} is null.
   */
  public static <T extends Record> RecordDelta compute(@Nullable T base, T next) {
    return compareRecords(base, next);
  }

  /** Returns {@code base} with the changes. It is null if it was for {@link #compute}. */
  public <T extends Record> T applyTo(@Nullable T base, Class<T> type) {
    return type.cast(applyToRecord(base, type));
  }

  @SuppressWarnings("ReferenceEquality") // The equality of two tables takes linear time.
  private static RecordDelta compareRecords(@Nullable Object base, Object next) {
    Map<String, Change> changes = new LinkedHashMap<>();
    for (Component component : RecordLayout.of(next.getClass()).components()) {
      Object before = component.readValue(base);
      Object after = component.readValue(next);
      Change change = before == after ? null : compareComponent(component, before, after);
      if (change != null) {
        changes.put(component.name(), change);
      }
    }
    return new RecordDelta(changes);
  }

  /** Returns null if the values are equal. */
  private static @Nullable Change compareComponent(
      Component component, @Nullable Object before, @Nullable Object after) {
    if (after == null || component.kind() == Kind.VALUE) {
      return Objects.equals(before, after)
          ? null
          : new Change(MessageCodec.encodeAs(after, component.type()), null, null);
    }
    if (component.kind() == Kind.RECORD) {
      RecordDelta delta = compareRecords(before, after);
      return before != null && delta.changes.isEmpty() ? null : new Change(null, null, delta);
    }
    TableDiff diff = TableDiff.compareTables(toTable(before), toTable(after));
    if (before != null && diff.isEmpty()) {
      return null;
    }
    RowChanges rows =
        new RowChanges(
            MessageCodec.encodeAs(diff.updatedKeys(), component.getKeyListType()),
            MessageCodec.encodeAs(diff.updatedValues(), component.getValueListType()),
            MessageCodec.encodeAs(diff.removedKeys(), component.getKeyListType()));
    return new Change(null, rows, null);
  }

  private Object applyToRecord(@Nullable Object base, Class<?> type) {
    RecordLayout layout = RecordLayout.of(type);
    Map<String, Change> remaining = new HashMap<>(changes);
    List<@Nullable Object> values = new ArrayList<>();
    for (Component component : layout.components()) {
      Object before = component.readValue(base);
      Change change = remaining.remove(component.name());
      values.add(change == null ? before : applyChange(component, before, change));
    }
    if (!remaining.isEmpty()) {
      throw GenlockException.invalidArgument(
          "cannot decode %s: this release does not know the fields %s"
              .formatted(type.getSimpleName(), remaining.keySet()));
    }
    return layout.createRecord(values);
  }

  private static @Nullable Object applyChange(
      Component component, @Nullable Object before, Change change) {
    if (change.record != null) {
      return change.record.applyToRecord(before, component.type().getRawClass());
    }
    RowChanges rows = change.rows;
    if (rows == null) {
      return component.kind() == Kind.VALUE
          ? MessageCodec.decodeAs(Objects.requireNonNull(change.value), component.type())
          : null;
    }
    List<?> keys = decodeList(rows.updatedKeys, component.getKeyListType());
    List<?> values = decodeList(rows.updatedValues, component.getValueListType());
    TreePMap<Object, Object> table =
        toTable(before).minusAll(decodeList(rows.removedKeys, component.getKeyListType()));
    for (int index = 0; index < keys.size(); index++) {
      table = table.plus(keys.get(index), values.get(index));
    }
    return table;
  }

  private static List<?> decodeList(byte[] bytes, JavaType type) {
    return (List<?>) Objects.requireNonNull(MessageCodec.decodeAs(bytes, type));
  }

  /** Returns a {@link TreePMap} itself, and a copy of any other map. */
  @SuppressWarnings("unchecked")
  static TreePMap<Object, Object> toTable(@Nullable Object table) {
    return TreePMap.fromSortedMap(
        table == null ? Collections.emptySortedMap() : (SortedMap<Object, Object>) table);
  }
}
