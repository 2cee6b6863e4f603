package dev.genlock.ingest.file;

import dev.genlock.core.definition.ValueType;

/** A column to read from a file. */
public record Field(String name, ValueType type, Kind kind) {
  public enum Kind {
    /** A key, an event id or the event time, which every row has. */
    IDENTITY,
    /** Like {@link #REQUIRED}, for the key of another grouping of an event source. */
    NULLABLE_KEY,
    /** A file without the column is refused, but its values may be null. */
    REQUIRED,
    OPTIONAL,
    /** An optional column without a declared type. Its values are {@link UntypedValue}s. */
    UNTYPED
  }

  public static Field createUntyped(String name) {
    return new Field(name, ValueType.STRING, Kind.UNTYPED);
  }

  boolean isRequired() {
    return kind == Kind.IDENTITY || kind == Kind.REQUIRED || kind == Kind.NULLABLE_KEY;
  }
}
