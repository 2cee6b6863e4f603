package dev.genlock.ingest.format;

import org.jspecify.annotations.Nullable;

/** A schema cannot be fetched or understood. That says nothing against the record that names it. */
public final class SchemaRegistryException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean retryable;

  SchemaRegistryException(String message, boolean retryable, @Nullable Throwable cause) {
    super(message, cause);
    this.retryable = retryable;
  }

  public boolean isRetryable() {
    return retryable;
  }
}
