package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.control.NodeCapabilities;
import dev.genlock.registry.catalog.state.Messages;
import dev.genlock.registry.host.CatalogHost;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Chooses the version to which the cluster is raised. */
final class UpgradePlanner {
  private UpgradePlanner() {}

  /**
   * Returns the highest cluster version that all nodes of {@code host} support. Throws if the
   * versions of a node are unknown, or if only some nodes support a version above the current one.
   */
  static int selectVersion(CatalogHost host) {
    int currentVersion = host.getImage().clusterVersion();
    Map<String, @Nullable NodeCapabilities> nodes =
        new LinkedHashMap<>(host.listRegistryCapabilities());
    nodes.putAll(host.listStoreCapabilities());
    List<String> unknownNames = new ArrayList<>();
    List<String> outdatedNames = new ArrayList<>();
    int commonVersion = Integer.MAX_VALUE;
    for (Map.Entry<String, @Nullable NodeCapabilities> node : nodes.entrySet()) {
      NodeCapabilities capabilities = node.getValue();
      if (capabilities == null) {
        unknownNames.add(node.getKey());
        continue;
      }
      commonVersion = Math.min(commonVersion, capabilities.clusterVersions().max());
      if (capabilities.clusterVersions().max() <= currentVersion) {
        outdatedNames.add(node.getKey());
      }
    }
    if (!unknownNames.isEmpty()) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "the supported versions of %s are unknown; start or remove each node first"
              .formatted(Messages.formatList(unknownNames)));
    }
    if (!outdatedNames.isEmpty() && outdatedNames.size() < nodes.size()) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "no cluster version above %d is supported by %s; restart each with the new release first"
              .formatted(currentVersion, Messages.formatList(outdatedNames)));
    }
    return Math.max(currentVersion, commonVersion);
  }
}
