package dev.genlock.ingest.format;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.error.GenlockException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Parses the keys and values of records into the fields that a source declares. With a schema
 * registry, a payload follows a zero byte and a big-endian schema id. Not thread-safe.
 *
 * <p>A bad record throws {@link GenlockException}, and a schema that cannot be used {@link
 * SchemaRegistryException}.
 */
public final class RecordParser {
  private static final Logger LOG = LoggerFactory.getLogger(RecordParser.class);
  private static final int HEADER_SIZE = 5;
  private static final int MAX_REPORTED_FIELD_COUNT = 100;
  private static final int MAX_CACHED_SCHEMA_COUNT = 1000;

  private record CachedSchema(int id, RecordFormat format, PayloadReader reader) {}

  private record SchemaKey(int id, String subject) {}

  private final String keySubject;
  private final String valueSubject;
  private final RecordFormat format;
  private final @Nullable SchemaRegistryClient registry;
  private final Set<String> declaredFields;
  private final Set<String> reportedFields = new HashSet<>();
  private final Map<SchemaKey, CachedSchema> schemas = new HashMap<>();

  public RecordParser(
      String topic,
      RecordFormat format,
      @Nullable SchemaRegistryClient registry,
      Set<String> declaredFields) {
    keySubject = topic + "-key";
    valueSubject = topic + "-value";
    this.format = format;
    this.registry = registry;
    this.declaredFields = declaredFields;
  }

  public Map<String, @Nullable Object> parseValue(byte[] value) {
    CachedSchema schema = findSchema(value, valueSubject);
    if (schema == null && format == RecordFormat.JSON) {
      return parseJson(value);
    } else if (schema == null) {
      throw invalidArgument("the value does not start with a zero byte and a schema id");
    } else if (schema.format() != format) {
      throw invalidArgument(
          "schema %d is %s, but --format is %s".formatted(schema.id(), schema.format(), format));
    }
    if (readPayload(schema, value) instanceof Map<?, ?> fields) {
      return selectFields(fields);
    }
    throw invalidArgument("the value of schema " + schema.id() + " has no fields");
  }

  /** Returns whether {@code bytes} start with the id of a schema that can be looked up. */
  public boolean hasSchema(byte[] bytes) {
    return registry != null && hasHeader(bytes);
  }

  /** Parses a key that has a schema of any format, or is a JSON object. */
  public Map<String, @Nullable Object> parseKey(byte[] key, List<String> keyFields) {
    CachedSchema schema = findSchema(key, keySubject);
    if (schema == null) {
      return parseJson(key);
    }
    Object value = readPayload(schema, key);
    Map<String, @Nullable Object> single = new HashMap<>();
    single.put(keyFields.getFirst(), value);
    return value instanceof Map<?, ?> fields ? selectFields(fields) : single;
  }

  private Map<String, @Nullable Object> parseJson(byte[] json) {
    if (hasHeader(json)) {
      throw invalidArgument(
          "the bytes start with a schema id, not with JSON; set --format and --schema-registry");
    }
    if (JsonFieldReader.readJson(json, this::selectField) instanceof Map<?, ?> fields) {
      return selectFields(fields);
    }
    throw invalidArgument("invalid JSON; expected an object");
  }

  private static boolean hasHeader(byte[] bytes) {
    return bytes.length >= HEADER_SIZE && bytes[0] == 0;
  }

  private @Nullable CachedSchema findSchema(byte[] bytes, String subject) {
    if (registry == null || !hasHeader(bytes)) {
      return null;
    }
    int id = ByteBuffer.wrap(bytes).getInt(1);
    SchemaKey schemaKey = new SchemaKey(id, subject);
    CachedSchema schema = schemas.get(schemaKey);
    if (schema == null) {
      RegisteredSchema registered = registry.fetchSchema(id, subject);
      schema = new CachedSchema(id, registered.format(), createReader(id, registered));
      if (schemas.size() == MAX_CACHED_SCHEMA_COUNT) {
        schemas.clear();
      }
      schemas.put(schemaKey, schema);
    }
    return schema;
  }

  private PayloadReader createReader(int id, RegisteredSchema schema) {
    try {
      return switch (schema.format()) {
        case AVRO -> new AvroReader(schema, this::selectField);
        case PROTOBUF -> new ProtobufReader(schema, this::selectField);
        case JSON -> new JsonSchemaReader(schema, this::selectField);
      };
    } catch (RuntimeException error) {
      throw new SchemaRegistryException(
          "cannot parse schema %d: %s".formatted(id, error.getMessage()), false, error);
    }
  }

  private static @Nullable Object readPayload(CachedSchema schema, byte[] bytes) {
    try {
      return schema.reader().readPayload(bytes, HEADER_SIZE);
    } catch (GenlockException | SchemaRegistryException error) {
      throw error;
    } catch (IOException | RuntimeException | StackOverflowError error) {
      // Avro skips a recursive field recursively, and the libraries throw many kinds of exception.
      throw invalidArgument(
          "the bytes do not match %s schema %d: %s"
              .formatted(schema.format(), schema.id(), error.getClass().getSimpleName()));
    }
  }

  private Map<String, @Nullable Object> selectFields(Map<?, ?> object) {
    Map<String, @Nullable Object> fields = HashMap.newHashMap(object.size() + 2);
    object.forEach(
        (name, value) -> {
          if (selectField(String.valueOf(name))) {
            fields.put(String.valueOf(name), value);
          }
        });
    return fields;
  }

  /** Returns whether the source declares the field, and logs each other name once. */
  private boolean selectField(String name) {
    if (declaredFields.contains(name)) {
      return true;
    }
    if (reportedFields.size() < MAX_REPORTED_FIELD_COUNT && reportedFields.add(name)) {
      LOG.warn("Ignoring field {}, which the source does not declare", formatValue(name));
    }
    return false;
  }
}
