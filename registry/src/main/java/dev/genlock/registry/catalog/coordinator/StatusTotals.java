package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.serving.RouteKey;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sums the replies of a survey as they arrive, so that its memory does not grow with the nodes. */
final class StatusTotals {
  private final Map<Integer, SourceGeneration> generations;
  private final Map<Integer, NodeStatus.Source> sources = new HashMap<>();
  private final Map<Integer, NodeStatus.View> views = new HashMap<>();
  private final Map<RouteKey, NodeStatus.RouteUse> routes = new LinkedHashMap<>();

  StatusTotals(Map<Integer, SourceGeneration> generations) {
    this.generations = generations;
  }

  void addStatus(NodeStatus status) {
    for (NodeStatus.Source part : status.sources()) {
      SourceGeneration source = generations.get(part.sourceId());
      if (source != null) {
        sources.put(
            source.id(),
            getSource(source.id()).merge(part, source.computeMaxActivityPauseMicros(generations)));
      }
    }
    status.views().forEach(part -> views.merge(part.viewId(), part, NodeStatus.View::merge));
    for (NodeStatus.RouteUse use : status.routes()) {
      routes.merge(new RouteKey(use.deployment(), use.manifestId()), use, StatusTotals::sumUses);
    }
  }

  NodeStatus.Source getSource(int sourceId) {
    return sources.getOrDefault(sourceId, NodeStatus.Source.createEmpty(sourceId));
  }

  NodeStatus.View getView(int viewId) {
    return views.getOrDefault(viewId, new NodeStatus.View(viewId, 0, 0, 0));
  }

  List<NodeStatus.RouteUse> listRoutes() {
    return List.copyOf(routes.values());
  }

  private static NodeStatus.RouteUse sumUses(
      NodeStatus.RouteUse first, NodeStatus.RouteUse second) {
    return new NodeStatus.RouteUse(
        first.deployment(),
        first.manifestId(),
        first.processCount() + second.processCount(),
        Math.max(first.lastReadMicros(), second.lastReadMicros()),
        first.reads() == null
            ? second.reads()
            : second.reads() == null ? first.reads() : first.reads().add(second.reads()),
        null);
  }
}
