package dev.genlock.harness.bench;

import dev.genlock.harness.fault.Namespaces;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.launcher.cluster.LocalNode;
import dev.genlock.launcher.cluster.NodeRole;
import dev.genlock.launcher.cluster.Polling;
import dev.genlock.protocol.admin.AdminRequest;
import java.time.Duration;
import java.util.List;

/**
 * Changes the local cluster with the steps of docs/operations.md. Each change returns its
 * description once the placement has settled.
 */
final class ClusterChanges {
  /** Below the replacement delay, so that the zone's nodes keep their replicas. */
  private static final Duration ZONE_OUTAGE_DURATION = Duration.ofSeconds(20);

  private final LocalCluster cluster;
  private final AdminCalls admin;
  private final PlacementWatcher watcher;
  private final CpuMeter serverCpu;
  private final EventLog events;

  ClusterChanges(
      LocalCluster cluster,
      AdminCalls admin,
      PlacementWatcher watcher,
      CpuMeter serverCpu,
      EventLog events) {
    this.cluster = cluster;
    this.admin = admin;
    this.watcher = watcher;
    this.serverCpu = serverCpu;
    this.events = events;
  }

  String doubleStores() {
    int storeCount = cluster.getNodes(NodeRole.STORE).size();
    int addedCount = BenchFault.DOUBLE_STORES.computeStoreNodeCount(storeCount) - storeCount;
    cluster.addStoreNodes(addedCount);
    return finishChange(addedCount + " stores added");
  }

  String drainLastStore() {
    String nodeId = cluster.getNodes(NodeRole.STORE).getLast().getId();
    admin.call(new AdminRequest.DrainNode(nodeId, false));
    watcher.waitUntilSettled();
    // A stopped process takes its CPU time with it.
    serverCpu.sampleCpuNanos();
    admin.call(new AdminRequest.RemoveNode(nodeId));
    cluster.removeLastStoreNode();
    return nodeId + " drained and removed; " + watcher.describeBalance();
  }

  String restartAllNodes() {
    List<LocalNode> nodes = listRegistryAndStoreNodes();
    for (LocalNode node : nodes) {
      if (!events.runStep("the restart of " + node.getId(), () -> restartNode(node.getId()))) {
        return "the rolling restart ended at " + node.getId();
      }
    }
    return finishChange(nodes.size() + " nodes restarted");
  }

  String cutOffZone(Namespaces namespaces) {
    String zone = cluster.getNodes(NodeRole.STORE).getLast().getZone();
    List<Runnable> repairs =
        listRegistryAndStoreNodes().stream()
            .filter(node -> node.getZone().equals(zone))
            .map(node -> namespaces.dropAllPackets(node.getId()))
            .toList();
    events.runStep(
        "the reconnection of " + zone,
        () -> {
          Polling.waitFor(ZONE_OUTAGE_DURATION);
          repairs.forEach(Runnable::run);
          return "the %d nodes of %s were cut off, and are reconnected"
              .formatted(repairs.size(), zone);
        });
    return finishChange(zone + " has rejoined");
  }

  private String restartNode(String nodeId) {
    serverCpu.sampleCpuNanos();
    cluster.stopNode(nodeId);
    cluster.startNode(nodeId);
    LocalNode node = cluster.getNode(nodeId);
    if (node.role() == NodeRole.STORE) {
      watcher.waitUntilReplicated(node);
    }
    watcher.waitUntilHealthy(null);
    return nodeId + " restarted";
  }

  private List<LocalNode> listRegistryAndStoreNodes() {
    return cluster.getNodes().stream().filter(node -> node.role() != NodeRole.GATEWAY).toList();
  }

  private String finishChange(String description) {
    watcher.waitUntilSettled();
    return description + "; " + watcher.describeBalance();
  }
}
