package dev.genlock.store.congestion;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.replication.PeerLinks;
import dev.genlock.store.replication.PeerMessage.Ping;
import dev.genlock.store.replication.PeerMessage.Pong;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Measures the queueing delay to the two peers that this node sends the most to, and to suspects. A
 * probe waits behind the log entries in the socket and behind all traffic on the link, but for no
 * disk. Only answered probes count, so a dead or cut-off peer never looks like congestion.
 */
public final class DelayProbe {

  /** A delay above this is congestion. Leases and commits tolerate about ten times as much. */
  static final long THRESHOLD_NANOS = 100_000_000L;

  static final long HARMLESS_DELAY_NANOS = THRESHOLD_NANOS / 2;
  static final long INTERVAL_NANOS = 100_000_000L;
  static final long NO_SAMPLE = -1;

  /** Above the 40 ms by which TCP delays an acknowledgement. */
  private static final long MIN_NETWORK_DELAY_NANOS = 50_000_000L;

  /** A delay that throttling has not removed in this time is the latency of the path. */
  private static final long SLOW_PATH_NANOS = 5_000_000_000L;

  private static final long DELAY_HISTORY_NANOS = 3_000_000_000L;
  private static final int PROBED_PEER_COUNT = 2;

  private final EventLoop loop;
  private final PeerLinks links;
  private final long processId;
  private final Map<String, Path> pathsByNodeId = new TreeMap<>();
  private final Set<String> probedIds = new TreeSet<>();
  private long newestAnsweredNanos;
  private long commonDelayNanos = NO_SAMPLE;
  private long maxDelayNanos = NO_SAMPLE;

  /**
   * The replies of one interval. Both delays are {@link #NO_SAMPLE} without a reply.
   *
   * @param commonDelayNanos of the first reply to the newest probe, so no single peer causes it
   * @param maxDelayNanos the longest on the way to a peer, which is the part that entries cause
   */
  record Sample(long commonDelayNanos, long maxDelayNanos) {}

  DelayProbe(EventLoop loop, PeerLinks links) {
    this.loop = loop;
    this.links = links;
    processId = loop.getRandom().nextLong();
    newestAnsweredNanos = loop.getNanoTime();
  }

  public void handlePing(String nodeId, Ping ping) {
    links.send(nodeId, new Pong(ping.processId(), ping.sentNanos(), loop.getNanoTime()));
  }

  public void handlePong(String nodeId, Pong pong) {
    if (pong.processId() == processId) {
      long sentNanos = pong.sentNanos();
      Path path = getPath(nodeId);
      long roundTripDelayNanos = path.recordReply(sentNanos, loop.getNanoTime());
      long outboundNanos =
          path.outbound.estimateDelayNanos(sentNanos, pong.receivedNanos(), roundTripDelayNanos);
      maxDelayNanos = Math.max(maxDelayNanos, discountProcessDelay(nodeId, outboundNanos));
      if (sentNanos - newestAnsweredNanos > 0) {
        newestAnsweredNanos = sentNanos;
        commonDelayNanos = discountProcessDelay(nodeId, roundTripDelayNanos);
      }
    }
  }

  public void sendProbe(String nodeId) {
    links.send(nodeId, new Ping(processId, loop.getNanoTime()));
  }

  void recordSentBytes(String nodeId, long byteCount) {
    getPath(nodeId).recentBytes += byteCount;
  }

  void sendProbes(Set<String> suspects) {
    Ping probe = new Ping(processId, loop.getNanoTime());
    probedIds.clear();
    probedIds.addAll(suspects);
    pathsByNodeId.entrySet().stream()
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().recentBytes))
        .limit(PROBED_PEER_COUNT)
        .forEach(entry -> probedIds.add(entry.getKey()));
    probedIds.forEach(nodeId -> links.send(nodeId, probe));
    pathsByNodeId.values().forEach(path -> path.recentBytes = path.recentBytes * 3 / 4);
  }

  /** Returns a lower bound for the common delay of the oldest unanswered probe. */
  long estimateUnansweredDelayNanos() {
    long delayNanos = loop.getNanoTime() - newestAnsweredNanos - INTERVAL_NANOS;
    for (String nodeId : probedIds) {
      delayNanos = discountProcessDelay(nodeId, delayNanos);
    }
    return probedIds.isEmpty() ? 0 : delayNanos;
  }

  boolean wasPeerDelayed(String nodeId) {
    return loop.getNanoTime() - getPath(nodeId).slowReplyNanos < DELAY_HISTORY_NANOS;
  }

  boolean wasAnyPeerDelayed() {
    return pathsByNodeId.keySet().stream().anyMatch(this::wasPeerDelayed);
  }

  Sample takeSample() {
    Sample sample = new Sample(commonDelayNanos, maxDelayNanos);
    commonDelayNanos = NO_SAMPLE;
    maxDelayNanos = NO_SAMPLE;
    return sample;
  }

  /** A busy or paused process delays probes too, but not the kernel's acknowledgements. */
  private long discountProcessDelay(String nodeId, long delayNanos) {
    return delayNanos <= HARMLESS_DELAY_NANOS
            || links.getNetworkDelayNanos(nodeId) > MIN_NETWORK_DELAY_NANOS
        ? delayNanos
        : HARMLESS_DELAY_NANOS;
  }

  private Path getPath(String nodeId) {
    return pathsByNodeId.computeIfAbsent(nodeId, _ -> new Path(loop.getNanoTime()));
  }

  private static final class Path {
    final OutboundDelay outbound = new OutboundDelay();
    long recentBytes;
    long slowReplyNanos;
    private long latencyNanos;
    private long slowSinceNanos;
    private long minSlowRoundTripNanos = Long.MAX_VALUE;

    Path(long nowNanos) {
      slowReplyNanos = nowNanos - DELAY_HISTORY_NANOS;
    }

    /** Returns the part of the round trip that exceeds the path's latency. */
    long recordReply(long sentNanos, long nowNanos) {
      long roundTripNanos = nowNanos - sentNanos;
      latencyNanos = Math.min(latencyNanos, roundTripNanos);
      if (roundTripNanos - latencyNanos <= THRESHOLD_NANOS) {
        minSlowRoundTripNanos = Long.MAX_VALUE;
      } else {
        slowReplyNanos = nowNanos;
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
