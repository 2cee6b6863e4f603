package dev.genlock.registry.state;

import dev.genlock.core.image.Address;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.registry.catalog.ReplicatedCatalog;
import dev.genlock.registry.catalog.state.CatalogState;
import dev.genlock.registry.node.RegistryNode;
import dev.genlock.registry.node.RegistryNodeSettings;
import dev.genlock.registry.testing.ManualLoop;
import java.util.List;

/** A registry node that never leads, and applies the entries that a test gives it. */
final class ReplayingNode {
  private static final Address ADDRESS = new Address("registry", 1);

  private ReplicatedCatalog catalog;
  private final RegistryNode node =
      new RegistryNode(
          new RegistryNodeSettings(ADDRESS, List.of(ADDRESS)),
          new ManualLoop(),
          null, // A single registry node opens no connections.
          (_, _) -> {},
          host -> catalog = new ReplicatedCatalog(host));

  RegistryState.Outcome applyEntry(LogEntry entry) {
    return node.getState().apply(entry, catalog);
  }

  ClusterImage getImage() {
    return node.getImage();
  }

  CatalogState getCatalogState() {
    return catalog.getStateMachine().getState();
  }

  byte[] takeSnapshot() {
    return node.captureSnapshot().get();
  }

  void restoreSnapshot(byte[] snapshot) {
    node.decodeSnapshot(snapshot).run();
  }
}
