package dev.genlock.launcher.cluster;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Builds the {@code genlock server} command line of a local node and starts its process. */
final class NodeLauncher {
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  private final ClusterOptions options;
  private final List<LocalNode> nodes;
  private final Path credentialsDirectory;
  private final boolean detached;

  /** A node that is not {@code detached} exits when the current process does. */
  NodeLauncher(
      ClusterOptions options, List<LocalNode> nodes, Path credentialsDirectory, boolean detached) {
    this.credentialsDirectory = credentialsDirectory;
    this.options = options;
    this.nodes = nodes;
    this.detached = detached;
  }

  Process launch(LocalNode node) {
    String marker = PidFile.createMarker();
    try {
      Files.createDirectories(node.getLogFile().getParent());
      ProcessBuilder builder =
          new ProcessBuilder(createCommand(node, marker))
              .directory(node.clusterDirectory().toFile())
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(node.getLogFile().toFile()));
      Process process = builder.start();
      try {
        process.getOutputStream().close();
        PidFile.write(node.getPidFile(), process.pid(), marker);
      } catch (IOException error) {
        process.destroyForcibly();
        throw error;
      }
      return process;
    } catch (IOException error) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE, "cannot start " + node.getId() + ": " + error, error);
    }
  }

  private List<String> createCommand(LocalNode node, String marker) {
    List<String> command = new ArrayList<>();
    if (detached) {
      // Without its own session, a node would receive the terminal's SIGINT and SIGHUP.
      command.add(Files.isExecutable(SETSID) ? SETSID.toString() : "nohup");
    } else {
      // Linux schedules each session as one group, so thread priorities apply between nodes only
      // if these share a session. See journal/rollout-cost.md.
      command.addAll(List.of("sh", "-c", "trap '' INT HUP; exec \"$@\"", "sh"));
    }
    int processorCount = Runtime.getRuntime().availableProcessors();
    List<Integer> cpus = options.cpusByRole().get(node.role());
    if (cpus != null) {

      List<Integer> ownCpus =
          node.role() == NodeRole.STORE
              ? CpuShares.selectCpus(cpus, node.number() - 1, options.storeNodeCount())
              : cpus;
      command.addAll(CpuShares.createCommandPrefix(ownCpus));
      processorCount = cpus.size();
    }
    NodeResources resources =
        NodeResources.computeShare(
            node.role(), options, NodeResources.getUsableMemoryBytes(), processorCount);
    List<String> jvmOptions = new ArrayList<>(List.of(marker));
    jvmOptions.addAll(resources.createJvmOptions(options.jvmOptions()));
    if (node.role() == NodeRole.REGISTRY) {
      // A few nodes need little of a registry, and the optimizing compiler would take CPUs from
      // the store nodes during each rollout. See journal/rollout-cost.md.
      jvmOptions.add("-XX:TieredStopAtLevel=1");
    }
    jvmOptions.addAll(options.jvmOptions());
    command.addAll(node.hosts().getCommandPrefix(node.getId()));
    command.addAll(JavaCommand.createCommand(jvmOptions));
    command.addAll(List.of("server", "--role=" + node.role()));
    if (!node.getAddress().host().equals(Ports.HOST)) {
      command.add("--host=" + node.getAddress().host());
      if (!options.secure()) {
        command.add("--insecure");
      }
    }
    if (options.secure()) {
      command.add("--credentials=" + credentialsDirectory);
    }
    command.add("--port=" + node.getAddress().port());
    command.add("--memory=" + resources.memoryBytes());
    int initialStoreCount = listAddresses(NodeRole.STORE).size();
    if (node.role() == NodeRole.STORE && options.tableMemoryBytes() != null) {
      command.add("--table-memory=" + options.tableMemoryBytes());
    } else if (node.role() == NodeRole.STORE && initialStoreCount < options.storeNodeCount()) {
      // The first nodes hold all rows until the others are added.
      NodeResources initialShare =
          NodeResources.computeShare(
              NodeRole.STORE,
              options.withStoreNodeCount(initialStoreCount),
              NodeResources.getUsableMemoryBytes(),
              processorCount);
      command.add("--table-memory=" + initialShare.getTableMemoryBytes());
    }
    command.addAll(createRoleArguments(node));
    if (!detached) {
      command.add("--parent-pid=" + ProcessHandle.current().pid());
    }
    return command;
  }

  private List<String> createRoleArguments(LocalNode node) {
    String dataDirectory = "--data-dir=" + node.getDataDirectory();
    String registry = "--registry=" + joinAddresses(NodeRole.REGISTRY);
    return switch (node.role()) {
      case REGISTRY ->
          List.of(
              dataDirectory,
              registry,
              "--format",
              "--replication-factor="
                  + ClusterOptions.getReplicationFactor(listAddresses(NodeRole.STORE).size()));
      case STORE ->
          List.of(dataDirectory, registry, "--id=" + node.getId(), "--zone=" + node.getZone());
      case HISTORY ->
          List.of(
              "--stores=" + joinAddresses(NodeRole.STORE), "--output=" + options.historyLocation());
      case GATEWAY, INGEST -> List.of("--stores=" + joinAddresses(NodeRole.STORE));
    };
  }

  private String joinAddresses(NodeRole role) {
    return joinWithCommas(listAddresses(role));
  }

  private List<Address> listAddresses(NodeRole role) {
    return nodes.stream().filter(node -> node.role() == role).map(LocalNode::getAddress).toList();
  }

  private static String joinWithCommas(List<?> values) {
    return values.stream().map(Object::toString).collect(Collectors.joining(","));
  }
}
