package dev.genlock.ingest.format;

import java.util.Locale;

/** The encoding of a topic's values. The names are the schema registry's {@code schemaType}. */
public enum RecordFormat {
  JSON,
  AVRO,
  PROTOBUF;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
