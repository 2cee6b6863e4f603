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
 */
public final class SourceRowEncoder {
  public static final String DELETE_FIELD = "_delete";
  public static final String CREATED_TIME_FIELD = "_created_time";

  private final SourceDefinition source;
  private final KeyCodec keyCodec;
  private final RowWriter writer;
  private final Set<String> knownFields = new LinkedHashSet<>();

  public SourceRowEncoder(SourceDefinition source) {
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
    return keyCodec.encode(values);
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
      if (isDeleteFlagSet(values.get(field))) {
        return writer.writeTombstone(eventTimeMicros, createdTimeMicros);
      }
      writer.begin(eventTimeMicros, createdTimeMicros);
      for (int column = 0; column < source.columns().size(); column++) {
        field = source.columns().get(column).name();
        ValueType type = source.columns().get(column).type();
        writer.setValue(column, ValueCoercion.decodeInput(type, getRequired(values, field)));
      }
      return writer.finish();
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

  private static @Nullable Object getRequired(
      Map<String, ? extends @Nullable Object> values, String field) {
    Object value = values.get(field);
    if (value == null && !values.containsKey(field)) {
      throw invalidArgument("it is absent from the row");
    }
    return value;
  }
}
