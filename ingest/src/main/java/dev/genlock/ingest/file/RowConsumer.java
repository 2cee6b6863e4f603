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

  /** Is called after the part's last row. */
  default void finishPart() {}
}
