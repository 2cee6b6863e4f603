package dev.genlock.store.congestion;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the one peer to which every recent round trip was late, and far later than to any other.
 * That peer may be slow itself, so the registry blames the link only if both ends report it.
 */
final class SlowLinkDetector {
  /** Above 2, which the distances between three sites could explain. */
  private static final int OUTLIER_FACTOR = 3;

  /** The shortest round trip to each peer in each interval, the newest first. */
  private final ArrayDeque<Map<String, Long>> history = new ArrayDeque<>();

  private Map<String, Long> minRoundTripNanosByNodeId = new HashMap<>();

  record SlowLink(String peerId, long roundTripNanos) {}

  void recordRoundTrip(String nodeId, long roundTripNanos) {
    minRoundTripNanosByNodeId.merge(nodeId, roundTripNanos, Math::min);
  }

  @Nullable SlowLink endInterval() {
    history.addFirst(minRoundTripNanosByNodeId);
    minRoundTripNanosByNodeId = new HashMap<>();
    if (history.size() > SlownessDetector.HISTORY_INTERVAL_COUNT) {
      history.removeLast();
    }
    Map<String, Long> shortestByNodeId = new HashMap<>();
    for (Map<String, Long> interval : history) {
      interval.forEach((nodeId, nanos) -> shortestByNodeId.merge(nodeId, nanos, Math::min));
    }
    List<SlowLink> slowestFirst =
        shortestByNodeId.entrySet().stream()
            .map(entry -> new SlowLink(entry.getKey(), entry.getValue()))
            .sorted(Comparator.comparingLong(link -> -link.roundTripNanos))
            .toList();
    if (slowestFirst.size() < 2) {
      return null;
    }
    long thresholdNanos =
        Math.max(
            SlownessDetector.LATE_ROUND_TRIP_NANOS,
            OUTLIER_FACTOR * slowestFirst.get(1).roundTripNanos);
    return slowestFirst.getFirst().roundTripNanos > thresholdNanos ? slowestFirst.getFirst() : null;
  }
}
