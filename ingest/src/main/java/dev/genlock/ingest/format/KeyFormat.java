package dev.genlock.ingest.format;

import java.util.Locale;

/** The encoding of the record keys of a source with one key field. */
public enum KeyFormat {
  TEXT,
  JSON;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
