package dev.genlock.harness.bench;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.harness.workload.WorkloadSpec;
import dev.genlock.launcher.cluster.ClusterOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one invocation of the benchmark measures.
 *
 * @param addresses the store nodes of a running cluster; empty to start a local one
 * @param rates the vectors per second of each run; the capacity search starts at the first
 * @param checkHistory whether the scenario and its history checker run beside the load
 * @param faults each gets a run at each rate, or after a capacity search at 60% of its result
 * @param peer a system to measure afterwards on the same CPUs
 * @param clusterOptions the ports and JVM options of the local cluster
 */
public record BenchOptions(
    List<Address> addresses,
    List<Double> rates,
    boolean findCapacity,
    boolean checkHistory,
    List<BenchFault> faults,
    @Nullable Peer peer,
    boolean peerOnly,
    ClusterOptions clusterOptions) {

  public BenchOptions {
    if (!addresses.isEmpty() && (!faults.isEmpty() || peer != null)) {
      throw GenlockException.invalidArgument(
          "a fault or a peer needs the local cluster, but addresses were given: " + addresses);
    }

    if (peerOnly && peer == null) {
      throw GenlockException.invalidArgument("only the peer is to be measured, but none is named");
    }
  }

  /** Returns whether the benchmark's process must have been started in namespaces of its own. */
  public boolean needsNamespaces(WorkloadSpec.Cluster cluster) {
    return (addresses.isEmpty() && cluster.linkMegabitsPerSecond() > 0)
        || faults.stream().anyMatch(BenchFault::needsNamespaces);
  }

  /** Returns the most store nodes that any run has, and refuses a drain that could never end. */
  int computeMaxStoreNodeCount(int initialCount) {
    int replicationFactor = ClusterOptions.getReplicationFactor(initialCount);
    int count = initialCount;
    int maxCount = initialCount;
    for (int rateIndex = 0; rateIndex < (findCapacity ? 1 : rates.size()); rateIndex++) {
      for (BenchFault fault : faults) {
        count = fault.computeStoreNodeCount(count);
        maxCount = Math.max(maxCount, count);
        if (count < replicationFactor) {
          throw GenlockException.invalidArgument(
              "the fault %s would leave %d store nodes for %d replicas; raise cluster.store_node_count"
                  .formatted(fault, count, replicationFactor));
        }
      }
    }
    return maxCount;
  }
}
