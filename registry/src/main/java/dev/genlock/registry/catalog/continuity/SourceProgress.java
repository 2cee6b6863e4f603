package dev.genlock.registry.catalog.continuity;

import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What is known about the rows of one source generation. {@link ProgressEditor} changes it, and
 * {@link Continuity} judges it. A time that does not exist yet is {@link #NONE}.
 *
 * @param firstWriteMicros the first push, checkpoint or load, or an earlier as-of time of a merge
 *     load
 * @param abandonedSessionMicros when the earliest session opened that ended without a checkpoint.
 *     It dates the first write once the shards report rows, which may be that session's.
 * @param loss the last event that may have lost acknowledged rows
 * @param retentionChangeMicros when a retention that may have removed rows was last lengthened
 * @param declaredCompleteUntilMicros an operator's statement that no earlier update is missing
 * @param historyUntilMicros the event time up to which its first snapshot may hold keys that the
 *     older generations never had
 * @param directWriteMicros the last write of any kind that named this generation
 * @param inputs those of the sessions that write to it or to a generation that feeds it
 */
public record SourceProgress(
    Baseline baseline,
    long firstWriteMicros,
    long abandonedSessionMicros,
    @Nullable Gap loss,
    long retentionChangeMicros,
    long declaredCompleteUntilMicros,
    long historyUntilMicros,
    long directWriteMicros,
    SortedMap<String, InputInterval> inputs,
    Pushes pushes) {
  public static final long NONE = Long.MIN_VALUE;

  public static SourceProgress create(long historyUntilMicros) {
    return new SourceProgress(
        new Baseline(false, NONE, NONE),
        NONE,
        NONE,
        null,
        NONE,
        NONE,
        historyUntilMicros,
        NONE,
        new TreeMap<>(),
        Pushes.EMPTY);
  }

  public boolean complete() {
    return baseline.complete();
  }

  public long snapshotMicros() {
    return baseline.snapshotMicros();
  }

  /** Returns the date of its snapshot, or else the time of its first write, or {@link #NONE}. */
  public long getBaselineMicros() {
    return snapshotMicros() != NONE ? snapshotMicros() : firstWriteMicros;
  }

  public long newestEventMicros() {
    return baseline.newestEventMicros();
  }

  /** Returns whether it has had an advancing push, a checkpoint or a sealed load. */
  public boolean isWritten() {
    return firstWriteMicros != NONE;
  }
}
