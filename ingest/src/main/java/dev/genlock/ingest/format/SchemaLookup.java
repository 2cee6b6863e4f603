package dev.genlock.ingest.format;

/** Resolves the schema id with which a record's key or value starts. */
public interface SchemaLookup {
  /**
   * Returns the schema with {@code id}, in the registry context of {@code subject}.
   *
   * @throws SchemaRegistryException if the schema is unavailable
   */
  RegisteredSchema fetchSchema(int id, String subject);
}
