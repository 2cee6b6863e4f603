package dev.genlock.ingest.file;

import org.jspecify.annotations.Nullable;

/** Receives the rows of one part of a file, in order. */
@FunctionalInterface
public interface RowConsumer {
  /**
   * Receives one value per {@link Field}, in the form that {@code ValueCoercion.coerce} returns.
   * The array is reused. An invalid-input exception gets the file and line added to its message.
   */
  void acceptRow(@Nullable Object[] values);

  /**
   * Returns whether the value of the field with this index may be a {@link VectorCursor}, which a
   * Parquet file offers for a scalar column that needs no conversion.
   */
  default boolean acceptsCursor(int fieldIndex) {
    return false;
  }

  /** Is called after the part's last row. */
  default void finishPart() {}
}
