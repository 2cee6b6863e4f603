package dev.genlock.transform;

import dev.genlock.core.definition.ValueType;

/**
 * What an identifier in an expression reads from the source row.
 *
 * @param column the source column, unused for {@link Kind#EVENT_TIME}
 */
record Variable(Kind kind, int column, ValueType type) {
  enum Kind {
    COLUMN,
    IS_NULL,
    IS_NOT_NULL,
    EVENT_TIME
  }
}
