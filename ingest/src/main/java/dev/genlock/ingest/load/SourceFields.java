package dev.genlock.ingest.load;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowWriter;
import dev.genlock.core.row.SourceRowEncoder;
import dev.genlock.core.row.Timestamps;
import dev.genlock.ingest.file.Field;
import dev.genlock.ingest.file.Field.Kind;
import dev.genlock.ingest.file.VectorCursor;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The fields that a source's files have, and their indexes in a row of values: the keys, the event
 * time, the columns, and then the optional created time and delete flag.
 */
public final class SourceFields {
  private final List<Field> fields = new ArrayList<>();
  private final int keyCount;
  private final int createdTimeIndex;

  /** The column of the event id, or -1. */
  private final int idColumn;

  /** The first column that is the key field of another grouping, or else the number of columns. */
  private final int firstKeyColumn;

  /** See {@link SourceRowEncoder}. */
  private final boolean retractionHasKeys;

  /**
   * Uses {@code _created_time}, if a file has it, when {@code createdTimeColumn} is null.
   *
   * @param isRequired whether every file must have the source column with this index
   */
  public SourceFields(
      SourceDefinition source, @Nullable String createdTimeColumn, IntPredicate isRequired) {
    keyCount = source.entities().size();
    idColumn =
        source.isEventSource() ? source.findColumnIndex(source.requireEvents().idField()) : -1;
    firstKeyColumn = source.listDeclaredColumns().size();
    retractionHasKeys = source.countGroupings() > 1 && source.getGroupingIndex() == 0;
    source
        .entities()
        .forEach(entity -> fields.add(new Field(entity.key(), entity.type(), Kind.IDENTITY)));
    fields.add(new Field(source.timestampField(), ValueType.TIMESTAMP, Kind.IDENTITY));
    for (int index = 0; index < source.columns().size(); index++) {
      ColumnDefinition column = source.columns().get(index);
      boolean required = isRequired.test(index) || column.name().equals(createdTimeColumn);
      Kind kind = required ? Kind.REQUIRED : Kind.OPTIONAL;
      if (index == idColumn) {
        kind = Kind.IDENTITY;
      } else if (required && index >= firstKeyColumn) {
        kind = Kind.NULLABLE_KEY;
      }
      fields.add(new Field(column.name(), column.type(), kind));
    }
    String name =
        createdTimeColumn == null ? SourceRowEncoder.CREATED_TIME_FIELD : createdTimeColumn;
    int index = fields.stream().map(Field::name).toList().indexOf(name);
    if (index < 0) {
      index = fields.size();
      fields.add(
          new Field(
              name,
              ValueType.TIMESTAMP,
              createdTimeColumn == null ? Kind.OPTIONAL : Kind.REQUIRED));
    } else if (fields.get(index).type() != ValueType.TIMESTAMP) {
      throw invalidArgument(
          "created time column %s has type %s; expected timestamp"
              .formatted(name, fields.get(index).type()));
    }
    createdTimeIndex = index;
    fields.add(new Field(SourceRowEncoder.DELETE_FIELD, ValueType.BOOL, Kind.OPTIONAL));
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

  /** Returns the id of an event as a Long or a String. */
  public Object getEventId(@Nullable Object[] values) {
    int index = keyCount + 1 + idColumn;
    Object id = values[index];
    if (id == null) {
      throw invalidArgument(
          "column " + fields.get(index).name() + ": the event id is missing or null");
    }
    return id;
  }

  public boolean isDelete(@Nullable Object[] values) {
    return values[values.length - 1] instanceof Boolean delete && delete;
  }

  /** Returns whether the field is a column whose value only {@link #encodeRow} reads. */
  public boolean isPlainColumn(int fieldIndex) {
    return fieldIndex > keyCount
        && fieldIndex != createdTimeIndex
        && fieldIndex <= keyCount + firstKeyColumn
        && fieldIndex != keyCount + 1 + idColumn;
  }

  /** Writes {@code values} as a source row or a tombstone, and returns its size. */
  public int encodeRow(
      @Nullable Object[] values, long eventTimeMicros, long createdTimeMicros, RowWriter writer) {
    boolean isDelete = isDelete(values);
    if (isDelete && !retractionHasKeys) {
      return writer.writeTombstone(eventTimeMicros, createdTimeMicros);
    }
    writer.begin(eventTimeMicros, createdTimeMicros);
    for (int column = isDelete ? firstKeyColumn : 0;
        column < writer.getLayout().getColumnCount();
        column++) {
      try {
        setColumn(writer, column, values[keyCount + 1 + column]);
      } catch (GenlockException e) {
        throw e.withContext("column " + writer.getLayout().getName(column));
      }
    }
    int length = writer.finish();
    if (isDelete) {
      writer.getBuffer()[RowHeader.FLAGS_OFFSET] |= RowHeader.TOMBSTONE_FLAG;
    }
    return length;
  }

  /** Spares the common types, which already match their columns, a second coercion. */
  private static void setColumn(RowWriter writer, int column, @Nullable Object value) {
    if (value instanceof VectorCursor cursor) {
      cursor.copyValue(writer, column);
      return;
    }
    switch (value) {
      case Double number -> writer.setDouble(column, number);
      case Float number -> writer.setFloat(column, number);
      case Long number -> writer.setLong(column, number);
      case Integer number -> writer.setInt(column, number);
      case String text -> writer.setString(column, text);
      case null, default -> writer.setValue(column, value);
    }
  }
}
