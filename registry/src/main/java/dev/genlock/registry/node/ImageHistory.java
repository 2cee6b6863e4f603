package dev.genlock.registry.node;

import dev.genlock.core.heap.RetainedSize;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.protocol.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The recent changes of the image, and when this process saw them commit. */
final class ImageHistory {
  private static final int MAX_DELTA_COUNT = 256;

  /** The deltas may retain values that the image has replaced, up to this part of the heap. */
  private static final int HEAP_DIVISOR = 32;

  private record SizedDelta(ImageDelta delta, long byteCount) {}

  private record Removal(long epoch, long seenNanos) {}

  private final EventLoop loop;
  private final ArrayDeque<SizedDelta> deltas = new ArrayDeque<>();
  private final ArrayDeque<Removal> unfencedRemovals = new ArrayDeque<>();
  private final Map<String, Long> failureNanosByNodeId = new HashMap<>();
  private final long maxByteCount;
  private long byteCount;
  private long fencedEpoch;

  ImageHistory(EventLoop loop, long heapBytes) {
    maxByteCount = heapBytes / HEAP_DIVISOR;
    this.loop = loop;
  }

  /** Keeps the deltas after {@code neededEpoch} beyond the limit on their count. */
  void record(ImageDelta delta, long neededEpoch) {
    deltas.addLast(new SizedDelta(delta, RetainedSize.measureBytes(delta)));
    byteCount += deltas.getLast().byteCount;
    while ((deltas.size() > 1 && byteCount > maxByteCount)
        || (deltas.size() > MAX_DELTA_COUNT && deltas.getFirst().delta.epoch() <= neededEpoch)) {
      byteCount -= deltas.removeFirst().byteCount;
    }
    delta.nodes().removed().forEach(failureNanosByNodeId::remove);
    for (NodeInfo node : delta.nodes().updated()) {
      if (node.live()) {
        failureNanosByNodeId.remove(node.id());
      } else {
        failureNanosByNodeId.putIfAbsent(node.id(), loop.getNanoTime());
      }
    }
    boolean removesReader =
        delta.rosters().listAddedDeparting().stream()
            .anyMatch(member -> member.epoch() == delta.epoch());
    if (removesReader) {
      unfencedRemovals.addLast(new Removal(delta.epoch(), loop.getNanoTime()));
    }
  }

  /** Returns, by node id, the time since this process saw each failed store node fail. */
  Map<String, Long> getFailedDurationsNanos() {
    Map<String, Long> durations = new HashMap<>(failureNanosByNodeId);
    durations.replaceAll((_, failureNanos) -> loop.getNanoTime() - failureNanos);
    return durations;
  }

  /** Restarts at the image of a snapshot, whose departing readers wait a whole fence time. */
  void reset(ClusterImage image) {
    deltas.clear();
    byteCount = 0;
    failureNanosByNodeId.clear();
    unfencedRemovals.addLast(new Removal(image.epoch(), loop.getNanoTime()));
  }

  /**
   * Returns the consecutive deltas from {@code knownEpoch} to {@code image}, or the whole image.
   */
  List<ImageDelta> getDeltas(long knownEpoch, ClusterImage image) {
    if (!hasDeltasAfter(knownEpoch, image)) {
      return List.of(image.computeDeltaFrom(ClusterImage.EMPTY));
    }
    return deltas.stream()
        .map(SizedDelta::delta)
        .filter(delta -> delta.epoch() > knownEpoch)
        .toList();
  }

  boolean hasDeltasAfter(long knownEpoch, ClusterImage image) {
    return knownEpoch == image.epoch()
        || (knownEpoch != 0
            && !deltas.isEmpty()
            && deltas.getFirst().delta.fromEpoch() <= knownEpoch);
  }

  /**
   * Returns the highest epoch that removed a reader and was applied here at least one fence time
   * ago. Applying follows the commit on followers too, so a new leader need not restart the wait.
   */
  long advanceFencedEpoch() {
    while (!unfencedRemovals.isEmpty()
        && loop.getNanoTime() - unfencedRemovals.getFirst().seenNanos >= LeaseTimes.FENCE_NANOS) {
      fencedEpoch = Math.max(fencedEpoch, unfencedRemovals.removeFirst().epoch);
    }
    return fencedEpoch;
  }
}
