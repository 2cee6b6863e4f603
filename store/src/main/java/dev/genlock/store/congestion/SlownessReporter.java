package dev.genlock.store.congestion;

import dev.genlock.core.image.NodeInfo;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.NodeMessage.SlowCause;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.lease.RegistrySession;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Tells the registry while {@link SlownessDetector} finds this node slow. */
public final class SlownessReporter {
  /** Enough round trips that a loss of a tenth of the packets shows on most of these links. */
  private static final int PROBED_PEER_COUNT = 5;

  private static final int PROBES_PER_INTERVAL = 2;

  private final EventLoop loop;
  private final RegistrySession session;
  private final LongSupplier takeMinSyncNanos;
  private final Consumer<String> sendProbe;
  private final SlownessDetector detector = new SlownessDetector();
  private Map<SlowCause, Long> delayNanosByCause = Map.of();
  private long stepCount;

  /**
   * @param takeMinSyncNanos returns the fastest append since its last call, or {@link
   *     Long#MAX_VALUE}
   * @param sendProbe causes a round trip to a node
   */
  public SlownessReporter(
      EventLoop loop,
      RegistrySession session,
      LongSupplier takeMinSyncNanos,
      Consumer<String> sendProbe) {
    this.loop = loop;
    this.session = session;
    this.takeMinSyncNanos = takeMinSyncNanos;
    this.sendProbe = sendProbe;
  }

  public void start() {
    loop.schedule(SlownessDetector.INTERVAL_NANOS / PROBES_PER_INTERVAL, this::runStep);
  }

  public void recordRoundTrip(String nodeId, long roundTripNanos) {
    detector.recordRoundTrip(nodeId, roundTripNanos);
  }

  private void runStep() {
    start();
    String selfId = session.getSelf().nodeId();
    if (++stepCount % PROBES_PER_INTERVAL == 0) {
      delayNanosByCause = detector.endInterval(takeMinSyncNanos.getAsLong());
      delayNanosByCause.forEach(
          (cause, nanos) -> session.send(new NodeMessage.SlowNode(selfId, cause, nanos / 1000)));
    }
    // An excluded node has no other traffic that would show whether it has recovered.
    if (delayNanosByCause.containsKey(SlowCause.NETWORK)) {
      listFollowingPeers(selfId).forEach(sendProbe);
    }
  }

  private List<String> listFollowingPeers(String selfId) {
    var nodes = session.getImage().nodes();
    return Stream.concat(
            nodes.tailMap(selfId, false).values().stream(),
            nodes.headMap(selfId, false).values().stream())
        .filter(NodeInfo::live)
        .limit(PROBED_PEER_COUNT)
        .map(NodeInfo::id)
        .toList();
  }
}
