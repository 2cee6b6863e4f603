package dev.genlock.protocol.control;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageDelta;
import java.util.ArrayDeque;
import java.util.List;

/** The newest consecutive changes of an image, for nodes that are behind. */
public final class DeltaHistory {
  private static final int MAX_DELTA_COUNT = 256;

  private record WeightedDelta(ImageDelta delta, long weight) {}

  private final ArrayDeque<WeightedDelta> deltas = new ArrayDeque<>();
  private final long maxWeight;
  private long totalWeight;

  /** {@code maxWeight} bounds the values that the deltas retain after the image replaced them. */
  public DeltaHistory(long maxWeight) {
    this.maxWeight = maxWeight;
  }

  /** Keeps the deltas after {@code neededEpoch} beyond the limit on their count. */
  public void record(ImageDelta delta, long weight, long neededEpoch) {
    deltas.addLast(new WeightedDelta(delta, weight));
    totalWeight += weight;
    while ((deltas.size() > 1 && totalWeight > maxWeight)
        || (deltas.size() > MAX_DELTA_COUNT && deltas.getFirst().delta.epoch() <= neededEpoch)) {
      totalWeight -= deltas.removeFirst().weight;
    }
  }

  public void clear() {
    deltas.clear();
    totalWeight = 0;
  }

  /**
   * Returns the consecutive deltas from {@code knownEpoch} to {@code image}, or the whole image.
   */
  public List<ImageDelta> getDeltas(long knownEpoch, ClusterImage image) {
    if (!hasDeltasAfter(knownEpoch, image)) {
      return List.of(image.computeDeltaFrom(ClusterImage.EMPTY));
    }
    return deltas.stream()
        .map(WeightedDelta::delta)
        .filter(delta -> delta.epoch() > knownEpoch)
        .toList();
  }

  public boolean hasDeltasAfter(long knownEpoch, ClusterImage image) {
    return knownEpoch == image.epoch()
        || (knownEpoch != 0
            && !deltas.isEmpty()
            && deltas.getFirst().delta.fromEpoch() <= knownEpoch);
  }
}
