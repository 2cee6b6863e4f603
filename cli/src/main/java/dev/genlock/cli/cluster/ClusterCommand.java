package dev.genlock.cli.cluster;

import dev.genlock.cli.command.ByteSizes;
import dev.genlock.cli.command.Output;
import dev.genlock.cli.command.PreviousReleaseOption;
import dev.genlock.cli.command.TextTable;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.launcher.cluster.LocalNode;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Manages a cluster whose nodes all run on this machine. */
@Command(
    name = "cluster",
    description = "Start, inspect or stop a cluster on this machine, or upgrade any cluster.",
    subcommands = UpgradeCommand.class)
public final class ClusterCommand {
  /** The options that every subcommand takes. */
  static final class Target {
    @Option(
        names = "--data-dir",
        required = true,
        paramLabel = "DIR",
        description = "The directory for the cluster's data and logs.")
    Path directory;
  }

  record ClusterStatus(URI url, Map<String, String> environment, List<NodeProcess> nodes) {}

  record NodeProcess(
      String id,
      String role,
      @Nullable Long pid,
      String dataDir,
      boolean running,
      String address,
      URI metricsUrl,
      String logFile) {}

  /** Options that are absent keep the values of an existing cluster, which never shrinks. */
  static final class Size {
    @Option(
        names = "--base-port",
        paramLabel = "P",
        description =
            "The gateway's port. The cluster uses P to P+199; 0 finds a free range. Default: "
                + ClusterOptions.DEFAULT_BASE_PORT
                + ".")
    @Nullable Integer basePort;

    @Option(names = "--registry-nodes", paramLabel = "N", description = "1, 3, 5 or 7. Default: 3.")
    @Nullable Integer registryNodeCount;

    @Option(
        names = "--store-nodes",
        paramLabel = "N",
        description =
            "Up to "
                + ClusterOptions.MAX_STORE_NODE_COUNT
                + ". A cluster created with fewer than 3 keeps one replica. Default: 3.")
    @Nullable Integer storeNodeCount;

    @Option(
        names = "--jvm-option",
        paramLabel = "OPTION",
        description = "An extra JVM option for every node. Repeatable.")
    @Nullable List<String> jvmOptions;

    @Option(
        names = "--secure",
        negatable = true,
        description = "Use TLS and tokens, with credentials created in DIR/credentials.")
    @Nullable Boolean secure;

    @Option(
        names = "--history",
        paramLabel = "LOCATION",
        description =
            "Also run a history node, which writes to this directory or s3://BUCKET/PATH.")
    @Nullable String historyLocation;

    @Option(
        names = "--memory",
        paramLabel = "SIZE",
        converter = ByteSizes.class,
        description =
            "The memory of all nodes together, such as 4g. Default: 60%% of the machine's.")
    @Nullable Long memoryBytes;

    ClusterOptions resolve(Optional<ClusterOptions> existing) {
      ClusterOptions defaults = existing.orElse(ClusterOptions.DEFAULT);
      if (basePort != null && basePort != 0) {
        defaults = defaults.withBasePort(basePort);
      } else if (basePort != null && existing.isEmpty()) {
        defaults = defaults.withFreeBasePort();
      }
      return new ClusterOptions(
          defaults.basePort(),
          resolveCount(registryNodeCount, defaults.registryNodeCount(), existing.isPresent()),
          resolveCount(storeNodeCount, defaults.storeNodeCount(), existing.isPresent()),
          Objects.requireNonNullElse(jvmOptions, defaults.jvmOptions()),
          defaults.cpusByRole(),
          Objects.requireNonNullElse(secure, defaults.secure()),
          null,
          memoryBytes == null ? defaults.memoryBytes() : memoryBytes,
          historyLocation == null
              ? defaults.historyLocation()
              : HistoryServer.parseLocation(historyLocation).toString());
    }

    private static int resolveCount(
        @Nullable Integer requested, int current, boolean clusterExists) {
      return requested == null || (clusterExists && requested < current) ? current : requested;
    }
  }

  @Command(
      name = "up",
      description = "Start every node that is not running, and return when all serve.")
  void startCluster(
      @Mixin Target target,
      @Mixin Size size,
      @Mixin Output output,
      @Mixin PreviousReleaseOption previousRelease) {
    ClusterOptions options = size.resolve(LocalCluster.findOptions(target.directory));
    printStatus(LocalCluster.start(target.directory, options), output);
  }

  @Command(name = "status", description = "List the nodes and their processes.")
  void showStatus(@Mixin Target target, @Mixin Output output) {
    printStatus(LocalCluster.open(target.directory), output);
  }

  @Command(name = "down", description = "Stop the nodes and keep the data.")
  void stopCluster(@Mixin Target target, @Mixin Output output) {
    LocalCluster cluster = LocalCluster.open(target.directory);
    cluster.stop();
    output.printResult(
        getStatus(cluster),
        () -> "Stopped the cluster. Its data is in " + cluster.getDirectory() + ".");
  }

  private static void printStatus(LocalCluster cluster, Output output) {
    ClusterStatus status = getStatus(cluster);
    TextTable table = new TextTable("NODE", "STATE", "PID", "ADDRESS", "LOG");
    for (NodeProcess node : status.nodes()) {
      table.addRow(
          node.id(),
          node.running() ? "running" : "stopped",
          node.pid(),
          node.address(),
          node.logFile());
    }
    StringBuilder text = new StringBuilder(table + "\nexport GENLOCK_URL=" + status.url());
    status
        .environment()
        .forEach(
            (name, value) ->
                text.append("\nexport %s='%s'".formatted(name, value.replace("'", "'\\''"))));
    output.printResult(status, text::toString);
  }

  private static ClusterStatus getStatus(LocalCluster cluster) {
    List<NodeProcess> nodes = new ArrayList<>();
    for (LocalNode node : cluster.getNodes()) {
      Long pid = node.findProcess().map(ProcessHandle::pid).orElse(null);
      nodes.add(
          new NodeProcess(
              node.getId(),
              node.role().toString(),
              pid,
              node.getDataDirectory().toString(),
              pid != null,
              node.getAddress().toString(),
              node.getMetricsUrl(),
              node.getLogFile().toString()));
    }
    return new ClusterStatus(cluster.getUrl(), cluster.getClientEnvironment(), nodes);
  }
}
