package dev.genlock.harness.bench;

import dev.genlock.harness.workload.VectorChecker;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadView;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The newest event time that this process has seen acknowledged for each streamed row, which later
 * reads must reach. Of a large keyspace it tracks an evenly spaced sample. Thread-safe.
 */
final class AcknowledgedVersions {
  private static final int MAX_TRACKED_KEY_COUNT = 1 << 16;

  private final @Nullable AtomicLongArray[] versionsByView;
  private final int[] strideBitsByView;

  AcknowledgedVersions(Workload workload, boolean enabled) {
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

  private boolean isTracked(WorkloadView view, long key, AtomicLongArray versions) {
    int strideBits = strideBitsByView[view.getIndex()];
    return Long.numberOfTrailingZeros(key) >= strideBits && key >> strideBits < versions.length();
  }

  private int getSlot(WorkloadView view, long key) {
    return (int) (key >> strideBitsByView[view.getIndex()]);
  }
}
