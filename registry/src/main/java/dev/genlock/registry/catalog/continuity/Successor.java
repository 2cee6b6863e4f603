package dev.genlock.registry.catalog.continuity;

import dev.genlock.core.row.Timestamps;

/**
 * The record that a newer generation of a source has rows that this one lacks. It outlasts those
 * rows, which may expire, be erased or be retired. From cluster version 3 on, {@link MissedRows}
 * replaces it.
 *
 * @param newestEventMicros the event time of the newest missed row
 * @param sinceMicros when the first missed row was recorded
 * @param observedMicros when the newest was recorded
 * @param resumed whether this generation has received later rows since, which makes the lag a gap
 */
public record Successor(
    int number, long newestEventMicros, long sinceMicros, long observedMicros, boolean resumed) {
  /** How the rows of the newer generation relate to this one's. */
  public enum Relation {
    SAME_KEYS,
    OTHER_KEYS,
    RETIRED
  }

  Successor withResumed() {
    return new Successor(number, newestEventMicros, sinceMicros, observedMicros, true);
  }

  Gap toGap() {
    return new Gap(
        sinceMicros,
        Math.max(Math.max(sinceMicros, observedMicros), newestEventMicros),
        "the newer generation %d holds rows that it missed, the newest dated %s"
            .formatted(number, Timestamps.format(newestEventMicros)));
  }
}
