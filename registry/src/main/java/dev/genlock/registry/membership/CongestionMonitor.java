package dev.genlock.registry.membership;

import dev.genlock.core.image.NodeInfo;
import java.util.HashMap;
import java.util.Map;

/**
 * Recognizes congestion by delays that end without an eviction: a late heartbeat that arrives, or a
 * stall report that is withdrawn. A dead or cut-off node causes neither, and a zone that returns
 * causes them in that zone only.
 */
final class CongestionMonitor {

  private static final int MIN_DELAYED_NODE_COUNT = 3;

  private record Delay(String zone, long endNanos) {}

  private final Map<String, Delay> delaysByNodeId = new HashMap<>();

  void recordDelay(NodeInfo node, long nowNanos) {
    if (node.live()) {
      delaysByNodeId.put(node.id(), new Delay(node.zone(), nowNanos));
    }
  }

  boolean isCongested(long nowNanos) {
    delaysByNodeId
        .values()
        .removeIf(delay -> nowNanos - delay.endNanos > FailureTimeouts.DELAY_HISTORY_NANOS);
    return delaysByNodeId.size() >= MIN_DELAYED_NODE_COUNT
        && delaysByNodeId.values().stream().map(Delay::zone).distinct().count() > 1;
  }
}
