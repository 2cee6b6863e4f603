package dev.genlock.core.definition;

import org.jspecify.annotations.Nullable;

/**
 * One difference between two definitions.
 *
 * @param field a path such as {@code features.prep_time.unit}
 * @param before the old value, or null if the field was added
 * @param after the new value, or null if the field was removed
 * @param affectsFingerprint whether the change needs a new generation
 */
public record DefinitionChange(
    String field, @Nullable String before, @Nullable String after, boolean affectsFingerprint) {
  @Override
  public String toString() {
    if (before == null) {
      return "+ " + field + ": " + after;
    }
    return after == null
        ? "- " + field + ": " + before
        : "~ " + field + ": " + before + " -> " + after;
  }
}
