package dev.genlock.harness.bench;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.harness.cluster.ClusterOptions;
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
  public boolean needsNamespaces() {
    return faults.stream().anyMatch(BenchFault::needsNamespaces);
  }
}
