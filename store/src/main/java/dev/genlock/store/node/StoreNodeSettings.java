package dev.genlock.store.node;

import dev.genlock.core.image.Address;
import dev.genlock.core.record.Copyable;
import dev.genlock.protocol.control.NodeCapabilities;
import dev.genlock.store.replication.VisibilitySettings;
import dev.genlock.store.round.FrameBudget;
import dev.genlock.store.state.BatchLimits;
import java.util.List;

/**
 * The identity and limits of a store node.
 *
 * @param clientAddress where clients reach the node
 * @param peerAddress where other store nodes reach it
 * @param memoryLimitBytes the size of the tables at which the node refuses writes
 */
@Copyable
public record StoreNodeSettings(
    String nodeId,
    String zone,
    Address clientAddress,
    Address peerAddress,
    List<Address> registryAddresses,
    long memoryLimitBytes,
    BatchLimits batchLimits,
    FrameBudget frameBudget,
    VisibilitySettings visibility,
    NodeCapabilities capabilities)
    implements StoreNodeSettingsBuilder.With {

  /** Uses the initial frame budget and the capabilities of this process. */
  public StoreNodeSettings(
      String nodeId,
      String zone,
      Address clientAddress,
      Address peerAddress,
      List<Address> registryAddresses,
      long memoryLimitBytes,
      BatchLimits batchLimits) {
    this(
        nodeId,
        zone,
        clientAddress,
        peerAddress,
        registryAddresses,
        memoryLimitBytes,
        batchLimits,
        FrameBudget.select(Runtime.getRuntime().availableProcessors(), 0),
        VisibilitySettings.DEFAULT,
        NodeCapabilities.OF_THIS_PROCESS);
  }
}
