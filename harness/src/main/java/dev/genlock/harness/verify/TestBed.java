package dev.genlock.harness.verify;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.harness.cluster.ClusterOptions;
import dev.genlock.harness.cluster.HealthProbe;
import dev.genlock.harness.cluster.JavaCommand;
import dev.genlock.harness.cluster.LocalCluster;
import dev.genlock.harness.cluster.LocalNode;
import dev.genlock.harness.cluster.NodeHosts;
import dev.genlock.harness.cluster.NodeRole;
import dev.genlock.harness.cluster.Polling;
import dev.genlock.harness.workload.WorkloadSpec;
import dev.genlock.protocol.admin.NodesReply;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The processes of a run: a local cluster, and one client process to which faults also apply. The
 * callers in this process reach every node and are never paused.
 */
final class TestBed implements NodeHosts, AutoCloseable {
  static final String CLIENT_ID = "client-1";
  static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  /** One more than the replication factor, so that a lost replica can be rebuilt elsewhere. */
  private static final int MIN_STORE_NODE_COUNT = 4;

  private static final int MIN_REGISTRY_NODE_COUNT = 3;

  private final Path directory;
  private final Optional<Namespaces> namespaces;
  private final Optional<WallClocks> clocks;
  private final LocalCluster cluster;
  private final HealthProbe probe;
  private @Nullable Process client;

  TestBed(
      Path directory,
      WorkloadSpec.Cluster size,
      boolean secure,
      Optional<Namespaces> namespaces,
      Optional<WallClocks> clocks) {
    this.directory = directory;
    this.namespaces = namespaces;
    this.clocks = clocks;
    ClusterOptions options =
        ClusterOptions.DEFAULT
            .withFreeBasePort()
            .withSecure(secure)
            .withRegistryNodeCount(Math.max(size.registryNodeCount(), MIN_REGISTRY_NODE_COUNT))
            .withStoreNodeCount(Math.max(size.storeNodeCount(), MIN_STORE_NODE_COUNT))
            .withJvmOptions(Verification.createJvmOptions("-Xmx512m"));
    cluster = LocalCluster.create(directory, options, this);
    cluster.createCredentials();
    probe = new HealthProbe(cluster.getCredentials());
    namespaces.ifPresent(
        mounts -> cluster.getNodes().forEach(node -> mounts.mountDisk(node.getDataDirectory())));
  }

  @Override
  public String getHost(String nodeId) {
    return namespaces.map(network -> network.getHost(nodeId)).orElse(LOOPBACK.getHost(nodeId));
  }

  @Override
  public List<String> getCommandPrefix(String nodeId) {
    List<String> prefix = new ArrayList<>();
    namespaces.ifPresent(network -> prefix.addAll(network.getCommandPrefix(nodeId)));
    clocks.ifPresent(wallClocks -> prefix.addAll(wallClocks.getCommandPrefix(nodeId)));
    return prefix;
  }

  LocalCluster getCluster() {
    return cluster;
  }

  Namespaces getNamespaces() {
    return namespaces.orElseThrow();
  }

  WallClocks getClocks() {
    return clocks.orElseThrow();
  }

  List<String> listNodeIds(NodeRole role) {
    return cluster.getNodes(role).stream().map(LocalNode::getId).toList();
  }

  List<String> listProcessIds() {
    return Stream.concat(cluster.getNodes().stream().map(LocalNode::getId), Stream.of(CLIENT_ID))
        .toList();
  }

  Optional<ProcessHandle> findProcess(String processId) {
    return processId.equals(CLIENT_ID)
        ? Optional.ofNullable(client).filter(Process::isAlive).map(Process::toHandle)
        : cluster.getNode(processId).findProcess();
  }

  Path getLogFile(String processId) {
    return directory.resolve("logs").resolve(processId + ".log");
  }

  /** Starts {@code genlock verify call} with {@code arguments} as the client process. */
  void startClient(List<String> arguments) throws IOException {
    List<String> command = new ArrayList<>(getCommandPrefix(CLIENT_ID));
    command.addAll(JavaCommand.createCommand(Verification.createJvmOptions("-Xmx512m")));
    command.addAll(
        List.of(
            "verify",
            "call",
            "--name=" + CLIENT_ID,
            "--stores="
                + cluster.getStoreAddresses().stream()
                    .map(Address::toString)
                    .collect(Collectors.joining(","))));
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().keySet().removeIf(name -> name.startsWith("GENLOCK_"));
    builder.environment().putAll(cluster.getClientEnvironment());
    client =
        builder.redirectErrorStream(true).redirectOutput(getLogFile(CLIENT_ID).toFile()).start();
  }

  /** Makes the client process run its final calls. The result completes with its exit. */
  CompletableFuture<Process> finishClient() throws IOException {
    Objects.requireNonNull(client).getOutputStream().close();
    return client.onExit();
  }

  /** Returns the id of the registry leader, if the gateway can tell. */
  Optional<String> findRegistryLeader() {
    return probe.fetchNodes(cluster.getUrl()).stream()
        .flatMap(reply -> reply.registryNodes().stream())
        .filter(NodesReply.RegistryNode::leader)
        .flatMap(
            leader ->
                cluster.getNodes(NodeRole.REGISTRY).stream()
                    .filter(node -> node.getAddress().toString().equals(leader.address())))
        .map(LocalNode::getId)
        .findFirst();
  }

  /**
   * Returns what is wrong, unless every shard has all its replicas on nodes other than {@code
   * lostNodeId}.
   */
  Optional<String> findProblem(@Nullable String lostNodeId) {
    for (LocalNode node : cluster.getNodes()) {
      if (!node.getId().equals(lostNodeId) && !probe.isReady(node)) {
        return Optional.of(node.getId() + " is not ready");
      }
    }
    Optional<NodesReply> reply = probe.fetchNodes(cluster.getUrl());
    if (reply.isEmpty()) {
      return Optional.of("the registry does not answer");
    }
    for (NodesReply.StoreNode node : reply.get().storeNodes()) {
      if (node.id().equals(lostNodeId) ? node.voterCount() > 0 : !node.live()) {
        return Optional.of("the registry reports " + node);
      }
    }
    return Optional.of(reply.get().shards())
        .filter(shards -> shards.underReplicatedCount() + shards.unavailableCount() > 0)
        .map(shards -> "the registry reports " + shards);
  }

  /** Waits until {@link #findProblem} finds none. A process that exits fails the run. */
  void waitUntilHealthy(@Nullable String lostNodeId) {
    boolean healthy =
        Polling.waitUntil(
            RECOVERY_TIMEOUT,
            () -> {
              for (String processId : listProcessIds()) {
                if (!processId.equals(lostNodeId) && findProcess(processId).isEmpty()) {
                  throw new GenlockException(
                      ErrorCode.UNAVAILABLE, processId + " exited; see " + getLogFile(processId));
                }
              }
              return findProblem(lostNodeId).isEmpty();
            });
    if (!healthy) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE,
          "the cluster did not recover within %d s: %s"
              .formatted(
                  RECOVERY_TIMEOUT.toSeconds(),
                  findProblem(lostNodeId).orElse("it did just afterwards")));
    }
  }

  @Override
  public void close() {
    probe.close();
    findProcess(CLIENT_ID).ifPresent(ProcessHandle::destroyForcibly);
    cluster.killAllNodes();
  }
}
