package dev.genlock.ingest.format;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Shares the schemas that one thread fetches from {@code registry} with other threads. */
public final class FetchedSchemas {
  /** The capacity of the caches of a key parser and a value parser together. */
  private static final int MAX_SCHEMA_COUNT = 2 * PayloadParser.MAX_CACHED_SCHEMA_COUNT;

  private record SchemaKey(int id, String subject) {}

  private final SchemaLookup registry;
  private final Map<SchemaKey, RegisteredSchema> schemas = new ConcurrentHashMap<>();

  public FetchedSchemas(SchemaLookup registry) {
    this.registry = registry;
  }

  /** Requests the schema from {@code registry}, and saves it. Only one thread may call this. */
  public RegisteredSchema fetchSchema(int id, String subject) {
    RegisteredSchema schema = registry.fetchSchema(id, subject);
    if (schemas.size() == MAX_SCHEMA_COUNT) {
      schemas.clear();
    }
    schemas.put(new SchemaKey(id, subject), schema);
    return schema;
  }

  /**
   * Returns a saved result of {@link #fetchSchema}, or throws a retryable {@link
   * SchemaRegistryException}. Thread-safe.
   */
  public RegisteredSchema getSchema(int id, String subject) {
    RegisteredSchema schema = schemas.get(new SchemaKey(id, subject));
    if (schema == null) {
      throw new SchemaRegistryException("schema " + id + " has not been fetched", true, null);
    }
    return schema;
  }
}
