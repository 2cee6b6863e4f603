package dev.genlock.ingest.load;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.row.Timestamps;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds where the events of files resume after a pause of over {@code max_idle}. Unless their start
 * is stated, files are complete only from there: one misdated event says nothing about the time
 * that follows it. Events may be added in any order. Thread-safe.
 */
public final class EventRuns {
  /** Bounds the number of buckets. A shorter pause goes unnoticed. */
  private static final long MIN_PAUSE_MICROS = TimeUnit.MINUTES.toMicros(1);

  /** The first and last event of a period that is too short to hold a pause. */
  private record Bucket(long firstMicros, long lastMicros) {
    Bucket merge(Bucket other) {
      return new Bucket(
          Math.min(firstMicros, other.firstMicros), Math.max(lastMicros, other.lastMicros));
    }
  }

  private final long maxPauseMicros;
  private final Map<Long, Bucket> buckets = new ConcurrentHashMap<>();

  public EventRuns(SourceDefinition eventSource) {
    maxPauseMicros =
        Math.max(
            MIN_PAUSE_MICROS, TimeUnit.MICROSECONDS.convert(eventSource.requireEvents().maxIdle()));
  }

  public void addEvent(long eventMicros) {
    Long index = Math.floorDiv(eventMicros, maxPauseMicros);
    Bucket known = buckets.get(index);
    if (known == null || eventMicros < known.firstMicros || eventMicros > known.lastMicros) {
      buckets.merge(index, new Bucket(eventMicros, eventMicros), Bucket::merge);
    }
  }

  /** Returns the time of the first event, and of each one that ends a pause. */
  public NavigableSet<Long> listStarts() {
    NavigableSet<Long> starts = new TreeSet<>();
    Bucket previous = null;
    for (Bucket bucket :
        buckets.values().stream().sorted(Comparator.comparingLong(Bucket::firstMicros)).toList()) {
      if (previous == null || bucket.firstMicros - previous.lastMicros > maxPauseMicros) {
        starts.add(bucket.firstMicros);
      }
      previous = bucket;
    }
    return starts;
  }

  /** Returns a warning if {@code starts}, from {@link #listStarts}, show a pause, or else null. */
  public static @Nullable String describePauses(String source, NavigableSet<Long> starts) {
    return starts.size() < 2
        ? null
        : ("the events of %s begin at %s, but pause for longer than max_idle, last until %s, so the"
                + " windows that span a pause are INCOMPLETE; if no event is missing, state the start with --complete-since")
            .formatted(source, Timestamps.format(starts.first()), Timestamps.format(starts.last()));
  }
}
