package dev.genlock.harness.workload;

import java.util.List;
import java.util.random.RandomGenerator;

/** Draws the source and the event time of streaming writes. Not thread-safe. */
public final class StreamSampler {
  private final RandomGenerator random;
  private final WorkloadSpec.Writes writes;
  private final List<WorkloadView> views;
  private final WeightedChoice viewChoice;

  /** Requires {@link #hasStreams}. */
  public StreamSampler(Workload workload, RandomGenerator random) {
    this.random = random;
    writes = workload.getSpec().writes();
    views = getStreamingViews(workload);
    int[] viewCounts = new int[workload.getEntities().size()];
    views.forEach(view -> viewCounts[view.getEntity().index()]++);
    viewChoice =
        new WeightedChoice(
            views.stream()
                .map(WorkloadView::getEntity)
                .mapToDouble(entity -> entity.spec().writeWeight() / viewCounts[entity.index()])
                .toArray());
  }

  public static boolean hasStreams(Workload workload) {
    return workload.getSpec().writes().rowsPerSecond() > 0
        && !getStreamingViews(workload).isEmpty();
  }

  public WorkloadView sampleView() {
    return views.get(viewChoice.sampleIndex(random));
  }

  /** Returns {@code nowMicros}, or an earlier time for a row that arrives late. */
  public long sampleEventTimeMicros(long nowMicros) {
    return sampleEventTimeMicros(writes, random, nowMicros);
  }

  public static long sampleEventTimeMicros(
      WorkloadSpec.Writes writes, RandomGenerator random, long nowMicros) {
    return random.nextDouble() < writes.lateFraction()
        ? nowMicros - (long) (random.nextDouble() * writes.maxLatenessSeconds() * 1e6)
        : nowMicros;
  }

  private static List<WorkloadView> getStreamingViews(Workload workload) {
    return workload.getViews().stream()
        .filter(view -> view.isStreaming() && view.getEntity().spec().writeWeight() > 0)
        .toList();
  }
}
