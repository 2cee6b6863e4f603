package dev.genlock.aggregate;

/**
 * The summaries of all accumulators of one view for one key. A {@link SummaryWriter} changes it,
 * and a {@link ViewReader} on any thread reads it.
 */
public final class ViewSummary {
  final ViewAggregator view;

  /** By accumulator, in the order of {@link ViewAggregator#accumulatorFeatures}. */
  final Summary[] summaries;

  /** The earliest read time for which the tiles were last discarded. */
  long minReadMicros = Long.MIN_VALUE;

  ViewSummary(ViewAggregator view) {
    this.view = view;
    summaries = new Summary[view.accumulatorFeatures.length];
    for (int index = 0; index < summaries.length; index++) {
      summaries[index] =
          view.getAggregate(view.accumulatorFeatures[index]).accumulator().createSummary();
    }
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

  /** See {@link Summary#prefetch}. */
  long prefetch() {
    long sum = 0;
    for (Summary summary : summaries) {
      sum += summary.prefetch();
    }
    return sum;
  }
}
