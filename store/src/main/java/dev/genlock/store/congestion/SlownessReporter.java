package dev.genlock.store.congestion;

import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.NodeMessage.SlowCause;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.lease.RegistrySession;
import dev.genlock.store.lease.SavedLayout;
import dev.genlock.store.replication.PeerLinks;
import dev.genlock.store.replication.PeerMessage.Ping;
import dev.genlock.store.replication.ReplicaContext;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells the registry while {@link SlownessDetector} finds this node slow, or {@link
 * SlowLinkDetector} one of its links.
 */
public final class SlownessReporter {
  /** Enough round trips that a loss of a tenth of the packets shows on most of these links. */
  private static final int PROBED_PEER_COUNT = 5;

  private static final int TICKS_PER_INTERVAL = 5;
  static final long INTERVAL_NANOS = TICKS_PER_INTERVAL * ReplicaContext.TICK_NANOS;
  private static final int TICKS_PER_PROBE = 3;

  private final EventLoop loop;
  private final RegistrySession session;

  private final PeerLinks links;
  private final BooleanSupplier isDiskExhausted;
  private final SlownessDetector detector = new SlownessDetector();
  private final SlowLinkDetector linkDetector = new SlowLinkDetector();
  private Map<SlowCause, Long> delayNanosByCause = Map.of();
  private SlowLinkDetector.@Nullable SlowLink slowLink;
  private long tickCount;
  private long lastTickNanos;
  private long loopDelayNanos;
  private long minSyncNanos = SlownessDetector.NO_SAMPLE;
  private long savedLayoutEpoch;
  private long layoutWaitNanos;

  /** {@code isDiskExhausted} tells whether the node refuses all writes. */
  public SlownessReporter(
      EventLoop loop, RegistrySession session, PeerLinks links, BooleanSupplier isDiskExhausted) {
    this.isDiskExhausted = isDiskExhausted;
    this.loop = loop;
    this.session = session;

    this.links = links;
    lastTickNanos = loop.getNanoTime();
  }

  public void recordRoundTrip(String nodeId, long roundTripNanos) {
    detector.recordRoundTrip(nodeId, roundTripNanos);
    linkDetector.recordRoundTrip(nodeId, roundTripNanos);
  }

  public void recordReport(LoopReport report) {
    minSyncNanos = Math.min(minSyncNanos, report.minSyncNanos());
  }

  /** Records that a shard loop has been {@code delayNanos} late with a tick. */
  public void recordLoopDelay(long delayNanos) {
    loopDelayNanos = Math.max(loopDelayNanos, delayNanos);
  }

  /** Must be called every {@link ReplicaContext#TICK_NANOS}, with each shard loop's last report. */
  public void tick(List<LoopReport> reports) {
    long nowNanos = loop.getNanoTime();
    loopDelayNanos = Math.max(loopDelayNanos, nowNanos - lastTickNanos - ReplicaContext.TICK_NANOS);
    SavedLayout layout = session.getSavedLayout();
    layoutWaitNanos =
        layout.isSaving() && layout.getSavedEpoch() == savedLayoutEpoch
            ? layoutWaitNanos + nowNanos - lastTickNanos
            : 0;
    savedLayoutEpoch = layout.getSavedEpoch();
    lastTickNanos = nowNanos;
    String selfId = session.getSelf().nodeId();
    if (++tickCount % TICKS_PER_INTERVAL == 0) {
      delayNanosByCause =
          detector.endInterval(
              takeSyncNanos(reports),
              loopDelayNanos,
              reports.stream().anyMatch(LoopReport::hasJoiner));
      loopDelayNanos = 0;
      delayNanosByCause.forEach(
          (cause, nanos) -> session.send(new NodeMessage.SlowNode(selfId, cause, nanos / 1000)));
      reportSlowLink(selfId);
      if (isDiskExhausted.getAsBoolean()) {
        // The registry moves its primaries to other nodes, unless their disks are full too.
        session.send(new NodeMessage.SlowNode(selfId, SlowCause.DISK_SPACE, INTERVAL_NANOS / 1000));
      }
    }
    // An excluded node has no other traffic that would show whether it has recovered.
    if (tickCount % TICKS_PER_PROBE == 0
        && (slowLink != null || delayNanosByCause.containsKey(SlowCause.NETWORK))) {
      PeerLinks.listFollowingPeers(session.getImage(), selfId, PROBED_PEER_COUNT)
          .forEach(nodeId -> links.send(nodeId, new Ping()));
    }
  }

  /**
   * Returns and resets the sync latency sample. {@code layoutWaitNanos} also counts as a sync,
   * because a primary appends no entry while it waits for the layout.
   */
  private long takeSyncNanos(List<LoopReport> reports) {
    long syncNanos =
        minSyncNanos != SlownessDetector.NO_SAMPLE
            ? minSyncNanos
            : reports.stream()
                .mapToLong(LoopReport::maxUnsyncedNanos)
                .filter(nanos -> nanos > ReplicaContext.TICK_NANOS)
                .max()
                .orElse(SlownessDetector.NO_SAMPLE);
    minSyncNanos = SlownessDetector.NO_SAMPLE;
    if (layoutWaitNanos <= 2 * ReplicaContext.TICK_NANOS) {
      return syncNanos;
    }
    return syncNanos == SlownessDetector.NO_SAMPLE
        ? layoutWaitNanos
        : Math.max(syncNanos, layoutWaitNanos);
  }

  private void reportSlowLink(String selfId) {
    slowLink = linkDetector.endInterval();
    if (slowLink != null) {
      session.send(
          new NodeMessage.SlowNode(
              selfId, SlowCause.LINK, slowLink.roundTripNanos() / 1000, slowLink.peerId()));
      links.send(slowLink.peerId(), new Ping());
    }
  }
}
