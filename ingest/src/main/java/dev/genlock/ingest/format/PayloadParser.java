package dev.genlock.ingest.format;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.error.GenlockException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Parses the keys or the values of a topic. With a schema registry, a payload follows a zero byte
 * and a big-endian schema id. Any other payload is JSON. Not thread-safe.
 *
 * <p>A bad payload throws {@link GenlockException}, and a schema that cannot be used {@link
 * SchemaRegistryException}.
 */
final class PayloadParser {
  private static final int HEADER_SIZE = 5;
  static final int MAX_CACHED_SCHEMA_COUNT = 1000;

  record CachedSchema(
      int id,
      RecordFormat format,
      boolean hasDebeziumType,
      PayloadReader reader,
      Map<Boolean, Map<String, ColumnSchema>> describedColumns) {
    /** Caches {@link PayloadReader#describeColumns}. */
    Map<String, ColumnSchema> describeColumns(boolean isWhole) {
      return describedColumns.computeIfAbsent(isWhole, reader::describeColumns);
    }
  }

  private final String subject;
  private final @Nullable SchemaLookup registry;
  private final FieldSelector fieldSelector;
  private final boolean convertsJsonTypes;
  private final Map<Integer, CachedSchema> schemas = new HashMap<>();

  /**
   * @param convertsJsonTypes whether the titles of a JSON Schema name {@link ConnectTypes}
   */
  PayloadParser(
      String subject,
      @Nullable SchemaLookup registry,
      FieldSelector fieldSelector,
      boolean convertsJsonTypes) {
    this.subject = subject;
    this.registry = registry;
    this.fieldSelector = fieldSelector;
    this.convertsJsonTypes = convertsJsonTypes;
  }

  /** Returns whether {@code bytes} start with the id of a schema that can be looked up. */
  boolean hasSchema(byte[] bytes) {
    return registry != null && hasHeader(bytes);
  }

  /** Returns the schema whose id {@code bytes} start with, or null if they have none. */
  @Nullable CachedSchema findSchema(byte[] bytes) {
    if (registry == null || !hasHeader(bytes)) {
      return null;
    }
    int id = ByteBuffer.wrap(bytes).getInt(1);
    CachedSchema schema = schemas.get(id);
    if (schema == null) {
      RegisteredSchema registered = registry.fetchSchema(id, subject);
      schema =
          new CachedSchema(
              id,
              registered.format(),
              registered.text().contains("\"io.debezium."),
              createReader(id, registered),
              new HashMap<>());
      if (schemas.size() == MAX_CACHED_SCHEMA_COUNT) {
        schemas.clear();
      }
      schemas.put(id, schema);
    }
    return schema;
  }

  /** Returns the result of {@link PayloadReader#readPayload}, for the {@code schema} of bytes. */
  @Nullable Object parsePayload(byte[] bytes, @Nullable CachedSchema schema) {
    if (schema == null && hasHeader(bytes)) {
      throw invalidArgument(
          "the bytes start with a schema id, not with JSON; set --format and --schema-registry");
    } else if (schema == null) {
      return JsonFieldReader.readJson(bytes, fieldSelector);
    }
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

  private static boolean hasHeader(byte[] bytes) {
    return bytes.length >= HEADER_SIZE && bytes[0] == 0;
  }

  private PayloadReader createReader(int id, RegisteredSchema schema) {
    try {
      return switch (schema.format()) {
        case AVRO -> new AvroReader(schema, fieldSelector);
        case PROTOBUF -> new ProtobufReader(schema, fieldSelector);
        case JSON -> new JsonSchemaReader(schema, fieldSelector, convertsJsonTypes);
      };
    } catch (RuntimeException error) {
      throw new SchemaRegistryException(
          "cannot parse schema %d: %s".formatted(id, error.getMessage()), false, error);
    }
  }
}
