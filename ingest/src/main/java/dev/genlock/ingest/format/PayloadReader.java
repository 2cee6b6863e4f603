package dev.genlock.ingest.format;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads the payloads of one registered schema. */
interface PayloadReader {
  /**
   * Returns a map of the selected fields, or a single value if the schema has no fields. Values are
   * inputs of {@link dev.genlock.core.row.ValueCoercion}.
   */
  @Nullable Object readPayload(byte[] bytes, int offset) throws IOException;
}
