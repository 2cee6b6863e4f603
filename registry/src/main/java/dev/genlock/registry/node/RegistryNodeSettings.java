package dev.genlock.registry.node;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.protocol.control.NodeCapabilities;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;

/**
 * The settings of a registry node's protocol logic.
 *
 * @param address where this node serves store nodes and the other registry nodes
 * @param registryAddresses the service addresses of all registry nodes, including {@code address}
 * @param replicationFactor the voters of each shard: 1, 3 or 5. The value of the first leader is
 *     stored in the log and holds for the life of the cluster.
 * @param replacementDelay how long a store node stays failed before its replicas are rebuilt
 */
public record RegistryNodeSettings(
    Address address,
    List<Address> registryAddresses,
    int replicationFactor,
    Duration replacementDelay,
    NodeCapabilities capabilities) {
  public static final int DEFAULT_REPLICATION_FACTOR = 3;
  public static final Duration DEFAULT_REPLACEMENT_DELAY = Duration.ofSeconds(30);

  public RegistryNodeSettings {
    registryAddresses = List.copyOf(registryAddresses);
    if (!registryAddresses.contains(address)) {
      throw createRefusal("registry addresses " + registryAddresses + " must include " + address);
    }
    if (new HashSet<>(registryAddresses).size() != registryAddresses.size()
        || registryAddresses.size() % 2 == 0
        || registryAddresses.size() > 7) {
      throw createRefusal(
          "registry addresses must be 1, 3, 5 or 7 distinct values, but are " + registryAddresses);
    }
    if (replicationFactor != 1 && replicationFactor != 3 && replicationFactor != 5) {
      throw createRefusal("replication factor must be 1, 3 or 5, but is " + replicationFactor);
    }
    if (!replacementDelay.isPositive()) {
      throw createRefusal("replacement delay must be positive, but is " + replacementDelay);
    }
  }

  /** Uses the capabilities of this process. */
  public RegistryNodeSettings(
      Address address,
      List<Address> registryAddresses,
      int replicationFactor,
      Duration replacementDelay) {
    this(
        address,
        registryAddresses,
        replicationFactor,
        replacementDelay,
        NodeCapabilities.OF_THIS_PROCESS);
  }

  /** Uses the default replication factor and replacement delay. */
  public RegistryNodeSettings(Address address, List<Address> registryAddresses) {
    this(address, registryAddresses, DEFAULT_REPLICATION_FACTOR, DEFAULT_REPLACEMENT_DELAY);
  }

  private static GenlockException createRefusal(String message) {
    return new GenlockException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
