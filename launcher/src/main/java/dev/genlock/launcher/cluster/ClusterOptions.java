package dev.genlock.launcher.cluster;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.record.Copyable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The size of a local cluster and how its processes are launched.
 *
 * @param basePort the gateway's port, and the first of the cluster's {@link #PORT_COUNT} ports
 * @param jvmOptions appended to every node's computed JVM options, which they override
 * @param cpusByRole the CPUs to which {@code taskset} pins each role; an absent role is not pinned
 * @param secure whether nodes use TLS and tokens, from the cluster's credentials directory
 * @param tableMemoryBytes the limit of each store node's tables, or null for its share of the
 *     machine
 * @param memoryBytes the limit of all nodes together, or null for 60% of the machine
 * @param historyLocation the absolute output of the history node, or null for no such node
 */
@Copyable
public record ClusterOptions(
    int basePort,
    int registryNodeCount,
    int storeNodeCount,
    List<String> jvmOptions,
    Map<NodeRole, List<Integer>> cpusByRole,
    boolean secure,
    @Nullable Long tableMemoryBytes,
    @Nullable Long memoryBytes,
    @Nullable String historyLocation)
    implements ClusterOptionsBuilder.With {
  public static final int PORT_COUNT = 350;
  public static final int DEFAULT_BASE_PORT = 7700;
  public static final int MAX_STORE_NODE_COUNT = 100;

  public static final ClusterOptions DEFAULT =
      new ClusterOptions(DEFAULT_BASE_PORT, 3, 3, List.of(), Map.of(), false, null, null, null);

  public ClusterOptions {
    checkRange("base port", basePort, 1024, 65536 - PORT_COUNT);
    if (!List.of(1, 3, 5, 7).contains(registryNodeCount)) {
      throw GenlockException.invalidArgument(
          "registry node count must be 1, 3, 5 or 7, but is " + registryNodeCount);
    }
    checkRange("store node count", storeNodeCount, 1, MAX_STORE_NODE_COUNT);
    int nodeCount = registryNodeCount + storeNodeCount + (historyLocation == null ? 1 : 2);
    if (memoryBytes != null && memoryBytes < nodeCount * NodeResources.MIN_MEMORY_BYTES) {
      throw GenlockException.invalidArgument(
          "--memory is %d MiB, but %d nodes need at least %d MiB"
              .formatted(
                  memoryBytes >> 20,
                  nodeCount,
                  nodeCount * (NodeResources.MIN_MEMORY_BYTES >> 20)));
    }
    jvmOptions = List.copyOf(jvmOptions);
    cpusByRole = Map.copyOf(cpusByRole);
  }

  /** Returns the voters per shard of a cluster that is created with {@code storeNodeCount}. */
  public static int getReplicationFactor(int storeNodeCount) {
    return storeNodeCount < 3 ? 1 : 3;
  }

  /** Selects a port range that is unused now. */
  public ClusterOptions withFreeBasePort() {
    return withBasePort(Ports.reserveRange(PORT_COUNT));
  }

  /** Pins all nodes of {@code role} to {@code cpus}, which they share. Needs {@code taskset}. */
  public ClusterOptions withCpus(NodeRole role, List<Integer> cpus) {
    Map<NodeRole, List<Integer>> updated = new HashMap<>(cpusByRole);
    updated.put(role, List.copyOf(cpus));
    return withCpusByRole(updated);
  }

  private static void checkRange(String name, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw GenlockException.invalidArgument(
          "%s must be between %d and %d, but is %d".formatted(name, minimum, maximum, value));
    }
  }
}
