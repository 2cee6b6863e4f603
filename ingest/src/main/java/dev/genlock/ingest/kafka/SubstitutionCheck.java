package dev.genlock.ingest.kafka;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.ingest.format.ChangeEvent;
import dev.genlock.ingest.format.ChangeEvent.Operation;
import dev.genlock.ingest.format.ColumnSchema;
import dev.genlock.ingest.format.RecordFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a value of a change event that may stand in for another: a null for a large value that
 * the database did not log, or a column's default for a null. Such a value counts only if the
 * events or the operator prove the setting that excludes this. Not thread-safe.
 */
final class SubstitutionCheck {
  /** The last update or delete showed {@code REPLICA IDENTITY FULL}. */
  private static final int FULL_IDENTITY = 1 << 29;

  /** An event had a null where its schema has a default. */
  private static final int KEEPS_NULLS = 1 << 30;

  /** An event without a schema had bytes as text that cannot be hexadecimal. */
  private static final int BASE64_BYTES = 1 << 28;

  static final int STATE_MASK = FULL_IDENTITY | KEEPS_NULLS | BASE64_BYTES;

  /** One Base64 text of this length in four billion has only hexadecimal digits. */
  private static final int MIN_CONCLUSIVE_HEXADECIMAL_LENGTH = 16;

  private static final Pattern FILLER_TEXT =
      Pattern.compile("|\\{}|[0.:]+Z?|1970-01-01(T00:00:00[0.]*)?Z?");
  private static final Pattern HEXADECIMAL = Pattern.compile("[0-9a-f]+");

  private final SourceDefinition source;
  private final IngestSettings settings;
  private int state;

  SubstitutionCheck(SourceDefinition source, IngestSettings settings) {
    this.source = source;
    this.settings = settings;
  }

  /** Returns the bits of {@link #STATE_MASK} that earlier events have shown. */
  int getState() {
    return state;
  }

  void restoreState(int savedState) {
    state = savedState;
  }

  /**
   * Returns whether the old row of {@code change} is whole. The columns of any other identity are
   * not optional, and Debezium leaves the remaining optional ones null or at their default.
   */
  static boolean provesFullIdentity(ChangeEvent change) {
    Map<String, @Nullable Object> oldRow = change.oldRow();
    return oldRow != null
        && change.columns().entrySet().stream()
            .anyMatch(
                column ->
                    column.getValue().isOptional()
                        && column.getValue().defaultValue() == null
                        && oldRow.get(column.getKey()) != null);
  }

  /**
   * Learns from {@code change}, and throws INVALID_ARGUMENT at an ambiguous one of its {@code
   * fields}.
   *
   * @param changesKey whether it is the second half of an update of the key
   */
  void checkEvent(ChangeEvent change, Map<String, @Nullable Object> fields, boolean changesKey) {
    observeEvent(change, fields);
    if (change.operation() == Operation.DELETE) {
      return;
    }
    boolean mayOmitValues =
        (state & FULL_IDENTITY) == 0
            && !settings.overrides().acceptsEmptyValues()
            && switch (change.operation()) {
              case UPDATE, UNKNOWN -> true;
              case CREATE -> changesKey;
              case SNAPSHOT, DELETE -> false;
            };
    for (ColumnDefinition column : source.columns()) {
      String name = column.name();
      ColumnSchema schema = change.columns().get(name);
      Object value = fields.get(name);
      if (mayOmitValues
          && mayBeOmitted(column.type(), schema, value)
          && (change.oldRow() == null || isEmpty(change.oldRow().get(name)))) {
        throw invalidArgument(
                "the value is null or empty, as Debezium also sends a large array or bit string that"
                    + " an update left unchanged. "
                    + ChangeValues.REPLICA_IDENTITY_HINT)
            .withContext("field " + name);
      } else if (column.type() == ValueType.BYTES && mayBeHexadecimal(schema, value)) {
        throw invalidArgument(
                "the bytes may be hexadecimal or in Base64. If the connector has"
                    + " binary.handling.mode=hex, set it to bytes. Otherwise pass --accept-base64-bytes")
            .withContext("field " + name);
      }
      checkDefault(name, schema, value);
    }
    String timeField = source.timestampField();
    checkDefault(timeField, change.columns().get(timeField), fields.get(timeField));
  }

  private void observeEvent(ChangeEvent change, Map<String, @Nullable Object> fields) {
    if (provesFullIdentity(change) || hasOnlyRealOldValues(change, fields)) {
      state |= FULL_IDENTITY;
    } else if (change.oldRow() == null
        && (change.operation() == Operation.UPDATE || change.operation() == Operation.UNKNOWN)) {
      state &= ~FULL_IDENTITY;
    }
    if (change.keepsNulls()
        || fields.entrySet().stream()
            .anyMatch(
                field ->
                    field.getValue() == null && hasDefault(change.columns().get(field.getKey())))) {
      state |= KEEPS_NULLS;
    }
    for (ColumnDefinition column : source.columns()) {
      if (column.type() == ValueType.BYTES
          && !change.columns().containsKey(column.name())
          && fields.get(column.name()) instanceof String text
          && !text.isEmpty()
          && !HEXADECIMAL.matcher(text).matches()) {
        state |= BASE64_BYTES;
      }
    }
  }

  /**
   * Returns whether an update's old row has a value besides the key, and no changed column in which
   * it could have been left out. Another identity would have to hold all columns that have a value.
   */
  private boolean hasOnlyRealOldValues(ChangeEvent change, Map<String, @Nullable Object> fields) {
    if (change.operation() != Operation.UPDATE || change.oldRow() == null) {
      return false;
    }
    boolean hasValue = false;
    for (Map.Entry<String, @Nullable Object> field : change.oldRow().entrySet()) {
      String name = field.getKey();
      ColumnSchema schema = change.columns().get(name);
      if (isFiller(field.getValue())
          || (schema != null && Objects.deepEquals(field.getValue(), schema.defaultValue()))) {
        if (!Objects.deepEquals(field.getValue(), fields.get(name))) {
          return false;
        }
      } else {
        hasValue |= source.entities().stream().noneMatch(entity -> entity.key().equals(name));
      }
    }
    return hasValue;
  }

  /**
   * Returns whether Debezium sends {@code value} in an old row for a column that was not logged.
   */
  private static boolean isFiller(@Nullable Object value) {
    return switch (value) {
      case null -> true;
      case Number number -> number.doubleValue() == 0;
      case Boolean flag -> !flag;
      case byte[] bytes -> bytes.length == 0;
      case List<?> elements -> elements.isEmpty();
      default -> FILLER_TEXT.matcher(value.toString()).matches();
    };
  }

  /**
   * Debezium has a placeholder only for some kinds of array, which its schema does not tell apart,
   * and none for a bit string.
   */
  private boolean mayBeOmitted(
      ValueType type, @Nullable ColumnSchema schema, @Nullable Object value) {
    return isEmpty(value)
        && (type.isList() || (schema == null ? type == ValueType.BYTES : schema.isBitString()));
  }

  /** Protobuf cannot tell a null array from an empty one. */
  private boolean isEmpty(@Nullable Object value) {
    return value == null
        || (settings.format() == RecordFormat.PROTOBUF
            && value instanceof List<?> list
            && list.isEmpty());
  }

  /** Without a schema, the default mode sends text too, and a short one may look hexadecimal. */
  private boolean mayBeHexadecimal(@Nullable ColumnSchema schema, @Nullable Object value) {
    return !settings.overrides().acceptsBase64Bytes()
        && value instanceof String text
        && HEXADECIMAL.matcher(text).matches()
        && (schema != null
            ? schema.isText()
            : (state & BASE64_BYTES) == 0 || text.length() >= MIN_CONCLUSIVE_HEXADECIMAL_LENGTH);
  }

  private void checkDefault(String name, @Nullable ColumnSchema schema, @Nullable Object value) {
    if (schema != null
        && hasDefault(schema)
        && (state & KEEPS_NULLS) == 0
        && !settings.overrides().acceptsColumnDefaults()
        && Objects.deepEquals(value, schema.defaultValue())) {
      throw invalidArgument(
              "the value is the column's default, which Kafka Connect also sends for a null. Set"
                  + " replace.null.with.default=false in the value converter and in"
                  + " ExtractNewRecordState. If it was set already, or the column has had no nulls,"
                  + " pass --accept-column-defaults")
          .withContext("field " + name);
    }
  }

  private static boolean hasDefault(@Nullable ColumnSchema schema) {
    return schema != null && schema.isOptional() && schema.defaultValue() != null;
  }
}
