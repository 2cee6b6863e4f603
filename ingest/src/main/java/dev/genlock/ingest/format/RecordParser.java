package dev.genlock.ingest.format;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.error.GenlockException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Parses the values of records into the fields that a source declares. Not thread-safe.
 *
 * <p>A bad record throws {@link GenlockException}, a schema that cannot be used {@link
 * SchemaRegistryException}, and an undeclared change stream {@link AmbiguousRecordException}.
 */
public final class RecordParser {
  /** The field of a change event under which a source can declare the time of its commit. */
  public static final String COMMIT_TIME_FIELD = "commit_time";

  private final RecordFormat format;

  private final PayloadParser payloadParser;
  private final FieldSelector fieldSelector;

  /**
   * @param envelope null to read plain rows, unless they appear to be change events
   */
  public RecordParser(
      String topic,
      RecordFormat format,
      @Nullable Envelope envelope,
      @Nullable SchemaLookup registry,
      Set<String> declaredNames) {
    this.format = format;

    fieldSelector = createSelector(envelope, new DeclaredFields(declaredNames));
    payloadParser =
        new PayloadParser(topic + "-value", registry, fieldSelector, envelope == Envelope.DEBEZIUM);
  }

  private static FieldSelector createSelector(
      @Nullable Envelope envelope, DeclaredFields declaredFields) {
    return switch (envelope) {
      case null -> new ChangeStreamDetector(declaredFields);
      case NONE -> declaredFields;
      case DEBEZIUM -> new DebeziumEnvelope(declaredFields);
    };
  }

  public ParsedRow parseValue(byte[] bytes) {
    PayloadParser.CachedSchema schema = payloadParser.findSchema(bytes);
    if (schema == null && format != RecordFormat.JSON) {
      throw invalidArgument("the value does not start with a zero byte and a schema id");
    } else if (schema != null && schema.format() != format) {
      throw invalidArgument(
          "schema %d is %s, but --format is %s".formatted(schema.id(), schema.format(), format));
    }
    if (fieldSelector instanceof DebeziumEnvelope envelope) {
      return envelope.extractRow(payloadParser.parsePayload(bytes, schema), schema);
    }
    if (!(parsePlainValue(bytes, schema) instanceof Map<?, ?> object)) {
      throw invalidArgument(
          schema == null
              ? "invalid JSON; expected an object"
              : "the value of schema " + schema.id() + " has no fields");
    }
    Map<String, @Nullable Object> fields = HashMap.newHashMap(object.size() + 2);
    object.forEach((name, value) -> fields.put(String.valueOf(name), value));
    return new ParsedRow(fields, schema != null, null);
  }

  private @Nullable Object parsePlainValue(
      byte[] bytes, PayloadParser.@Nullable CachedSchema schema) {
    if (!(fieldSelector instanceof ChangeStreamDetector detector)) {
      return payloadParser.parsePayload(bytes, schema);
    }
    if (schema != null && schema.hasDebeziumType()) {
      throw ChangeStreamDetector.createException("schema " + schema.id() + " has its types");
    }
    detector.beginRecord();
    Object value = payloadParser.parsePayload(bytes, schema);
    detector.checkRecord(value);
    return value;
  }
}
