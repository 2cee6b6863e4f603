package dev.genlock.registry.catalog.continuity;

import dev.genlock.core.row.Timestamps;

/**
 * The record that another generation of a source has rows that this one lacks. It outlasts those
 * rows, which may expire or be retired. From cluster version 3 on, it replaces {@link Successor}.
 *
 * @param generation the number of the other generation
 * @param oldestEventMicros the event time of the oldest missed row
 * @param newestEventMicros the event time of the newest missed row
 * @param sinceMicros when the first missed row was recorded
 * @param observedMicros when the newest was recorded
 * @param resumed whether this generation has received later rows since, which makes the lag a gap
 */
public record MissedRows(
    int generation,
    long oldestEventMicros,
    long newestEventMicros,
    long sinceMicros,
    long observedMicros,
    boolean resumed) {

  MissedRows withOldestEvent(long eventMicros) {
    return withEventRange(eventMicros, newestEventMicros);
  }

  MissedRows withEventRange(long oldestMicros, long newestMicros) {
    return new MissedRows(
        generation, oldestMicros, newestMicros, sinceMicros, observedMicros, resumed);
  }

  MissedRows withResumed() {
    return new MissedRows(
        generation, oldestEventMicros, newestEventMicros, sinceMicros, observedMicros, true);
  }

  /** Describes the rows to the generation with the number {@code ownGeneration}. */
  String describeRows(int ownGeneration) {
    return "the %s generation %d holds rows that it missed, the newest dated %s"
        .formatted(
            generation > ownGeneration ? "newer" : "older",
            generation,
            Timestamps.format(newestEventMicros));
  }

  Gap toGap(int ownGeneration) {
    return new Gap(
        sinceMicros,
        Math.max(Math.max(sinceMicros, observedMicros), newestEventMicros),
        describeRows(ownGeneration));
  }
}
