package dev.genlock.harness.bench;

import dev.genlock.harness.workload.EventWorkload;
import dev.genlock.harness.workload.VectorChecker;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadEntity;
import dev.genlock.harness.workload.WorkloadView;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The newest event time that this process has seen acknowledged for each streamed row, which later
 * reads must reach. Of a large keyspace it tracks an evenly spaced sample. Thread-safe.
 */
final class AcknowledgedVersions {
  private static final int MAX_TRACKED_KEY_COUNT = 1 << 16;

  /** Older events may have left the shortest window. */
  private static final long MAX_EVENT_AGE_NANOS = TimeUnit.MINUTES.toNanos(45);

  private final @Nullable AtomicLongArray[] versionsByView;
  private final int[] strideBitsByView;

  private final List<WorkloadEntity> groupings;

  /** By grouping and key, the number of acknowledged events. */
  private final AtomicIntegerArray[] eventCounts;

  private final long creationNanos = System.nanoTime();

  AcknowledgedVersions(Workload workload, boolean enabled) {
    EventWorkload events = workload.findEvents();
    groupings = events == null ? List.of() : events.getEntities();
    eventCounts =
        groupings.stream()
            .map(entity -> new AtomicIntegerArray(entity.spec().keyCount()))
            .toArray(AtomicIntegerArray[]::new);
    versionsByView = new AtomicLongArray[workload.getViews().size()];
    strideBitsByView = new int[versionsByView.length];
    for (WorkloadView view : workload.getViews()) {
      if (enabled && view.isStreaming()) {
        int maxKey = view.getEntity().spec().keyCount() - 1;
        int strideBits = 32 - Integer.numberOfLeadingZeros(maxKey / MAX_TRACKED_KEY_COUNT);
        strideBitsByView[view.getIndex()] = strideBits;
        versionsByView[view.getIndex()] = new AtomicLongArray((maxKey >> strideBits) + 1);
      }
    }
  }

  void record(WorkloadView view, long key, long eventTimeMicros) {
    AtomicLongArray versions = versionsByView[view.getIndex()];
    if (versions != null && isTracked(view, key, versions)) {
      versions.accumulateAndGet(getSlot(view, key), eventTimeMicros, Math::max);
    }
  }

  long get(WorkloadView view, long key) {
    AtomicLongArray versions = versionsByView[view.getIndex()];
    return versions != null && isTracked(view, key, versions)
        ? versions.get(getSlot(view, key))
        : VectorChecker.ANY_VERSION;
  }

  List<WorkloadEntity> getGroupings() {
    return groupings;
  }

  void recordEvent(EventWorkload.Event event) {
    for (int grouping = 0; grouping < eventCounts.length; grouping++) {
      eventCounts[grouping].incrementAndGet((int) event.keys()[grouping]);
    }
  }

  /** Returns a number of acknowledged events that every window of the key must hold. */
  long getEventCount(int grouping, long key) {
    return key < eventCounts[grouping].length()
            && System.nanoTime() - creationNanos < MAX_EVENT_AGE_NANOS
        ? eventCounts[grouping].get((int) key)
        : 0;
  }

  private boolean isTracked(WorkloadView view, long key, AtomicLongArray versions) {
    int strideBits = strideBitsByView[view.getIndex()];
    return Long.numberOfTrailingZeros(key) >= strideBits && key >> strideBits < versions.length();
  }

  private int getSlot(WorkloadView view, long key) {
    return (int) (key >> strideBitsByView[view.getIndex()]);
  }
}
