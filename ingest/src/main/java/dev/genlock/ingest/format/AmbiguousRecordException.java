package dev.genlock.ingest.format;

/** A record may be valid, but only an option can say what it means. The ingester stops at it. */
public final class AmbiguousRecordException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public AmbiguousRecordException(String message) {
    super(message);
  }
}
