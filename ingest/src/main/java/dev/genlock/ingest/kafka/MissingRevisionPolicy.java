package dev.genlock.ingest.kafka;

import java.util.Locale;

/** What happens to a record without a revision header, if its source declares a revision. */
public enum MissingRevisionPolicy {
  STOP,
  ACCEPT,
  REJECT;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
