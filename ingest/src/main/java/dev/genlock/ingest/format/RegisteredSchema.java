package dev.genlock.ingest.format;

import java.util.SequencedMap;

/**
 * A schema of the registry.
 *
 * @param references the text of each schema that it needs, by name, with dependencies first
 */
public record RegisteredSchema(
    RecordFormat format, String text, SequencedMap<String, String> references, SchemaRules rules) {}
