package dev.genlock.registry.catalog.coordinator;

import com.google.common.collect.Maps;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.RolloutReply;
import dev.genlock.protocol.admin.StatusReply;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.ReadStatistics;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.registry.catalog.state.Evidence;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The use of each manifest in each deployment, summed over the store nodes. */
final class RouteUsage {
  private final Map<RouteKey, Integer> processCounts = new HashMap<>();
  private final Map<RouteKey, Long> lastReadMicros = new HashMap<>();
  private final Map<String, Map<String, ReadStatistics>> readsByDeployment = new HashMap<>();

  RouteUsage(Evidence evidence) {
    for (NodeStatus.RouteUse use : evidence.routes()) {
      RouteKey key = new RouteKey(use.deployment(), use.manifestId());
      processCounts.merge(key, use.processCount(), Integer::sum);
      lastReadMicros.merge(key, use.lastReadMicros(), Math::max);
      if (use.reads() != null) {
        readsByDeployment
            .computeIfAbsent(use.deployment(), _ -> new TreeMap<>())
            .merge(use.manifestId(), use.reads(), ReadStatistics::add);
      }
    }
  }

  int getProcessCount(String deployment, String manifestId) {
    return processCounts.getOrDefault(new RouteKey(deployment, manifestId), 0);
  }

  @Nullable Instant findLastRead(String deployment, String manifestId) {
    long micros = lastReadMicros.getOrDefault(new RouteKey(deployment, manifestId), 0L);
    return micros == 0 ? null : Timestamps.toInstant(micros);
  }

  StatusReply.@Nullable Reads findReads(String deployment) {
    return readsByDeployment.getOrDefault(deployment, Map.of()).values().stream()
        .reduce(ReadStatistics::add)
        .map(StatusReply.Reads::summarize)
        .orElse(null);
  }

  Map<String, StatusReply.Reads> getReadsByManifest(String deployment) {
    return new TreeMap<>(
        Maps.transformValues(
            readsByDeployment.getOrDefault(deployment, Map.of()), StatusReply.Reads::summarize));
  }

  /** Returns the sum over the surveyed deployments, without views. */
  StatusReply.Reads sumReads() {
    return StatusReply.Reads.summarize(
        readsByDeployment.values().stream()
            .flatMap(byManifest -> byManifest.values().stream())
            .map(reads -> reads.withStatusCounts(Map.of()))
            .reduce(ReadStatistics.EMPTY, ReadStatistics::add));
  }

  RolloutReply addProcessCounts(RolloutReply reply) {
    List<RolloutReply.Deployment> deployments = new ArrayList<>();
    for (RolloutReply.Deployment deployment : reply.deployments()) {
      List<RolloutReply.ManifestUse> uses = new ArrayList<>();
      for (RolloutReply.ManifestUse use : deployment.manifests()) {
        int processCount = getProcessCount(deployment.name(), use.id());
        uses.add(new RolloutReply.ManifestUse(use.id(), use.admitted(), processCount));
      }
      deployments.add(
          new RolloutReply.Deployment(
              deployment.name(),
              deployment.activeManifest(),
              uses,
              deployment.activeModel(),
              deployment.watch()));
    }
    return new RolloutReply(reply.epoch(), deployments, reply.warnings());
  }
}
