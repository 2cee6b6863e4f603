package dev.genlock.registry.host;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Roster;
import dev.genlock.registry.catalog.tables.CatalogTables;
import dev.genlock.registry.placement.ReshardStep;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link CatalogCommand} may use: a private copy of the state, without the event loop. */
public interface CommandHost {
  /** Returns the tables, with the changes of the transaction's earlier commands. */
  CatalogTables getCatalogTables();

  /** Replaces the tables, even if the command then throws. */
  void setCatalogTables(CatalogTables tables);

  /**
   * Raises the cluster version, unless it is that high already.
   *
   * @throws GenlockException if a store node does not support {@code version}
   */
  void raiseClusterVersion(ImageEditor editor, int version);

  /**
   * Adds the rosters of a new keyspace to {@code editor} and returns {@link Keyspace#shardIds}. The
   * caller adds the keyspace.
   *
   * @throws GenlockException UNAVAILABLE if too few store nodes are live
   */
  List<Integer> createShards(ImageEditor editor, int keyspaceId);

  /**
   * Starts or cancels moving every replica off a store node.
   *
   * @throws GenlockException if the node is unknown or too few nodes would remain
   */
  void setDraining(ImageEditor editor, String nodeId, boolean draining);

  /**
   * Removes a store node that is in no roster.
   *
   * @throws GenlockException if the node is unknown or still holds replicas
   */
  void removeNode(ImageEditor editor, String nodeId);

  /**
   * Recovers a shard that has too few live durable replicas from those that remain, at the risk of
   * losing acknowledged writes.
   *
   * @param recoveryReplica the process to continue from, or null to choose one by the roster alone
   * @param lastIndex the end of that process's log, without which the shard stays unavailable
   * @throws GenlockException if the shard is unknown or has a live primary
   */
  void forceRecovery(
      ImageEditor editor, int shardId, Roster.@Nullable Reader recoveryReplica, long lastIndex);

  /** Applies a step that the planner has checked. */
  void applyReshardStep(ImageEditor editor, ReshardStep step);
}
