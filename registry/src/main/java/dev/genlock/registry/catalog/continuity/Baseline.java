package dev.genlock.registry.catalog.continuity;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.record.Copyable;
import dev.genlock.protocol.control.NodeStatus.Interval;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link SourceProgress} that belongs to the served data version.
 *
 * @param complete whether the initial load is sealed or not required
 * @param snapshotMicros the date of the replace load, or else of the initial load, or {@code NONE}
 * @param newestEventMicros the newest event time that the shards have reported, or {@code NONE}
 * @param completeSinceMicros where the history of an event source starts, if that was stated
 * @param hasFixedStart whether the starts of its inputs no longer date the history of an event
 *     source
 * @param detachedPeriods the stated periods of an event source that end before its history starts,
 *     ascending. They count again once later loads have filled the time in between.
 * @param laterPeriods those that loads of a feeding generation have stated after the end of its
 *     history, ascending. They likewise count once the time in between is filled.
 * @param newestLoadedEventMicros the newest event time of the merge loads of an event source, if
 *     one is recorded
 */
@Copyable
public record Baseline(
    boolean complete,
    long snapshotMicros,
    long newestEventMicros,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long completeSinceMicros,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasFixedStart,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Interval> detachedPeriods,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Interval> laterPeriods,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long newestLoadedEventMicros)
    implements BaselineBuilder.With {
  /** Releases before 0.4.1 stored no {@code detachedPeriods} and {@code laterPeriods}. */
  public Baseline {
    detachedPeriods = detachedPeriods == null ? List.of() : List.copyOf(detachedPeriods);
    laterPeriods = laterPeriods == null ? List.of() : List.copyOf(laterPeriods);
  }

  public Baseline(boolean complete, long snapshotMicros, long newestEventMicros) {
    this(complete, snapshotMicros, newestEventMicros, null, false, List.of(), List.of(), null);
  }

  Baseline withFixedStart(long sinceMicros) {
    return with().completeSinceMicros(sinceMicros).hasFixedStart(true).build();
  }

  Baseline withSnapshot(long dateMicros, @Nullable Long sinceMicros) {
    return with()
        .complete(true)
        .snapshotMicros(dateMicros)
        .completeSinceMicros(sinceMicros)
        .build();
  }

  Baseline addLoadedEvent(long eventMicros) {
    return withNewestLoadedEventMicros(
        newestLoadedEventMicros == null
            ? eventMicros
            : Math.max(newestLoadedEventMicros, eventMicros));
  }

  /** Returns whether an event is newer than {@code timeMicros} and than all loaded events. */
  boolean hasWrittenEventAfter(long timeMicros) {
    return newestEventMicros > timeMicros
        && (newestLoadedEventMicros == null || newestEventMicros > newestLoadedEventMicros);
  }
}
