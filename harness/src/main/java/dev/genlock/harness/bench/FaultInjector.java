package dev.genlock.harness.bench;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.harness.cluster.ClusterHealth;
import dev.genlock.harness.cluster.LocalCluster;
import dev.genlock.harness.cluster.LocalNode;
import dev.genlock.harness.cluster.NodeRole;
import dev.genlock.harness.cluster.Polling;
import dev.genlock.harness.load.RunSchedule;
import dev.genlock.harness.verify.Namespaces;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Injects the faults of runs into the local cluster, and repairs each before the next run. */
final class FaultInjector implements AutoCloseable {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  /** Each poll costs the servers CPU time during the measurement. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final LocalCluster cluster;
  private final ClusterHealth health;
  private final @Nullable Namespaces namespaces;
  private final Supplier<@Nullable Address> findFaultAddress;
  private final CpuMeter serverCpu;
  private final EventLog events;
  private volatile Runnable repair = () -> {};

  /** {@code findFaultAddress} returns the store node that fails, or null for any. */
  FaultInjector(
      LocalCluster cluster,
      @Nullable Namespaces namespaces,
      Supplier<@Nullable Address> findFaultAddress,
      CpuMeter serverCpu,
      EventLog events) {
    this.cluster = cluster;
    this.namespaces = namespaces;
    this.findFaultAddress = findFaultAddress;
    this.serverCpu = serverCpu;
    this.events = events;
    health = new ClusterHealth(cluster);
  }

  /** Returns {@code others} together with {@code fault}, for one run. */
  Disturbances addFault(BenchFault fault, Disturbances others) {
    return new Disturbances() {
      private CompletableFuture<Void> injection = CompletableFuture.completedFuture(null);

      @Override
      public void schedule(RunSchedule schedule) {
        others.schedule(schedule);
        long faultNanos = schedule.getWindowEndNanos(0) + schedule.durationNanos() / 3;
        injection =
            CompletableFuture.runAsync(
                () -> {
                  RunSchedule.sleepUntil(faultNanos);
                  // A killed process takes its CPU time with it.
                  serverCpu.sampleCpuNanos();
                  injectFault(fault);
                },
                Thread.ofPlatform().name("bench-fault").daemon()::start);
      }

      @Override
      public void finish() {
        injection.join();
        others.finish();
        repair.run();
        repair = () -> {};
        cluster.startMissingNodes();
        waitUntilHealthy(null);
      }
    };
  }

  /** Returns the resident memory of all store nodes together, or 0 where it cannot be read. */
  long sampleStoreMemoryBytes() {
    long bytes = 0;
    for (LocalNode node : cluster.getNodes(NodeRole.STORE)) {
      bytes += node.findProcess().map(FaultInjector::readResidentBytes).orElse(0L);
    }
    return bytes;
  }

  @Override
  public void close() {
    health.close();
  }

  private void injectFault(BenchFault fault) {
    String nodeId = chooseStoreNode();
    switch (fault) {
      case NONE, OVERLOAD -> {}
      case KILL -> events.runStep("the kill", () -> killNode(nodeId));
      case PAUSE ->
          events.runStep(
              "the pause",
              () -> {
                repair = Commands.pauseProcess(cluster.getNode(nodeId).findProcess().orElseThrow());
                return nodeId + " paused";
              });
      case CUT_OFF ->
          events.runStep(
              "the cut-off",
              () -> {
                repair = Objects.requireNonNull(namespaces).dropAllPackets(nodeId);
                return nodeId + " cut off from servers and clients";
              });
      case ISOLATE -> events.runStep("the isolation", () -> isolateNode(nodeId));
      case KILL_REGISTRY_LEADER ->
          events.runStep("the kill", () -> killNode(health.findRegistryLeader().orElseThrow()));
      case RESTART -> {
        events.runStep("the kill", () -> killNode(nodeId));
        events.runStep(
            "the restart",
            () -> {
              cluster.startNode(nodeId);
              waitUntilHealthy(null);
              return nodeId + " was started, and is a reader of all its shards again";
            });
      }
      case LOSE -> {
        events.runStep("the kill", () -> killNode(nodeId));
        events.runStep(
            "the rebuild",
            () -> {
              waitUntilHealthy(nodeId);
              return "the replicas of " + nodeId + " were rebuilt on the other nodes";
            });
      }
    }
  }

  private String chooseStoreNode() {
    Address address = findFaultAddress.get();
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

  private String isolateNode(String nodeId) {
    List<String> otherIds =
        cluster.getNodes().stream().map(LocalNode::getId).filter(id -> !id.equals(nodeId)).toList();
    Runnable restoreOutput =
        Objects.requireNonNull(namespaces).dropPackets(List.of(nodeId), otherIds);
    Runnable restoreInput = namespaces.dropPackets(otherIds, List.of(nodeId));
    repair =
        () -> {
          restoreInput.run();
          restoreOutput.run();
        };
    return nodeId + " cut off from the other servers";
  }

  private void waitUntilHealthy(@Nullable String lostNodeId) {
    long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
    for (Optional<String> problem = health.findProblem(lostNodeId);
        problem.isPresent();
        problem = health.findProblem(lostNodeId)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new GenlockException(
            ErrorCode.UNAVAILABLE,
            "the cluster did not recover within %d s: %s"
                .formatted(RECOVERY_TIMEOUT.toSeconds(), problem.get()));
      }
      Polling.waitFor(POLL_INTERVAL);
    }
  }

  private static long readResidentBytes(ProcessHandle process) {
    try {
      return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
          .sum();
    } catch (IOException notLinux) {
      return 0;
    }
  }
}
