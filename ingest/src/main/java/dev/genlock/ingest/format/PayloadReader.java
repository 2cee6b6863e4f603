package dev.genlock.ingest.format;

import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the payloads of one registered schema. */
interface PayloadReader {
  /**
   * Returns a map of the selected fields, or a single value if the schema has no fields. Values are
   * inputs of {@link dev.genlock.core.row.ValueCoercion}.
   */
  @Nullable Object readPayload(byte[] bytes, int offset) throws IOException;

  /**
   * Returns the columns of a change event's table: the fields of {@code after} if {@code isWhole},
   * and otherwise the top-level ones. It is empty if the format does not state them.
   */
  default Map<String, ColumnSchema> describeColumns(boolean isWhole) {
    return Map.of();
  }
}
