package dev.genlock.core.definition;

import dev.genlock.core.error.GenlockException;

/**
 * The versions of the expression language. A dialect's results never change; a correction is a new
 * dialect. See journal/expression-dialects.md.
 */
public final class Dialects {
  public static final int FIRST = 1;

  /** A column is never confused with a type or a function namespace of the same name. */
  public static final int DISTINCT_COLUMN_NAMES = 3;

  /** Adds the geo, vector and trigonometric functions. It is the first dialect of request views. */
  public static final int NUMERIC_FUNCTIONS = 4;

  /** A missing map key is never taken for a null, and distinct values have only one zero. */
  public static final int MISSING_KEYS_AND_ZEROS = 5;

  public static final int LATEST = MISSING_KEYS_AND_ZEROS;

  private Dialects() {}

  /** Throws INVALID_ARGUMENT unless this build implements {@code dialect}. */
  public static void checkSupported(int dialect) {
    if (dialect < FIRST || dialect > LATEST) {
      throw createUnsupportedError(dialect);
    }
  }

  static int parse(String text) {
    for (int dialect = FIRST; dialect <= LATEST; dialect++) {
      if (text.equals(Integer.toString(dialect))) {
        return dialect;
      }
    }
    throw createUnsupportedError(GenlockException.formatValue(text));
  }

  private static GenlockException createUnsupportedError(Object dialect) {
    return GenlockException.invalidArgument(
        ("expression dialect %s is unknown; this version of Genlock supports %d to %d, and a later"
                + " dialect needs an upgrade")
            .formatted(dialect, FIRST, LATEST));
  }
}
