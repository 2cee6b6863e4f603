package dev.genlock.aggregate;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The features of a view that read one {@link Summary}: those of one accumulator, or of several
 * that have a {@link WordKernel} and the same step. Immutable.
 */
final class SummaryGroup {
  final Accumulator accumulator;

  /** Null for an accumulator that has no kernel. */
  final @Nullable CompositeKernel kernel;

  final Window longestWindow;

  /** For each lane, one of its features. */
  final int[] laneFeatures;

  private final List<Accumulator> lanes;

  private SummaryGroup(List<Accumulator> lanes, List<Aggregate> aggregates) {
    this.lanes = lanes;
    longestWindow =
        aggregates.stream()
            .filter(aggregate -> lanes.contains(aggregate.accumulator()))
            .map(Aggregate::window)
            .max(Comparator.comparingLong(window -> window.lengthMicros))
            .orElseThrow();
    kernel = lanes.getFirst().hasKernel() ? new CompositeKernel(lanes) : null;
    accumulator = kernel == null ? lanes.getFirst() : new Accumulator(kernel, longestWindow);
    List<Accumulator> byFeature = aggregates.stream().map(Aggregate::accumulator).toList();
    laneFeatures = lanes.stream().mapToInt(byFeature::indexOf).toArray();
  }

  /** Returns the groups of a view whose features are {@code aggregates}. */
  static SummaryGroup[] createGroups(List<Aggregate> aggregates) {
    List<List<Accumulator>> groups = new ArrayList<>();
    Map<Long, List<Accumulator>> openGroupsByStep = new LinkedHashMap<>();
    for (Accumulator lane : aggregates.stream().map(Aggregate::accumulator).distinct().toList()) {
      List<Accumulator> group = lane.hasKernel() ? openGroupsByStep.get(lane.stepMicros) : null;
      if (group == null
          || CompositeKernel.countWords(group) + WordKernel.MAX_WORD_COUNT
              >= CompositeKernel.MAX_WORD_COUNT) {
        group = new ArrayList<>();
        groups.add(group);
      }
      group.add(lane);
      if (lane.hasKernel()) {
        openGroupsByStep.put(lane.stepMicros, group);
      }
    }
    return groups.stream()
        .map(lanes -> new SummaryGroup(lanes, aggregates))
        .toArray(SummaryGroup[]::new);
  }

  /** Returns the index in {@code groups} of the one that has {@code lane}. */
  static int findGroupIndex(SummaryGroup[] groups, Accumulator lane) {
    return IntStream.range(0, groups.length)
        .filter(index -> groups[index].findLane(lane) >= 0)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the index of {@code lane}, or -1. */
  int findLane(Accumulator lane) {
    return lanes.indexOf(lane);
  }
}
