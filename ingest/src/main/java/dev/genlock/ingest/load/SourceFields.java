package dev.genlock.ingest.load;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.row.SourceRowEncoder;
import dev.genlock.core.row.Timestamps;
import dev.genlock.ingest.file.Field;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fields that a source's files have, and their indexes in a row of values: the keys, the event
 * time, the columns, and then the optional created time and delete flag.
 */
public final class SourceFields {
  private final List<Field> fields = new ArrayList<>();
  private final int keyCount;
  private final int createdTimeIndex;

  /** Uses {@code _created_time}, if a file has it, when {@code createdTimeColumn} is null. */
  public SourceFields(SourceDefinition source, @Nullable String createdTimeColumn) {
    keyCount = source.entities().size();
    source.entities().forEach(entity -> fields.add(new Field(entity.key(), entity.type(), true)));
    fields.add(new Field(source.timestampField(), ValueType.TIMESTAMP, true));
    source.columns().forEach(column -> fields.add(new Field(column.name(), column.type(), true)));
    String name =
        createdTimeColumn == null ? SourceRowEncoder.CREATED_TIME_FIELD : createdTimeColumn;
    int index = fields.stream().map(Field::name).toList().indexOf(name);
    if (index < 0) {
      index = fields.size();
      fields.add(new Field(name, ValueType.TIMESTAMP, createdTimeColumn != null));
    } else if (fields.get(index).type() != ValueType.TIMESTAMP) {
      throw invalidArgument(
          "created time column %s has type %s; expected timestamp"
              .formatted(name, fields.get(index).type()));
    }
    createdTimeIndex = index;
    fields.add(new Field(SourceRowEncoder.DELETE_FIELD, ValueType.BOOL, false));
  }

  public List<Field> getFields() {
    return List.copyOf(fields);
  }

  public int getKeyCount() {
    return keyCount;
  }

  public String getEventTimeName() {
    return fields.get(keyCount).name();
  }

  public String getCreatedTimeName() {
    return fields.get(createdTimeIndex).name();
  }

  public long getEventTimeMicros(@Nullable Object[] values) {
    if (values[keyCount] instanceof Instant time) {
      return Timestamps.toMicros(time);
    }
    throw invalidArgument("column " + getEventTimeName() + ": the event time is missing or null");
  }

  public long getCreatedTimeMicros(@Nullable Object[] values, long defaultMicros) {
    return values[createdTimeIndex] instanceof Instant time
        ? Timestamps.toMicros(time)
        : defaultMicros;
  }

  public @Nullable Object getColumnValue(@Nullable Object[] values, int column) {
    return values[keyCount + 1 + column];
  }

  public boolean isTombstone(@Nullable Object[] values) {
    return values[values.length - 1] instanceof Boolean delete && delete;
  }
}
