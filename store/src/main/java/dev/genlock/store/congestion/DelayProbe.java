package dev.genlock.store.congestion;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.replication.PeerLinks;
import dev.genlock.store.replication.PeerMessage.Ping;
import dev.genlock.store.replication.RoundTrip;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Measures the queueing delay to the two peers that this node sends the most to, and to suspects,
 * from the round trips of ordinary frames. Pings fill in while those are too few. A frame waits
 * behind the log entries in the socket and behind all traffic on the link, but for no disk. Only
 * answers count, so a dead or cut-off peer never looks like congestion.
 */
public final class DelayProbe {

  /** A delay above this is congestion. Leases and commits tolerate about ten times as much. */
  static final long THRESHOLD_NANOS = 100_000_000L;

  static final long LOW_DELAY_NANOS = THRESHOLD_NANOS / 2;
  static final long INTERVAL_NANOS = 100_000_000L;
  static final long NO_SAMPLE = -1;

  /** Above the 40 ms by which TCP delays an acknowledgement. */
  private static final long MIN_NETWORK_DELAY_NANOS = 50_000_000L;

  /** A delay that throttling has not removed in this time is the latency of the path. */
  private static final long SLOW_PATH_NANOS = 5_000_000_000L;

  private static final long DELAY_HISTORY_NANOS = 3_000_000_000L;
  private static final int PROBED_PEER_COUNT = 2;

  /** More than one interval's pings of this node and of its peers cause. */
  private static final int MIN_UNPROBED_ROUND_TRIP_COUNT = 3 * PROBED_PEER_COUNT;

  /** Frames that left within this time met the same queue. */
  private static final long SIMULTANEOUS_NANOS = 5_000_000;

  private final EventLoop loop;
  private final PeerLinks links;
  private final Map<String, PeerPath> pathsByNodeId = new TreeMap<>();
  private final Set<String> probedIds = new TreeSet<>();
  private int roundTripCount;
  private long newestAnsweredNanos;
  private long commonDelayNanos = NO_SAMPLE;
  private long maxDelayNanos = NO_SAMPLE;

  /**
   * The round trips of one interval. Without one, the first two delays are {@link #NO_SAMPLE}.
   *
   * @param commonNanos of the first answer to the newest frames, so no single peer causes it
   * @param entryNanos the part that entries can cause
   * @param unansweredNanos a lower bound for the common delay of the oldest unanswered frame
   */
  record Delays(long commonNanos, long entryNanos, long unansweredNanos) {}

  DelayProbe(EventLoop loop, PeerLinks links) {
    this.loop = loop;
    this.links = links;
    newestAnsweredNanos = loop.getNanoTime();
  }

  public void recordRoundTrip(String nodeId, RoundTrip roundTrip) {
    long nowNanos = loop.getNanoTime();
    long startNanos = nowNanos - roundTrip.durationNanos();
    PeerPath path = getPath(nodeId);
    long delayNanos = path.recordReply(startNanos, nowNanos);
    long outboundNanos =
        path.outbound.estimateDelayNanos(
            roundTrip.sentNanos(), roundTrip.receivedNanos(), delayNanos);
    roundTripCount++;
    if (probedIds.contains(nodeId)) {
      path.recordDelay(delayNanos, nowNanos);
      maxDelayNanos = Math.max(maxDelayNanos, discountProcessDelay(nodeId, outboundNanos));
    }
    if (startNanos - newestAnsweredNanos > SIMULTANEOUS_NANOS) {
      newestAnsweredNanos = startNanos;
      commonDelayNanos = discountProcessDelay(nodeId, delayNanos);
    }
  }

  void recordSentBytes(String nodeId, long byteCount) {
    getPath(nodeId).recentBytes += byteCount;
  }

  void sendProbes(List<String> suspectIds) {
    probedIds.clear();
    probedIds.addAll(suspectIds);
    pathsByNodeId.entrySet().stream()
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().recentBytes))
        .limit(PROBED_PEER_COUNT)
        .forEach(entry -> probedIds.add(entry.getKey()));
    Collection<String> pingedIds =
        roundTripCount < MIN_UNPROBED_ROUND_TRIP_COUNT ? probedIds : suspectIds;
    pingedIds.forEach(nodeId -> links.send(nodeId, new Ping()));
    roundTripCount = 0;
    pathsByNodeId.values().forEach(path -> path.recentBytes = path.recentBytes * 3 / 4);
  }

  /** Returns the last seconds' longest delay to a probed node if it was congestion, or else 0. */
  long getRecentDelayNanos(String nodeId) {
    return getPath(nodeId).getRecentDelayNanos(loop.getNanoTime());
  }

  long getMaxRecentDelayNanos() {
    return pathsByNodeId.keySet().stream().mapToLong(this::getRecentDelayNanos).max().orElse(0);
  }

  Delays takeDelays() {
    long unansweredNanos =
        probedIds.isEmpty() ? 0 : loop.getNanoTime() - newestAnsweredNanos - INTERVAL_NANOS;
    for (String nodeId : probedIds) {
      unansweredNanos = discountProcessDelay(nodeId, unansweredNanos);
    }
    // Among many nodes, one slow path is that peer's fault, and must not slow a shard's writes.
    long entryDelayNanos =
        links.getRoundPlan().hasRelayedShards() || links.hasDelayedShards()
            ? commonDelayNanos
            : maxDelayNanos;
    Delays delays = new Delays(commonDelayNanos, entryDelayNanos, unansweredNanos);
    commonDelayNanos = NO_SAMPLE;
    maxDelayNanos = NO_SAMPLE;
    return delays;
  }

  /** A busy or paused process delays probes too, but not the kernel's acknowledgements. */
  private long discountProcessDelay(String nodeId, long delayNanos) {
    return delayNanos <= LOW_DELAY_NANOS
            || links.getNetworkDelayNanos(nodeId) > MIN_NETWORK_DELAY_NANOS
        ? delayNanos
        : LOW_DELAY_NANOS;
  }

  private PeerPath getPath(String nodeId) {
    return pathsByNodeId.computeIfAbsent(nodeId, _ -> new PeerPath());
  }

  private static final class PeerPath {
    final OutboundDelay outbound = new OutboundDelay();
    long recentBytes;
    private long recentDelayNanos;
    private long recentDelayEndNanos;
    private long latencyNanos;
    private long slowSinceNanos;
    private long minSlowRoundTripNanos = Long.MAX_VALUE;

    void recordDelay(long delayNanos, long nowNanos) {
      if (delayNanos > THRESHOLD_NANOS) {
        recentDelayNanos = Math.max(delayNanos, getRecentDelayNanos(nowNanos));
        recentDelayEndNanos = nowNanos + DELAY_HISTORY_NANOS;
      }
    }

    long getRecentDelayNanos(long nowNanos) {
      return nowNanos - recentDelayEndNanos < 0 ? recentDelayNanos : 0;
    }

    /** Returns the part of the round trip that exceeds the path's latency. */
    long recordReply(long sentNanos, long nowNanos) {
      long roundTripNanos = nowNanos - sentNanos;
      latencyNanos = Math.min(latencyNanos, roundTripNanos);
      if (roundTripNanos - latencyNanos <= THRESHOLD_NANOS) {
        minSlowRoundTripNanos = Long.MAX_VALUE;
      } else {
        if (minSlowRoundTripNanos == Long.MAX_VALUE) {
          slowSinceNanos = nowNanos;
        }
        minSlowRoundTripNanos = Math.min(minSlowRoundTripNanos, roundTripNanos);
        if (sentNanos - slowSinceNanos >= SLOW_PATH_NANOS) {
          latencyNanos = minSlowRoundTripNanos;
          minSlowRoundTripNanos = Long.MAX_VALUE;
        }
      }
      return roundTripNanos - latencyNanos;
    }
  }
}
