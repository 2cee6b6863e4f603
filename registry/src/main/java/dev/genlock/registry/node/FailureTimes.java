package dev.genlock.registry.node;

import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.protocol.transport.EventLoop;
import java.util.HashMap;
import java.util.Map;

/** When this process saw the failure of each failed store node commit. */
final class FailureTimes {
  private final EventLoop loop;
  private final Map<String, Long> failureNanosByNodeId = new HashMap<>();

  FailureTimes(EventLoop loop) {
    this.loop = loop;
  }

  void recordDelta(ImageDelta delta) {
    delta.nodes().removed().forEach(failureNanosByNodeId::remove);
    for (NodeInfo node : delta.nodes().updated()) {
      if (node.live()) {
        failureNanosByNodeId.remove(node.id());
      } else {
        failureNanosByNodeId.putIfAbsent(node.id(), loop.getNanoTime());
      }
    }
  }

  /** Returns, by node id, the time since each failed store node failed. */
  Map<String, Long> getFailedDurationsNanos() {
    Map<String, Long> durations = new HashMap<>(failureNanosByNodeId);
    durations.replaceAll((_, failureNanos) -> loop.getNanoTime() - failureNanos);
    return durations;
  }

  void clear() {
    failureNanosByNodeId.clear();
  }
}
