package dev.genlock.aggregate;

import java.util.Arrays;

/**
 * The summaries of all accumulators of one view for one key. A {@link SummaryWriter} changes it,
 * and a {@link ViewReader} on any thread reads it.
 */
public final class ViewSummary {
  /** By {@link SummaryGroup}. */
  final Summary[] summaries;

  /** The earliest read time for which the tiles were last discarded. */
  long minReadMicros = Long.MIN_VALUE;

  ViewSummary(ViewAggregator view) {
    summaries =
        Arrays.stream(view.groups)
            .map(group -> group.accumulator.createSummary())
            .toArray(Summary[]::new);
  }

  /** Returns whether reads fail until {@link SummaryWriter#repair} has finished. */
  public boolean needsRepair() {
    for (Summary summary : summaries) {
      if (summary.needsRepair()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the approximate size on the Java heap. */
  public long estimateByteCount() {
    long byteCount = 0;
    for (Summary summary : summaries) {
      byteCount += summary.estimateByteCount();
    }
    return byteCount;
  }

  /** Loads what {@link #prefetch} needs to find the tiles. */
  public long prefetchHeaders() {
    long sum = 0;
    for (Summary summary : summaries) {
      sum += summary.rowCount + summary.words.length;
    }
    return sum;
  }

  /** See {@link Summary#prefetch}. Only the writing thread may pass true. */
  public long prefetch(boolean isWrite) {
    long sum = 0;
    for (Summary summary : summaries) {
      sum += isWrite ? summary.prefetchNewestTile() : summary.prefetch();
    }
    return sum;
  }
}
