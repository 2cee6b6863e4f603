package dev.genlock.ingest.format;

import static dev.genlock.core.error.GenlockException.formatValue;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Selects the fields that a source declares, and logs each other name once. Thread-safe. */
final class DeclaredFields implements FieldSelector {
  private static final Logger LOG = LoggerFactory.getLogger(DeclaredFields.class);
  private static final int MAX_REPORTED_FIELD_COUNT = 100;

  private final Set<String> names;
  private final Set<String> reportedNames = ConcurrentHashMap.newKeySet();

  DeclaredFields(Set<String> names) {
    this.names = names;
  }

  boolean contains(String name) {
    return names.contains(name);
  }

  @Override
  public boolean isSelected(String name) {
    if (names.contains(name)) {
      return true;
    }
    if (!reportedNames.contains(name)
        && reportedNames.size() < MAX_REPORTED_FIELD_COUNT
        && reportedNames.add(name)) {
      LOG.warn("Ignoring field {}, which the source does not declare", formatValue(name));
    }
    return false;
  }
}
