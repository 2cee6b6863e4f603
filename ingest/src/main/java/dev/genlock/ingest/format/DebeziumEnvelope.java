package dev.genlock.ingest.format;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.row.EpochUnit;
import dev.genlock.ingest.format.ChangeEvent.Operation;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the table's row in a change event of Debezium. A whole event has the row in {@code after}.
 * One that {@code ExtractNewRecordState} has flattened is the row, with optional metadata fields.
 */
final class DebeziumEnvelope implements FieldSelector {
  private static final String FLATTENED_SOURCE_PREFIX = "__source_";
  private static final Map<String, Object> FLATTENED_DELETE = Map.of("__deleted", true);
  private static final Set<String> METADATA_FIELDS =
      Set.of(
          ConnectJson.PAYLOAD_FIELD,
          "op",
          "__op",
          "__deleted",
          "__source_ts_us",
          "__source_ts_ms",
          "__source_snapshot");
  private static final Set<String> IGNORED_FIELDS =
      Set.of("before", "after", "transaction", "ts_ms", "ts_us", "ts_ns");
  private static final FieldSelector SOURCE_FIELDS =
      Set.of("ts_us", "ts_ms", "snapshot", "txId", "lsn")::contains;

  private final DeclaredFields declaredFields;

  DebeziumEnvelope(DeclaredFields declaredFields) {
    this.declaredFields = declaredFields;
  }

  @Override
  public boolean isSelected(String name) {
    return METADATA_FIELDS.contains(name)
        || (IGNORED_FIELDS.contains(name)
            ? declaredFields.contains(name)
            : declaredFields.isSelected(name));
  }

  @Override
  public @Nullable FieldSelector getNestedSelector(String name) {
    return switch (name) {
      case "before" -> declaredFields::contains;
      case "after" -> declaredFields;
      case "source" -> SOURCE_FIELDS;
      case ConnectJson.PAYLOAD_FIELD -> this;
      case ConnectJson.SCHEMA_FIELD -> FieldSelector.ALL;
      default -> null;
    };
  }

  /**
   * Returns the row after the change. {@code registered} is the schema of {@code value}, if any.
   */
  ParsedRow extractRow(@Nullable Object value, PayloadParser.@Nullable CachedSchema registered) {
    boolean hasSchema = registered != null || ConnectJson.hasSchema(value);
    Object payload = ConnectJson.unwrapPayload(value);
    if (!(Objects.requireNonNullElse(payload, FLATTENED_DELETE) instanceof Map<?, ?> event)) {
      throw invalidArgument("the value is no change event; expected an object");
    }
    boolean isWhole = event.get("source") instanceof Map && event.containsKey("op");
    Map<?, ?> source = isWhole ? (Map<?, ?>) Objects.requireNonNull(event.get("source")) : event;
    String prefix = isWhole ? "" : FLATTENED_SOURCE_PREFIX;
    Operation operation = isWhole ? parseOperation(event.get("op")) : findFlattenedOperation(event);
    Map<String, @Nullable Object> fields = new HashMap<>();
    if (operation != Operation.DELETE) {
      if (!((isWhole ? event.get("after") : event) instanceof Map<?, ?> row)) {
        throw invalidArgument("the change event has no object in its field after");
      }
      fields = selectFields(row);
    }
    Object commitTime = findCommitTime(source, prefix);
    boolean hasCommitTime =
        commitTime != null
            && operation != Operation.DELETE
            && declaredFields.contains(RecordParser.COMMIT_TIME_FIELD)
            && !fields.containsKey(RecordParser.COMMIT_TIME_FIELD);
    if (hasCommitTime) {
      fields.put(RecordParser.COMMIT_TIME_FIELD, commitTime);
    }
    Map<String, @Nullable Object> oldRow =
        isWhole && event.get("before") instanceof Map<?, ?> row ? selectFields(row) : null;
    Map<String, ColumnSchema> columns = Map.of();
    if (operation != Operation.DELETE || oldRow != null) {
      columns =
          registered != null
              ? registered.describeColumns(isWhole)
              : ConnectJson.describeColumns(ConnectJson.findSchema(value), isWhole);
    }
    return new ParsedRow(
        fields,
        hasSchema,
        new ChangeEvent(
            operation,
            oldRow,
            columns,
            startsSnapshot(source, prefix),
            hasCommitTime,
            // Debezium leaves it null in a streamed change, and its schema has the default "false".
            isWhole && source.containsKey("snapshot") && source.get("snapshot") == null,
            isWhole && source.get("txId") instanceof Number id ? (Long) id.longValue() : null,
            isWhole && source.get("lsn") instanceof Number position ? position.longValue() : 0));
  }

  private static Operation findFlattenedOperation(Map<?, ?> event) {
    if (String.valueOf(event.get("__deleted")).equals("true")) {
      return Operation.DELETE;
    } else if (event.containsKey("__op")) {
      return parseOperation(event.get("__op"));
    }
    return event.get("__source_snapshot") instanceof String phase && !phase.equals("false")
        ? Operation.SNAPSHOT
        : Operation.UNKNOWN;
  }

  private static Operation parseOperation(@Nullable Object operation) {
    return switch (String.valueOf(operation)) {
      case "r" -> Operation.SNAPSHOT;
      case "c" -> Operation.CREATE;
      case "u" -> Operation.UPDATE;
      case "d" -> Operation.DELETE;
      case "t" ->
          throw new AmbiguousRecordException(
              "the table was truncated, and the event names no keys. Skip this record, and replace"
                  + " the source's rows with genlock load --mode replace --as-of TIME"
                  + " --max-delete-fraction 1, and with --expect-rows 0 if the table is still empty");
      default ->
          throw invalidArgument(
              "op is %s; expected c, u, r or d".formatted(formatValue(operation)));
    };
  }

  /** The value is {@code first}, or {@code first_in_data_collection} for a later table. */
  private static boolean startsSnapshot(Map<?, ?> fields, String prefix) {
    return fields.get(prefix + "snapshot") instanceof String value && value.startsWith("first");
  }

  private static @Nullable Object findCommitTime(Map<?, ?> fields, String prefix) {
    if (fields.get(prefix + "ts_us") instanceof Number micros) {
      return EpochUnit.convertNumbers(EpochUnit.US, micros);
    }
    return fields.get(prefix + "ts_ms") instanceof Number millis
        ? EpochUnit.convertNumbers(EpochUnit.MS, millis)
        : null;
  }

  private Map<String, @Nullable Object> selectFields(Map<?, ?> row) {
    Map<String, @Nullable Object> fields = new HashMap<>();
    row.forEach(
        (name, value) -> {
          if (declaredFields.contains(String.valueOf(name))) {
            fields.put(
                String.valueOf(name),
                value == null ? null : ConnectTypes.convertVariableScaleDecimal(value));
          }
        });
    return fields;
  }
}
