package dev.genlock.store.congestion;

import dev.genlock.protocol.control.NodeMessage.SlowCause;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Recognizes that this node is the one that delays commits. A node with a slow or lossy network
 * sees late round trips to many of its peers, and each of them sees late ones to it alone. Only
 * direct links count, so a slow relay names itself and not its group. The delays must recur, which
 * those of a single pause do not. A busy loop delays round trips and syncs too, so these count only
 * while it is punctual, and it is reported itself only after a longer time. See
 * journal/relay-groups.md.
 */
final class SlownessDetector {
  static final long NO_SAMPLE = Long.MAX_VALUE;

  /** Below TCP's shortest retransmission timeout, and above the usual pauses of a busy machine. */
  static final long LATE_ROUND_TRIP_NANOS = 100_000_000;

  private static final long SLOW_SYNC_NANOS = 50_000_000;
  private static final long LATE_LOOP_NANOS = 50_000_000;
  static final int HISTORY_INTERVAL_COUNT = 12;

  /** Outlasts the compilation of code that a new kind of load runs. */
  private static final int MIN_BUSY_INTERVAL_COUNT = 40;

  private static final int MIN_LATE_INTERVAL_COUNT = 2;
  private static final int MIN_SLOW_SYNC_INTERVAL_COUNT = 3;

  /** A report ends this soon after the delays, so that the registry sees how long they lasted. */
  private static final int RECENT_INTERVAL_COUNT = 3;

  /** The newest first. */
  private final ArrayDeque<Interval> history = new ArrayDeque<>();

  private Map<String, Long> maxRoundTripNanosByNodeId = new HashMap<>();

  private boolean wasLoopLate;

  /** Rises with each interval in which the loop was late, and falls with the others. */
  private int busyIntervalCount;

  private record Interval(Map<String, Long> maxRoundTripNanosByNodeId, long minSyncNanos) {}

  void recordRoundTrip(String nodeId, long roundTripNanos) {
    maxRoundTripNanosByNodeId.merge(nodeId, roundTripNanos, Math::max);
  }

  /**
   * Returns the delay in nanoseconds of each part of this node that is slow.
   *
   * @param minSyncNanos the fastest append to the disk in the interval, or {@link #NO_SAMPLE}
   * @param loopDelayNanos the most by which a timer of the loop was late in the interval
   * @param isJoining whether the node copies shards, which keeps any loop busy
   */
  Map<SlowCause, Long> endInterval(long minSyncNanos, long loopDelayNanos, boolean isJoining) {
    boolean isLoopLate = loopDelayNanos > LATE_LOOP_NANOS;
    history.addFirst(
        isLoopLate || wasLoopLate
            ? new Interval(Map.of(), NO_SAMPLE)
            : new Interval(maxRoundTripNanosByNodeId, minSyncNanos));
    wasLoopLate = isLoopLate;
    busyIntervalCount =
        isJoining
            ? 0
            : Math.clamp(
                busyIntervalCount + (isLoopLate ? 1 : -1),
                0,
                MIN_BUSY_INTERVAL_COUNT + HISTORY_INTERVAL_COUNT);
    maxRoundTripNanosByNodeId = new HashMap<>();
    if (history.size() > HISTORY_INTERVAL_COUNT) {
      history.removeLast();
    }
    Map<SlowCause, Long> delays = new EnumMap<>(SlowCause.class);
    long roundTripNanos = computeClusterWideRoundTripNanos();
    if (roundTripNanos > LATE_ROUND_TRIP_NANOS && hasRecurringDelays()) {
      delays.put(SlowCause.NETWORK, roundTripNanos);
    }
    List<Long> syncNanos =
        history.stream()
            .map(Interval::minSyncNanos)
            .filter(nanos -> nanos != NO_SAMPLE)
            .limit(MIN_SLOW_SYNC_INTERVAL_COUNT)
            .toList();
    if (syncNanos.size() == MIN_SLOW_SYNC_INTERVAL_COUNT
        && Collections.min(syncNanos) > SLOW_SYNC_NANOS) {
      // The samples of a sync that spans all these intervals are its growing age.
      boolean isStalled =
          syncNanos.getFirst() > MIN_SLOW_SYNC_INTERVAL_COUNT * SlownessReporter.INTERVAL_NANOS;
      delays.put(SlowCause.DISK, isStalled ? syncNanos.getFirst() : Collections.min(syncNanos));
    }
    if (isLoopLate && busyIntervalCount >= MIN_BUSY_INTERVAL_COUNT) {
      delays.put(SlowCause.PROCESSOR, loopDelayNanos);
    }
    return delays;
  }

  /**
   * Returns the delay that most of a few peers have shown, or over a third of many, because a lossy
   * link is late only now and then. With a single peer it returns 0.
   */
  private long computeClusterWideRoundTripNanos() {
    Map<String, Long> longestByNodeId = new HashMap<>();
    for (Interval interval : history) {
      interval.maxRoundTripNanosByNodeId.forEach(
          (nodeId, nanos) -> longestByNodeId.merge(nodeId, nanos, Math::max));
    }
    List<Long> sorted = longestByNodeId.values().stream().sorted().toList();
    int peerCount = sorted.size();
    int requiredCount = Math.min(peerCount / 2 + 1, Math.max(3, peerCount / 3 + 1));
    return peerCount < 2 ? 0 : sorted.get(peerCount - requiredCount);
  }

  /** Must hold without any one peer, because that one may be the slow node. */
  private boolean hasRecurringDelays() {
    List<Set<String>> lateIdsByInterval =
        history.stream().map(SlownessDetector::listLatePeers).toList();
    Set<String> lateIds = new HashSet<>();
    lateIdsByInterval.forEach(lateIds::addAll);
    for (String ignoredId : lateIds) {
      Predicate<Set<String>> isLate = ids -> ids.size() > (ids.contains(ignoredId) ? 1 : 0);
      if (lateIdsByInterval.stream().filter(isLate).count() < MIN_LATE_INTERVAL_COUNT
          || lateIdsByInterval.stream().limit(RECENT_INTERVAL_COUNT).noneMatch(isLate)) {
        return false;
      }
    }
    return true;
  }

  private static Set<String> listLatePeers(Interval interval) {
    Set<String> lateIds = new HashSet<>();
    interval.maxRoundTripNanosByNodeId.forEach(
        (nodeId, nanos) -> {
          if (nanos > LATE_ROUND_TRIP_NANOS) {
            lateIds.add(nodeId);
          }
        });
    return lateIds;
  }
}
