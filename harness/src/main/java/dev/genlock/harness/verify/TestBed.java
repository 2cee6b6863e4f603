package dev.genlock.harness.verify;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.harness.fault.Namespaces;
import dev.genlock.harness.workload.WorkloadSpec;
import dev.genlock.launcher.cluster.ClusterHealth;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.JavaCommand;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.launcher.cluster.LocalNode;
import dev.genlock.launcher.cluster.NodeHosts;
import dev.genlock.launcher.cluster.NodeRole;
import dev.genlock.launcher.cluster.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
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

  /** One for each zone. */
  private static final int SPARE_NODE_COUNT = 3;

  private final Path directory;
  private final Optional<Namespaces> namespaces;
  private final Optional<WallClocks> clocks;
  private final Optional<DiskFaults> diskFaults;
  private final LocalCluster cluster;
  private final ClusterHealth health;
  private @Nullable Process client;

  /** The store nodes that are neither running nor known to the registry. */
  private final Set<String> spareIds = new TreeSet<>();

  TestBed(
      Path directory,
      WorkloadSpec.Cluster size,
      boolean secure,
      boolean hasSpares,
      Optional<Namespaces> namespaces,
      Optional<WallClocks> clocks,
      Optional<DiskFaults> diskFaults) {
    this.directory = directory;
    this.namespaces = namespaces;
    this.clocks = clocks;
    this.diskFaults = diskFaults;
    int storeCount = Math.max(size.storeNodeCount(), MIN_STORE_NODE_COUNT);
    ClusterOptions options =
        ClusterOptions.DEFAULT
            .withFreeBasePort()
            .withSecure(secure)
            .withRegistryNodeCount(Math.max(size.registryNodeCount(), MIN_REGISTRY_NODE_COUNT))
            .withStoreNodeCount(storeCount + (hasSpares ? SPARE_NODE_COUNT : 0))
            .withJvmOptions(Verification.createJvmOptions("-Xmx512m"));
    cluster = LocalCluster.create(directory, options, this);
    cluster.createCredentials();
    cluster.getNodes(NodeRole.STORE).stream()
        .skip(storeCount)
        .forEach(node -> spareIds.add(node.getId()));
    health = new ClusterHealth(cluster);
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
    diskFaults.ifPresent(faults -> prefix.addAll(faults.getCommandPrefix(nodeId)));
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

  DiskFaults getDiskFaults() {
    return diskFaults.orElseThrow();
  }

  /** Returns the nodes that should be running. */
  List<LocalNode> listMembers() {
    return cluster.getNodes().stream().filter(node -> !spareIds.contains(node.getId())).toList();
  }

  List<String> listSpareIds() {
    return List.copyOf(spareIds);
  }

  void startSpare(String nodeId) {
    spareIds.remove(nodeId);
    cluster.launchNode(nodeId);
  }

  void stopAsSpare(String nodeId) {
    spareIds.add(nodeId);
    cluster.killNode(nodeId);
  }

  List<String> listNodeIds(NodeRole role) {
    return listMembers().stream()
        .filter(node -> node.role() == role)
        .map(LocalNode::getId)
        .toList();
  }

  List<String> listProcessIds() {
    return Stream.concat(listMembers().stream().map(LocalNode::getId), Stream.of(CLIENT_ID))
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

  ClusterHealth getHealth() {
    return health;
  }

  /**
   * Waits until {@link ClusterHealth#findProblem} finds none. A process that exits fails the run.
   */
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
              return health.findProblem(listMembers(), lostNodeId).isEmpty();
            });
    if (!healthy) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE,
          "the cluster did not recover within %d s: %s"
              .formatted(
                  RECOVERY_TIMEOUT.toSeconds(),
                  health.findProblem(listMembers(), lostNodeId).orElse("it did just afterwards")));
    }
  }

  @Override
  public void close() {
    health.close();
    findProcess(CLIENT_ID).ifPresent(ProcessHandle::destroyForcibly);
    cluster.killAllNodes();
  }
}
