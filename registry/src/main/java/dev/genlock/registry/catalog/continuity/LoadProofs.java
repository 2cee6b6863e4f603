package dev.genlock.registry.catalog.continuity;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.protocol.control.NodeStatus;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a {@link SourceProgress} that holds only while one data version is served. */
public record LoadProofs(
    boolean complete,
    List<NodeStatus.Interval> covered,
    long snapshotMicros,
    long fullLoadMicros,
    long newestEventMicros,
    long replacedMicros,
    @Nullable Successor successor,
    SourceProgress.@Nullable Arrival provenEventTime,
    SourceProgress.@Nullable Arrival lastAsOf,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Restatements restatements,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean statesAsOf) {

  public static LoadProofs of(SourceProgress progress) {
    return new LoadProofs(
        progress.complete(),
        progress.covered(),
        progress.snapshotMicros(),
        progress.fullLoadMicros(),
        progress.newestEventMicros(),
        progress.replacedMicros(),
        progress.successor(),
        progress.provenEventTime(),
        progress.lastAsOf(),
        progress.deliveries() == null ? null : progress.getComparisonState().restatements(),
        progress.deliveries() == null ? null : progress.deliveries().statesAsOf());
  }

  public LoadProofs toIncomplete() {
    return new LoadProofs(
        false,
        covered,
        snapshotMicros,
        fullLoadMicros,
        newestEventMicros,
        replacedMicros,
        successor,
        provenEventTime,
        lastAsOf,
        restatements,
        statesAsOf);
  }

  /**
   * Returns what remains proved under a snapshot of {@code asOfMicros}, which undoes later ones.
   * The start of the first interval stays, so that the snapshot does not count as an initial load.
   *
   * @param keepsArrivals true from cluster version 3 on, so that data which has arrived before does
   *     not count as new again
   */
  public LoadProofs truncate(long asOfMicros, boolean keepsArrivals) {
    SourceProgress.Arrival arrival = lastAsOf != null ? lastAsOf : provenEventTime;
    long currentAtMicros = arrival == null ? asOfMicros : arrival.estimateClusterMicros(asOfMicros);
    List<NodeStatus.Interval> remaining = new ArrayList<>();
    for (NodeStatus.Interval interval : covered) {
      long startMicros = interval.startMicros();
      if (remaining.isEmpty() || startMicros <= currentAtMicros) {
        long endMicros = Math.clamp(currentAtMicros, startMicros, interval.endMicros());
        remaining.add(new NodeStatus.Interval(startMicros, endMicros));
      }
    }
    return new LoadProofs(
        complete,
        remaining,
        Math.min(snapshotMicros, asOfMicros),
        Math.min(fullLoadMicros, currentAtMicros),
        Math.min(newestEventMicros, asOfMicros),
        Math.min(replacedMicros, asOfMicros),
        successor,
        keepsArrivals ? provenEventTime : truncateArrival(provenEventTime, asOfMicros),
        keepsArrivals ? lastAsOf : truncateArrival(lastAsOf, asOfMicros),
        restatements,
        statesAsOf);
  }

  /** Keeps the delay between data time and cluster time, by which later loads are dated. */
  private static SourceProgress.@Nullable Arrival truncateArrival(
      SourceProgress.@Nullable Arrival arrival, long asOfMicros) {
    return arrival == null || arrival.dataMicros() <= asOfMicros
        ? arrival
        : new SourceProgress.Arrival(asOfMicros, arrival.estimateClusterMicros(asOfMicros));
  }
}
