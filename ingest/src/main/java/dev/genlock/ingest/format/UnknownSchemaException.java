package dev.genlock.ingest.format;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;

/** The schema registry lacks a record's schema. The record may be valid, so its loss is a gap. */
public final class UnknownSchemaException extends GenlockException {
  private static final long serialVersionUID = 1;

  UnknownSchemaException(int schemaId) {
    super(ErrorCode.INVALID_ARGUMENT, "the schema registry has no schema with id " + schemaId);
  }
}
