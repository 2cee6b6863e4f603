package dev.genlock.ingest.file;

import dev.genlock.core.definition.ValueType;

/**
 * A column to read from a file.
 *
 * @param required whether a file without the column is refused; its values may be null either way
 */
public record Field(String name, ValueType type, boolean required) {}
