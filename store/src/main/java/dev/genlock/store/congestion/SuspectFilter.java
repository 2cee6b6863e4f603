package dev.genlock.store.congestion;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Withholds the report of a stall during congestion, so that throttling can end it before the
 * registry excludes a healthy node. A suspect that answers probes late is spared for longer than
 * one that may be cut off.
 */
final class SuspectFilter {
  private static final long CONGESTION_GRACE_NANOS = 2_000_000_000L;
  private static final long DELAYED_PEER_GRACE_NANOS = 6_000_000_000L;

  private final DelayProbe probe;
  private final Map<String, Long> firstNanosByNodeId = new TreeMap<>();
  private final Set<String> reportedIds = new TreeSet<>();

  SuspectFilter(DelayProbe probe) {
    this.probe = probe;
  }

  Set<String> getSuspects() {
    return firstNanosByNodeId.keySet();
  }

  List<String> selectDueSuspects(List<String> suspects, long nowNanos) {
    firstNanosByNodeId.keySet().retainAll(suspects);
    reportedIds.retainAll(suspects);
    for (String nodeId : suspects) {
      if (nowNanos - firstNanosByNodeId.computeIfAbsent(nodeId, _ -> nowNanos)
          >= getGraceNanos(nodeId)) {
        reportedIds.add(nodeId);
      }
    }
    return List.copyOf(reportedIds);
  }

  private long getGraceNanos(String nodeId) {
    if (probe.getRecentDelayNanos(nodeId) > 0) {
      return DELAYED_PEER_GRACE_NANOS;
    }
    return probe.getMaxRecentDelayNanos() > 0 ? CONGESTION_GRACE_NANOS : 0;
  }
}
