package dev.genlock.ingest.file;

import org.jspecify.annotations.Nullable;

/** Receives the rows of a {@link FilePart} in file order. */
@FunctionalInterface
public interface RowConsumer {
  /**
   * Receives one value per {@link Field}, in the form that {@code ValueCoercion.coerce} returns.
   * The array is reused. An invalid-input exception gets the file and line added to its message.
   */
  void acceptRow(@Nullable Object[] values);
}
