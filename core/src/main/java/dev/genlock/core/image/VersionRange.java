package dev.genlock.core.image;

import org.jspecify.annotations.Nullable;

/** The versions of a format that a process supports, from {@code min} to {@code max} inclusive. */
public record VersionRange(int min, int max) {
  public boolean contains(int version) {
    return min <= version && version <= max;
  }

  /** Returns the highest version in both ranges, or null if they are disjoint. */
  public @Nullable Integer findHighestCommon(VersionRange other) {
    int highest = Math.min(max, other.max);
    return contains(highest) && other.contains(highest) ? highest : null;
  }

  @Override
  public String toString() {
    return min == max ? "version " + min : "versions " + min + " to " + max;
  }
}
