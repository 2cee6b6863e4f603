package dev.genlock.ingest.format;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The row in a record's value.
 *
 * @param fields the declared fields, by name; the caller may change them. Empty for a change event
 *     that deletes the record's key.
 * @param hasSchema whether a schema has given the fields their types
 * @param change null for a plain row
 */
public record ParsedRow(
    Map<String, @Nullable Object> fields, boolean hasSchema, @Nullable ChangeEvent change) {}
