package dev.genlock.registry.catalog.continuity;

import org.jspecify.annotations.Nullable;

/** A period of cluster time whose updates may be missing from a source generation. */
public record Gap(long startMicros, long endMicros, String reason) {
  private static final int MAX_REASON_LENGTH = 1000;

  /** Returns whichever of this gap and {@code other} ends later. */
  Gap selectLater(@Nullable Gap other) {
    return other != null && other.endMicros > endMicros ? other : this;
  }

  /** Returns the gap that spans this one and {@code next}, with the reasons of both. */
  Gap extendTo(Gap next) {
    return new Gap(
        Math.min(startMicros, next.startMicros),
        Math.max(endMicros, next.endMicros),
        reason.contains(next.reason) || reason.length() > MAX_REASON_LENGTH
            ? reason
            : reason + ", and " + next.reason);
  }
}
