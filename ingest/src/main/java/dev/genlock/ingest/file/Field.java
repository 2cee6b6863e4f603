package dev.genlock.ingest.file;

import dev.genlock.core.definition.ValueType;

/**
 * A column to read from a file.
 *
 * @param required whether a file without the column is refused; its values may be null either way
 * @param untyped whether a value of any type is accepted, and converted to its JSON text
 */
public record Field(String name, ValueType type, boolean required, boolean untyped) {
  public Field(String name, ValueType type, boolean required) {
    this(name, type, required, false);
  }

  /** Returns an optional string field for a column whose type is not declared. */
  public static Field createUntyped(String name) {
    return new Field(name, ValueType.STRING, false, true);
  }
}
