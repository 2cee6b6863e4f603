package dev.genlock.store.node;

import dev.genlock.core.image.Address;
import dev.genlock.store.state.BatchLimits;
import java.util.List;

/**
 * The identity and limits of a store node.
 *
 * @param clientAddress where clients reach the node
 * @param peerAddress where other store nodes reach it
 * @param memoryLimitBytes the size of the tables at which the node refuses writes
 */
public record StoreNodeSettings(
    String nodeId,
    String zone,
    Address clientAddress,
    Address peerAddress,
    List<Address> registryAddresses,
    long memoryLimitBytes,
    BatchLimits batchLimits) {}
