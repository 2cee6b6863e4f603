package dev.genlock.registry.catalog.continuity;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What is known about the rows of one source generation. {@link ProgressEditor} changes it, and
 * {@link Continuity} judges it. A time that does not exist yet is {@link #NONE}.
 *
 * @param firstWriteMicros the first push, checkpoint or load. Unless it is an event source, an
 *     earlier as-of time of a merge load counts too.
 * @param abandonedSessionMicros when the earliest session opened that ended without a checkpoint.
 *     It dates the first write once the shards report rows, which may be that session's.
 * @param loss the last event that may have lost acknowledged rows, with the earlier ones that no
 *     snapshot or declaration had covered by then
 * @param retentionChangeMicros when a retention that may have removed rows was last lengthened
 * @param declaredCompleteUntilMicros an operator's statement that no earlier update is missing
 * @param promisedUntilMicros the part of that statement which lay ahead, or 0. It concerns only the
 *     writes to generations with other entities, which cannot be compared.
 * @param declaredOffsets those of the other generations of an event source at that statement
 * @param historyUntilMicros the event time up to which its first snapshot may hold keys that the
 *     older generations never had
 * @param directWriteMicros the last write of any kind that named this generation
 * @param firstRowMicros the first such write that the shards reported, or null
 * @param inputs those of the sessions that write to it or to a generation that feeds it
 * @param streamStart null until an input of an event source has started
 * @param pushRun null until an event source has had a push or a merge load that counts as one
 */
public record SourceProgress(
    Baseline baseline,
    long firstWriteMicros,
    long abandonedSessionMicros,
    @Nullable Gap loss,
    long retentionChangeMicros,
    long declaredCompleteUntilMicros,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long promisedUntilMicros,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<DeclaredOffsets> declaredOffsets,
    long historyUntilMicros,
    long directWriteMicros,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long firstRowMicros,
    SortedMap<String, InputInterval> inputs,
    Pushes pushes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable StreamStart streamStart,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable PushRun pushRun) {
  public static final long NONE = Long.MIN_VALUE;

  /**
   * How far ahead a declaration may reach. It only has to outlast the time between two commands.
   */
  public static final Duration MAX_PROMISE = Duration.ofMinutes(5);

  /** Releases before 0.4.1 stored no {@code declaredOffsets}. */
  public SourceProgress {
    declaredOffsets = declaredOffsets == null ? List.of() : declaredOffsets;
  }

  public static SourceProgress create(long historyUntilMicros) {
    return new SourceProgress(
        new Baseline(false, NONE, NONE),
        NONE,
        NONE,
        null,
        NONE,
        NONE,
        0,
        List.of(),
        historyUntilMicros,
        NONE,
        null,
        new TreeMap<>(),
        Pushes.EMPTY,
        null,
        null);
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

  /** Like {@link #isWritten}, but also counts the rows that prove no progress. */
  public boolean mayHaveRows() {
    return isWritten() || firstRowMicros != null || newestEventMicros() != NONE;
  }

  /** Returns whether a write of any kind is known from before {@code timeMicros}. */
  public boolean isWrittenBefore(long timeMicros) {
    return (isWritten() && firstWriteMicros < timeMicros)
        || (firstRowMicros != null && firstRowMicros < timeMicros);
  }

  /** Returns the {@link DeclaredOffsets#nextOffsets} of {@code sourceId}, which may be empty. */
  public Map<Integer, Long> findDeclaredOffsets(int sourceId) {
    for (DeclaredOffsets offsets : declaredOffsets) {
      if (offsets.sourceId() == sourceId) {
        return offsets.nextOffsets();
      }
    }
    return Map.of();
  }
}
