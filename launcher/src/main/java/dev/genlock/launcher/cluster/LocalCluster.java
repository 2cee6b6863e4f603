package dev.genlock.launcher.cluster;

import static dev.genlock.launcher.cluster.Polling.waitUntil;

import dev.genlock.client.ClientOptions;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.launcher.credentials.Authority;
import dev.genlock.protocol.security.ClientCredentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts, inspects and stops the node processes of a cluster on this machine's loopback interface.
 *
 * <p>All state is in the cluster's directory, so any process can {@link #open} a running cluster.
 * Nodes run with the current class path, which must include the cli module. A cluster from {@link
 * #start} outlives this process; one from {@link #startTemporary} does not.
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  /** Running nodes accept a new token key within this time. */
  private static final Duration TOKEN_KEY_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration REJOIN_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(3);
  private static final int REPORTED_LOG_LINE_COUNT = 12;

  private final Path directory;
  private final ClusterOptions options;
  private final NodeHosts hosts;
  private final Object launchLock = new Object();
  private final NodeLauncher launcher;
  private final @Nullable Thread cleanupHook;
  private volatile List<LocalNode> nodes;

  private LocalCluster(Path directory, ClusterOptions options, boolean temporary) {
    this(directory, options, NodeHosts.LOOPBACK, options.storeNodeCount(), temporary);
  }

  private LocalCluster(
      Path directory,
      ClusterOptions options,
      NodeHosts hosts,
      int storeNodeCount,
      boolean temporary) {
    this.directory = directory.toAbsolutePath().normalize();
    this.options = options;
    this.hosts = hosts;
    this.nodes = createNodes(this.directory, options.withStoreNodeCount(storeNodeCount));
    this.launcher = new NodeLauncher(options, nodes, getAuthority().getNodeDirectory(), !temporary);
    this.cleanupHook = temporary ? new Thread(this::destroy, "local-cluster-cleanup") : null;
  }

  /** Returns the options of the cluster in {@code directory}, if it holds one. */
  public static Optional<ClusterOptions> findOptions(Path directory) {
    return ClusterFile.readOptions(directory);
  }

  /** Attaches to the cluster in {@code directory} without starting any node. */
  public static LocalCluster open(Path directory) {
    ClusterOptions options =
        findOptions(directory)
            .orElseThrow(
                () ->
                    new GenlockException(
                        ErrorCode.NOT_FOUND,
                        directory + " holds no cluster; create one with 'genlock cluster up'"));
    return new LocalCluster(directory, options, false);
  }

  /**
   * Creates or extends the cluster in {@code directory}, starts each node that is not running, and
   * returns when all serve. If a node fails to start, it stops those that it started.
   */
  public static LocalCluster start(Path directory, ClusterOptions options) {
    LocalCluster cluster = new LocalCluster(directory, options, false);
    cluster.startMissingNodes();
    return cluster;
  }

  /** Starts a cluster in a new directory that {@link #close}, or this process's exit, deletes. */
  public static LocalCluster startTemporary(ClusterOptions options) {
    return startTemporary(options, NodeHosts.LOOPBACK);
  }

  public static LocalCluster startTemporary(ClusterOptions options, NodeHosts hosts) {
    return startTemporary(options, hosts, options.storeNodeCount());
  }

  /**
   * Starts only {@code storeNodeCount} store nodes. The others of {@code options} keep their shares
   * of the machine for {@link #addStoreNodes}.
   */
  public static LocalCluster startTemporary(
      ClusterOptions options, NodeHosts hosts, int storeNodeCount) {
    LocalCluster cluster;
    try {
      cluster =
          new LocalCluster(
              Files.createTempDirectory("genlock-cluster-"), options, hosts, storeNodeCount, true);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    Runtime.getRuntime().addShutdownHook(Objects.requireNonNull(cluster.cleanupHook));
    cluster.startMissingNodes();
    return cluster;
  }

  /**
   * Returns a cluster whose nodes will run on {@code hosts} and exit with this process, without
   * starting any. Only {@link #close} deletes {@code directory}.
   */
  public static LocalCluster create(Path directory, ClusterOptions options, NodeHosts hosts) {
    return new LocalCluster(directory, options, hosts, options.storeNodeCount(), true);
  }

  public Path getDirectory() {
    return directory;
  }

  /** Returns the credentials directory, which exists only in a secure cluster. */
  public Authority getAuthority() {
    return new Authority(directory.resolve("credentials"));
  }

  /** Creates the credentials of a secure cluster, unless they exist. Starting it does so too. */
  public void createCredentials() {
    if (options.secure() && !Files.exists(getAuthority().directory())) {
      // The rename keeps an interrupted creation from counting as complete.
      Path temporaryDirectory = directory.resolve("credentials.tmp");
      try {
        Directories.deleteContents(Files.createDirectories(temporaryDirectory));
        Authority.create(
            temporaryDirectory, nodes.stream().map(node -> node.getAddress().host()).toList());
        Files.move(temporaryDirectory, getAuthority().directory(), StandardCopyOption.ATOMIC_MOVE);
      } catch (IOException error) {
        throw GenlockException.invalidArgument("cannot write to " + directory + ": " + error);
      }
    }
  }

  /** Returns the admin's credentials, or null if the cluster is not secure. */
  public @Nullable ClientCredentials getCredentials() {
    return options.secure() ? getAuthority().getAdminCredentials() : null;
  }

  public ClientOptions getClientOptions() {
    return ClientOptions.DEFAULT.withCredentials(getCredentials());
  }

  /** Returns the variables with which a client process finds {@link #getCredentials}. */
  public Map<String, String> getClientEnvironment() {
    Map<String, String> variables = new TreeMap<>();
    if (options.secure()) {
      variables.put(ClientCredentials.CA_FILE_VARIABLE, getAuthority().getCaFile().toString());
      variables.put(
          ClientCredentials.TOKEN_FILE_VARIABLE, getAuthority().getAdminTokenFile().toString());
    }
    return variables;
  }

  /** Returns the gateway's URL. */
  public URI getUrl() {
    return getNodes(NodeRole.GATEWAY).getFirst().getMetricsUrl();
  }

  public List<Address> getStoreAddresses() {
    return getNodes(NodeRole.STORE).stream().map(LocalNode::getAddress).toList();
  }

  public List<LocalNode> getNodes() {
    return nodes;
  }

  public List<LocalNode> getNodes(NodeRole role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  /** Returns the node with an id such as {@code store-2}. */
  public LocalNode getNode(String nodeId) {
    return nodes.stream()
        .filter(node -> node.getId().equals(nodeId))
        .findFirst()
        .orElseThrow(
            () -> new GenlockException(ErrorCode.NOT_FOUND, "the cluster has no node " + nodeId));
  }

  /** Starts each node that is not running, and returns when all nodes serve. */
  public void startMissingNodes() {
    startMissingNodes(nodes);
  }

  /** Starts each of {@code members} that is not running, and returns when they all serve. */
  public void startMissingNodes(List<LocalNode> members) {
    runLocked(
        () -> {
          findOptions(directory).ifPresent(this::checkCompatible);
          List<LocalNode> missingNodes = members.stream().filter(node -> !isRunning(node)).toList();
          missingNodes.forEach(LocalCluster::checkPortsFree);
          createCredentials();
          ClusterFile.writeOptions(directory, options);
          Map<LocalNode, Process> launched = new LinkedHashMap<>();
          try {
            missingNodes.forEach(node -> launched.put(node, launcher.launch(node)));
            waitUntilReady(members, launched);
          } catch (RuntimeException error) {
            killNodes(List.copyOf(launched.keySet()));
            throw error;
          }
        });
    waitUntilShardsServe();
  }

  /** Starts a node unless it is running, and returns when it serves. */
  public void startNode(String nodeId) {
    LocalNode node = getNode(nodeId);
    runLocked(
        () -> {
          Map<LocalNode, Process> launched = new HashMap<>();
          if (!isRunning(node)) {
            checkPortsFree(node);
            launched.put(node, launcher.launch(node));
          }
          waitUntilReady(List.of(node), launched);
        });
  }

  /** Starts a node unless it is running, and does not wait for it. */
  public void launchNode(String nodeId) {
    LocalNode node = getNode(nodeId);
    runLocked(
        () -> {
          if (!isRunning(node)) {
            checkPortsFree(node);
            Process process = launcher.launch(node);
            // While one program of the command prefix replaces another, the node has no command
            // line.
            waitUntil(
                STOP_TIMEOUT,
                () ->
                    !process.isAlive()
                        || (process.info().command().orElse("").endsWith("/java")
                            && isRunning(node)));
          }
        });
  }

  /** Starts {@code addedCount} further store nodes at once, and returns when all nodes serve. */
  public void addStoreNodes(int addedCount) {
    setStoreNodeCount(getNodes(NodeRole.STORE).size() + addedCount);
    startMissingNodes();
  }

  /** Stops the store node with the highest number, and deletes its data. */
  public void removeLastStoreNode() {
    LocalNode node = getNodes(NodeRole.STORE).getLast();
    stopNode(node.getId());
    setStoreNodeCount(node.number() - 1);
    Directories.deleteTree(node.getDataDirectory());
  }

  private void setStoreNodeCount(int count) {
    nodes = createNodes(directory, options.withStoreNodeCount(count));
  }

  /** Stops a node as {@link #stop} does, and returns when it has exited. */
  public void stopNode(String nodeId) {
    stopNodes(List.of(getNode(nodeId)));
  }

  /** Sends SIGKILL to a node and returns when it has exited. */
  public void killNode(String nodeId) {
    killNodes(List.of(getNode(nodeId)));
  }

  /** Sends SIGKILL to all nodes and returns when they have exited. */
  public void killAllNodes() {
    killNodes(nodes);
  }

  /** Stops all nodes with SIGTERM, then SIGKILL after a timeout, and keeps their data. */
  public void stop() {
    // In this order the gateway's logged reads reach the history.
    stopNodes(getNodes(NodeRole.GATEWAY));
    stopNodes(getNodes(NodeRole.HISTORY));
    stopNodes(nodes);
  }

  private void stopNodes(List<LocalNode> nodes) {
    runLocked(
        () -> {
          nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroy));
          if (!waitUntil(STOP_TIMEOUT, () -> nodes.stream().noneMatch(LocalCluster::isRunning))) {
            killNodes(nodes);
          }
        });
  }

  /** Stops all nodes. A temporary cluster's directory is deleted. */
  @Override
  public void close() {
    if (cleanupHook == null) {
      stop();
      return;
    }
    destroy();
    try {
      Runtime.getRuntime().removeShutdownHook(cleanupHook);
    } catch (IllegalStateException shutdownInProgress) {
      // The hook is running, and finds nothing left to delete.
    }
  }

  private synchronized void destroy() {
    if (!Files.exists(directory)) {
      return;
    }
    // Another launcher may have added nodes since this one read the options.
    killNodes(createNodes(directory, findOptions(directory).orElse(options)));
    Directories.deleteTree(directory);
  }

  private void checkCompatible(ClusterOptions existing) {
    if (options.basePort() != existing.basePort()) {
      throw GenlockException.invalidArgument(
          "the cluster in %s has base port %d, which cannot be changed to %d"
              .formatted(directory, existing.basePort(), options.basePort()));
    }
    if (existing.historyLocation() != null
        && !existing.historyLocation().equals(options.historyLocation())) {
      throw GenlockException.invalidArgument(
          "the cluster in %s has its history in %s, which cannot be changed to %s"
              .formatted(directory, existing.historyLocation(), options.historyLocation()));
    }
    if (options.secure() != existing.secure() && nodes.stream().anyMatch(LocalCluster::isRunning)) {
      throw GenlockException.invalidArgument(
          "the cluster in %s is running %s TLS; stop it before changing that"
              .formatted(directory, existing.secure() ? "with" : "without"));
    }
    if (!createNodes(directory, options)
        .containsAll(createNodes(directory, existing.withSecure(options.secure())))) {
      throw GenlockException.invalidArgument(
          "the cluster in %s has %d registry and %d store nodes, which cannot be reduced"
              .formatted(directory, existing.registryNodeCount(), existing.storeNodeCount()));
    }
  }

  /** Waits briefly, because a killed process holds its ports until its memory is released. */
  private static void checkPortsFree(LocalNode node) {
    for (int port : node.getPorts()) {
      if (!waitUntil(PORT_RELEASE_TIMEOUT, () -> Ports.isFree(port))) {
        throw new GenlockException(
            ErrorCode.CONFLICT,
            "port %d, which %s needs, is in use; stop its process or select another base port"
                .formatted(port, node.getId()));
      }
    }
  }

  private void waitUntilReady(List<LocalNode> nodes, Map<LocalNode, Process> launched) {
    List<LocalNode> pendingNodes = new ArrayList<>(nodes);
    try (HealthProbe probe = new HealthProbe(getCredentials())) {
      BooleanSupplier allReady =
          () -> {
            for (LocalNode node : nodes) {
              Process process = launched.get(node);
              if (process == null ? !isRunning(node) : !process.isAlive()) {
                throw createStartFailure(node, "exited during start-up");
              }
            }
            while (!pendingNodes.isEmpty() && probe.isReady(pendingNodes.getFirst())) {
              pendingNodes.removeFirst();
            }
            return pendingNodes.isEmpty();
          };
      if (!waitUntil(START_TIMEOUT, allReady)) {
        throw createStartFailure(
            pendingNodes.getFirst(), "was not ready within " + START_TIMEOUT.toSeconds() + " s");
      }
    }
  }

  /** After a restart, nodes are ready before their shards have primaries and all replicas. */
  private void waitUntilShardsServe() {
    try (HealthProbe probe = new HealthProbe(getCredentials())) {
      if (options.secure()
          && !waitUntil(TOKEN_KEY_TIMEOUT, () -> !probe.isTokenRefused(getUrl()))) {
        Path tokenFile = getAuthority().getAdminTokenFile();
        throw new GenlockException(
            ErrorCode.UNAUTHENTICATED,
            "all nodes are running, but they refuse the token in %s; run 'genlock token issue --credentials %s --name admin --role admin -o %1$s'"
                .formatted(tokenFile, getAuthority().getNodeDirectory().getParent()));
      }
      if (!waitUntil(
          START_TIMEOUT,
          () ->
              probe
                  .fetchShardHealth(getUrl())
                  .filter(shards -> shards.unavailableCount() == 0)
                  .isPresent())) {
        throw new GenlockException(
            ErrorCode.UNAVAILABLE,
            "all nodes are running, but some shards have no primary after %d s; see 'genlock status --url %s' and %s"
                .formatted(
                    START_TIMEOUT.toSeconds(),
                    getUrl(),
                    nodes.getFirst().getLogFile().getParent()));
      }
      // The cluster serves during a long rebuild, so this timeout is not an error.
      waitUntil(
          REJOIN_TIMEOUT,
          () ->
              probe
                  .fetchShardHealth(getUrl())
                  .filter(shards -> shards.underReplicatedCount() == 0)
                  .isPresent());
    }
  }

  private static GenlockException createStartFailure(LocalNode node, String reason) {
    String logTail;
    try {
      List<String> lines = Files.readAllLines(node.getLogFile());
      int firstIndex = Math.max(0, lines.size() - REPORTED_LOG_LINE_COUNT);
      logTail = String.join("\n  ", lines.subList(firstIndex, lines.size()));
    } catch (IOException error) {
      logTail = error.toString();
    }
    return new GenlockException(
        ErrorCode.UNAVAILABLE,
        "%s %s. The end of %s:\n  %s".formatted(node.getId(), reason, node.getLogFile(), logTail));
  }

  private static void killNodes(List<LocalNode> nodes) {
    List<LocalNode> runningNodes = nodes.stream().filter(LocalCluster::isRunning).toList();
    List<ProcessHandle> processes =
        runningNodes.stream().flatMap(node -> node.findProcess().stream()).toList();
    List<ProcessHandle> children =
        ProcessHandle.current().children().filter(processes::contains).toList();
    processes.forEach(ProcessHandle::destroyForcibly);
    // A process loses its command line before it has released its memory and exited.
    waitUntil(STOP_TIMEOUT, () -> children.stream().noneMatch(ProcessHandle::isAlive));
    for (LocalNode node : runningNodes) {
      if (!waitUntil(
              STOP_TIMEOUT,
              () -> !isRunning(node) && node.getPorts().stream().allMatch(Ports::isFree))
          && isRunning(node)) {
        throw new GenlockException(
            ErrorCode.UNAVAILABLE, node.getId() + " is still running after SIGKILL");
      }
    }
  }

  private static boolean isRunning(LocalNode node) {
    return node.findProcess().isPresent();
  }

  /** Excludes other threads and processes, so that no node is started twice. */
  private void runLocked(FileAction action) {
    synchronized (launchLock) {
      try {
        Files.createDirectories(directory);
        try (FileChannel lockFile =
            FileChannel.open(
                directory.resolve("cluster.lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE)) {
          lockFile.lock();
          action.run();
        }
      } catch (IOException error) {
        throw GenlockException.invalidArgument("cannot write to " + directory + ": " + error);
      }
    }
  }

  private List<LocalNode> createNodes(Path directory, ClusterOptions options) {
    List<LocalNode> nodes = new ArrayList<>();
    for (NodeRole role : NodeRole.values()) {
      int nodeCount =
          switch (role) {
            case REGISTRY -> options.registryNodeCount();
            case STORE -> options.storeNodeCount();
            case GATEWAY -> 1;
            case HISTORY -> options.historyLocation() == null ? 0 : 1;
            case INGEST -> 0;
          };
      for (int number = 1; number <= nodeCount; number++) {
        nodes.add(
            new LocalNode(role, number, options.basePort(), directory, hosts, options.secure()));
      }
    }
    return List.copyOf(nodes);
  }

  private interface FileAction {
    void run() throws IOException;
  }
}
