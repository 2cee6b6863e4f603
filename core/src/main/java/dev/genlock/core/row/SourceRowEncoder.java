package dev.genlock.core.row;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a map of field values, such as a JSON object, as a key and a source row. Not thread-safe.
 *
 * <p>The map holds the key fields, the timestamp field and every column; a null must be explicit.
 * {@value #DELETE_FIELD} set to true makes a tombstone, which needs no columns. {@value
 * #CREATED_TIME_FIELD} overrides the created time. Any other field is an error.
 *
 * <p>The key of an event is an {@link EventKey}, so a retraction needs the id too. In the first of
 * several groupings it also keeps the other groupings' keys, until {@link EventFanOut} has used
 * them.
 */
public final class SourceRowEncoder {
  public static final String DELETE_FIELD = "_delete";
  public static final String CREATED_TIME_FIELD = "_created_time";

  private final SourceDefinition source;
  private final KeyCodec keyCodec;
  private final RowWriter writer;
  private final Set<String> knownFields = new LinkedHashSet<>();

  /** The column of the event id, or -1. */
  private final int idColumn;

  /** The first column that is the key field of another grouping, or else the number of columns. */
  private final int firstKeyColumn;

  /** Null unless the source is the first of several groupings. */
  private final @Nullable GroupingKeys groupingKeys;

  public SourceRowEncoder(SourceDefinition source) {
    idColumn =
        source.isEventSource() ? source.findColumnIndex(source.requireEvents().idField()) : -1;
    firstKeyColumn = source.listDeclaredColumns().size();
    groupingKeys =
        source.countGroupings() > 1 && source.getGroupingIndex() == 0
            ? new GroupingKeys(source)
            : null;
    this.source = source;
    keyCodec = KeyCodec.of(source.entities());
    writer = new RowWriter(RowLayout.of(source));
    knownFields.addAll(keyCodec.getFields());
    knownFields.add(source.timestampField());
    source.columns().forEach(column -> knownFields.add(column.name()));
    knownFields.add(DELETE_FIELD);
    knownFields.add(CREATED_TIME_FIELD);
  }

  public byte[] encodeKey(Map<String, ? extends @Nullable Object> values) {
    byte[] entityKey = keyCodec.encode(values);
    if (idColumn < 0) {
      return entityKey;
    }
    String field = source.timestampField();
    try {
      long timeMicros = ValueCoercion.toTimestampMicros(getRequired(values, field));
      field = source.columns().get(idColumn).name();
      Object id = decodeColumn(values, idColumn);
      if (id == null) {
        throw invalidArgument("the event id is null");
      }
      return EventKey.encode(
          entityKey, timeMicros, ValueCoercion.coerce(source.columns().get(idColumn).type(), id));
    } catch (GenlockException e) {
      throw e.withContext("field " + field);
    }
  }

  /** Encodes the row and returns the size of the result in {@link #getOutput}. */
  public int encodeRow(
      Map<String, ? extends @Nullable Object> values, long defaultCreatedTimeMicros) {
    for (String name : values.keySet()) {
      if (!knownFields.contains(name)) {
        throw invalidArgument(
            "unknown field %s; source %s has %s"
                .formatted(formatValue(name), source.name(), formatValue(knownFields)));
      }
    }
    int length = writeRow(values, defaultCreatedTimeMicros);
    if (groupingKeys != null && RowHeader.isTombstone(getOutput(), 0)) {
      groupingKeys.checkRetraction(values::get);
    }
    return length;
  }

  private int writeRow(
      Map<String, ? extends @Nullable Object> values, long defaultCreatedTimeMicros) {
    String field = source.timestampField();
    try {
      long eventTimeMicros = ValueCoercion.toTimestampMicros(getRequired(values, field));
      field = CREATED_TIME_FIELD;
      Object createdTime = values.get(field);
      long createdTimeMicros =
          createdTime == null
              ? defaultCreatedTimeMicros
              : ValueCoercion.toTimestampMicros(createdTime);
      field = DELETE_FIELD;
      boolean isDelete = isDeleteFlagSet(values.get(field));
      if (isDelete && groupingKeys == null) {
        return writer.writeTombstone(eventTimeMicros, createdTimeMicros);
      }
      writer.begin(eventTimeMicros, createdTimeMicros);
      for (int column = isDelete ? firstKeyColumn : 0; column < source.columns().size(); column++) {
        field = source.columns().get(column).name();
        writer.setValue(column, decodeColumn(values, column));
      }
      int length = writer.finish();
      if (isDelete) {
        writer.getBuffer()[RowHeader.FLAGS_OFFSET] |= RowHeader.TOMBSTONE_FLAG;
      }
      return length;
    } catch (GenlockException e) {
      throw e.withContext("field " + field);
    }
  }

  /** Converts a value of {@value #DELETE_FIELD} as that of any bool column. */
  public static boolean isDeleteFlagSet(@Nullable Object value) {
    return value != null
        && ValueCoercion.toBoolean(ValueCoercion.decodeInput(ValueType.BOOL, value));
  }

  /** Returns the array that holds the last row at offset 0. {@link #encodeRow} may replace it. */
  public byte[] getOutput() {
    return writer.getBuffer();
  }

  /** Encodes the key and the row and appends them to {@code block}, which an error leaves as is. */
  public void appendTo(
      RowBlockWriter block,
      int tableId,
      Map<String, ? extends @Nullable Object> values,
      long defaultCreatedTimeMicros) {
    byte[] key = encodeKey(values);
    int length = encodeRow(values, defaultCreatedTimeMicros);
    block.append(tableId, key, 0, key.length, getOutput(), 0, length);
  }

  /** A key field of another grouping has the spellings of a key. */
  private @Nullable Object decodeColumn(
      Map<String, ? extends @Nullable Object> values, int column) {
    ValueType type = source.columns().get(column).type();
    Object value = getRequired(values, source.columns().get(column).name());
    return value != null && column >= firstKeyColumn
        ? ValueText.convertValue(type, value)
        : ValueCoercion.decodeInput(type, value);
  }

  private static @Nullable Object getRequired(
      Map<String, ? extends @Nullable Object> values, String field) {
    Object value = values.get(field);
    if (value == null && !values.containsKey(field)) {
      throw invalidArgument("it is absent from the row");
    }
    return value;
  }
}
