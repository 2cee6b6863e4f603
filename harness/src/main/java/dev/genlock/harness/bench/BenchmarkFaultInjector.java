package dev.genlock.harness.bench;

import dev.genlock.core.image.Address;
import dev.genlock.harness.fault.Commands;
import dev.genlock.harness.fault.Namespaces;
import dev.genlock.harness.load.RunSchedule;
import dev.genlock.launcher.cluster.ClusterHealth;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.launcher.cluster.LocalNode;
import dev.genlock.launcher.cluster.NodeRole;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Injects the faults of runs into the local cluster, and repairs each before the next run. */
final class BenchmarkFaultInjector implements AutoCloseable {
  private static final Duration MAX_CHANGE_DURATION = Duration.ofHours(1);

  private final LocalCluster cluster;
  private final ClusterHealth health;
  private final PlacementWatcher watcher;
  private final @Nullable Namespaces namespaces;
  private final GenlockTarget target;
  private final ClusterChanges changes;
  private final CpuMeter serverCpu;
  private final EventLog events;
  private volatile Runnable repair = () -> {};

  BenchmarkFaultInjector(
      LocalCluster cluster,
      @Nullable Namespaces namespaces,
      GenlockTarget target,
      CpuMeter serverCpu,
      EventLog events) {
    this.cluster = cluster;
    this.namespaces = namespaces;
    this.target = target;
    this.serverCpu = serverCpu;
    this.events = events;
    health = new ClusterHealth(cluster);
    watcher = new PlacementWatcher(cluster, health);
    changes = new ClusterChanges(cluster, target.createAdminCalls(), watcher, serverCpu, events);
  }

  /** Returns {@code others} together with {@code fault}, for one run. */
  BackgroundOperations addFault(
      BenchFault fault, double vectorsPerSecond, BackgroundOperations others) {
    return new BackgroundOperations() {
      private CompletableFuture<Void> injection = CompletableFuture.completedFuture(null);

      @Override
      public void schedule(RunSchedule schedule) {
        if (fault == BenchFault.KILL_LEADER_IN_ROLLBACK) {
          String leaderId = health.findRegistryLeader().orElseThrow();
          target.setAfterMassRollback(() -> events.runStep("the kill", () -> killNode(leaderId)));
          repair = () -> target.setAfterMassRollback(() -> {});
        }
        others.schedule(schedule);
        long faultNanos = schedule.getWindowEndNanos(0) + schedule.durationNanos() / 3;
        injection =
            CompletableFuture.runAsync(
                () -> {
                  RunSchedule.sleepUntil(faultNanos);
                  // A killed process takes its CPU time with it.
                  serverCpu.sampleCpuNanos();
                  injectFault(fault, vectorsPerSecond);
                },
                Thread.ofPlatform().name("bench-fault").daemon()::start);
      }

      @Override
      public Duration getMaxExtension() {
        return fault.extendsRun() ? MAX_CHANGE_DURATION : Duration.ZERO;
      }

      @Override
      public boolean isInProgress() {
        return !injection.isDone();
      }

      @Override
      public void finish() {
        injection.join();
        if (fault.stopsRegistry()) {
          // The other disturbances need it to end.
          repairCluster();
        }
        others.finish();
        repairCluster();
      }
    };
  }

  private void repairCluster() {
    repair.run();
    repair = () -> {};
    cluster.startMissingNodes();
    watcher.waitUntilHealthy(null);
  }

  /** Returns the resident memory of all store nodes together, or 0 where it cannot be read. */
  long sampleStoreMemoryBytes() {
    return MemoryUsage.sumResidentBytes(
        cluster.getNodes(NodeRole.STORE).stream()
            .flatMap(node -> node.findProcess().stream())
            .toList());
  }

  @Override
  public void close() {
    watcher.close();
    health.close();
  }

  private void injectFault(BenchFault fault, double vectorsPerSecond) {
    String nodeId = chooseStoreNode();
    switch (fault) {
      case NONE, OVERLOAD, KILL_LEADER_IN_ROLLBACK -> {}
      case NEW_SERVER ->
          events.runStep(
              "the new model server",
              () -> NewServerRun.measure(target.getSpec(), cluster, vectorsPerSecond));
      case OUTAGE -> events.runStep("the outage", () -> OutageRun.measure(cluster));
      case DOUBLE_STORES -> events.runStep("the doubling", changes::doubleStores);
      case REPLACE -> target.createDataReplacement().run();
      case ERASE -> events.runStep("the erasure", target::eraseKeys);
      case DRAIN -> events.runStep("the drain", changes::drainLastStore);
      case ROLLING_RESTART -> events.runStep("the rolling restart", changes::restartAllNodes);
      case CUT_OFF_ZONE ->
          events.runStep(
              "the zone's cut-off", () -> changes.cutOffZone(Objects.requireNonNull(namespaces)));
      case KILL -> events.runStep("the kill", () -> killNode(nodeId));
      case PAUSE -> events.runStep("the pause", () -> pauseNodes(List.of(nodeId)));
      case CUT_OFF ->
          events.runStep(
              "the cut-off",
              () -> {
                repair = Objects.requireNonNull(namespaces).dropAllPackets(nodeId);
                return nodeId + " cut off from servers and clients";
              });
      case ISOLATE -> events.runStep("the isolation", () -> isolateNodes(List.of(nodeId)));
      case ISOLATE_REGISTRY ->
          events.runStep("the isolation", () -> isolateNodes(listRegistryIds()));
      case KILL_REGISTRY ->
          listRegistryIds().forEach(id -> events.runStep("the kill", () -> killNode(id)));
      case PAUSE_REGISTRY -> events.runStep("the pause", () -> pauseNodes(listRegistryIds()));
      case KILL_REGISTRY_LEADER ->
          events.runStep("the kill", () -> killNode(health.findRegistryLeader().orElseThrow()));
      case RESTART -> {
        events.runStep("the kill", () -> killNode(nodeId));
        events.runStep(
            "the restart",
            () -> {
              cluster.startNode(nodeId);
              watcher.waitUntilHealthy(null);
              return nodeId + " was started, and is a reader of all its shards again";
            });
      }
      case RESTART_ALL ->
          events.runStep(
              "the restart",
              () -> {
                cluster.killAllNodes();
                cluster.startMissingNodes();
                return "all nodes were killed and started, and every shard serves again";
              });
      case LOSE -> {
        events.runStep("the kill", () -> killNode(nodeId));
        events.runStep(
            "the rebuild",
            () -> {
              watcher.waitUntilHealthy(nodeId);
              return "the replicas of " + nodeId + " were rebuilt on the other nodes";
            });
      }
    }
  }

  private String chooseStoreNode() {
    Address address = target.findFaultAddress();
    List<LocalNode> stores = cluster.getNodes(NodeRole.STORE);
    return stores.stream()
        .filter(node -> node.getAddress().equals(address))
        .findFirst()
        .orElse(stores.getFirst())
        .getId();
  }

  private String killNode(String nodeId) {
    cluster.killNode(nodeId);
    return nodeId + " killed";
  }

  private List<String> listRegistryIds() {
    return cluster.getNodes(NodeRole.REGISTRY).stream().map(LocalNode::getId).toList();
  }

  private String pauseNodes(List<String> nodeIds) {
    List<Runnable> resumptions =
        nodeIds.stream()
            .map(id -> Commands.pauseProcess(cluster.getNode(id).findProcess().orElseThrow()))
            .toList();
    repair = () -> resumptions.forEach(Runnable::run);
    return String.join(", ", nodeIds) + " paused";
  }

  private String isolateNodes(List<String> nodeIds) {
    List<String> otherIds =
        cluster.getNodes().stream()
            .map(LocalNode::getId)
            .filter(id -> !nodeIds.contains(id))
            .toList();
    Runnable restoreOutput = Objects.requireNonNull(namespaces).dropPackets(nodeIds, otherIds);
    Runnable restoreInput = namespaces.dropPackets(otherIds, nodeIds);
    repair =
        () -> {
          restoreInput.run();
          restoreOutput.run();
        };
    return String.join(", ", nodeIds) + " cut off from the other servers";
  }
}
