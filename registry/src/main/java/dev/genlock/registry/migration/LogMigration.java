package dev.genlock.registry.migration;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.NodeCapabilities;
import dev.genlock.registry.catalog.tables.CatalogTables;
import dev.genlock.registry.membership.NodeDirectory;
import dev.genlock.registry.state.ClusterMetadata;
import dev.genlock.registry.state.RegistrySnapshot;
import dev.genlock.registry.state.ReplicatedState;
import dev.genlock.registry.state.Timelines;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import tools.jackson.databind.node.ObjectNode;

/**
 * Replays the part of a log that releases up to 0.3.0 wrote, and converts the state at its end.
 *
 * <p>That end is the first committed entry in the current format, so all voters convert the same
 * state. Nothing on disk is rewritten: a node that restarts before its next snapshot repeats this.
 */
public final class LogMigration {
  private static final byte LAST_OLD_FORMAT = 2;

  /** An old snapshot after the conversion of its trees. */
  record Snapshot(
      String clusterId,
      int replicationFactor,
      long clusterTimeMicros,
      long fencedEpoch,
      int lastShardId,
      Map<String, List<Long>> processIds,
      Map<String, NodeCapabilities> capabilities,
      ImageDelta image,
      @Nullable Timelines timelines) {}

  /** Null once the state is converted. */
  private @Nullable Release3Registry registry = new Release3Registry();

  /** Returns whether a log entry or a snapshot is of release 0.3.0 or earlier. */
  public static boolean hasOldFormat(byte[] bytes) {
    return bytes.length > 0 && bytes[0] > 0 && bytes[0] <= LAST_OLD_FORMAT;
  }

  /** Returns a migration that continues from an old snapshot. */
  public static LogMigration fromSnapshot(byte[] snapshot) {
    LogMigration migration = new LogMigration();
    migration.getRegistry().installSnapshot(snapshot);
    return migration;
  }

  public void applyEntry(byte[] entry) {
    getRegistry().applyEntry(entry);
  }

  /** Returns a function that encodes the present state in the old format, on any thread. */
  public Supplier<byte[]> captureSnapshot() {
    return getRegistry().captureSnapshot();
  }

  /**
   * Converts a copy of the state, and throws if that fails. The copy lacks the write ledger, which
   * may fill most of the heap, and whose entries need only be decoded.
   */
  public void checkConversion() {
    byte[] copy = new SplitSnapshot(captureSnapshot().get()).encodeWithoutWrites();
    RegistrySnapshot.decode(fromSnapshot(copy).convertState().encode());
  }

  /**
   * Returns the converted state, and ends the migration. Its sequence is 1, which voids the
   * transactions that were computed on an empty state.
   */
  public RegistrySnapshot convertState() {
    SplitSnapshot old = getRegistry().upgradeSnapshot();
    // The heap need not hold the old and the new write ledger at once.
    registry = null;
    ObjectNode tree = old.tree;
    CatalogConversion.convertCatalog(
        old.catalog, tree.get("image").asObject(), tree.get("clusterTimeMicros").longValue());
    Snapshot snapshot = MessageCodec.decodeTree(tree, Snapshot.class);
    ClusterMetadata metadata =
        new ClusterMetadata(
            snapshot.clusterId,
            snapshot.replicationFactor,
            snapshot.fencedEpoch,
            snapshot.lastShardId,
            Objects.requireNonNullElse(snapshot.timelines, Timelines.EMPTY),
            new NodeDirectory(
                TreePMap.from(snapshot.processIds), TreePMap.from(snapshot.capabilities)),
            List.of());
    return new RegistrySnapshot(
        new ReplicatedState(
            1,
            metadata,
            ClusterImage.EMPTY.apply(snapshot.image),
            CatalogTables.decodeTree(old.catalog, CorrectionLedgerStep.convertEntries(old.writes))),
        snapshot.clusterTimeMicros,
        List.of());
  }

  private Release3Registry getRegistry() {
    return Objects.requireNonNull(registry, "the migration has ended");
  }
}
