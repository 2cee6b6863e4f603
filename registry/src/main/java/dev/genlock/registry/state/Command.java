package dev.genlock.registry.state;

import dev.genlock.core.image.Cell;
import dev.genlock.core.image.DelegateTerm;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.TableDelta;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.registry.host.CatalogCommand;
import dev.genlock.registry.membership.ProcessRef;
import dev.genlock.registry.placement.CacheChange;
import dev.genlock.registry.placement.ReshardStep;
import dev.genlock.registry.placement.TargetChange;
import dev.genlock.registry.roster.RosterEdit;
import java.util.List;

/** A change to the registry state. Only the leader sees it, and may execute it seconds later. */
public sealed interface Command {
  /**
   * The first command of every leader. It starts a timeline, and in a new log creates the cluster.
   *
   * @param id random; the id of the timeline, and of a new cluster
   * @param clusterVersion that of a new cluster
   */
  record Initialize(String id, int replicationFactor, int clusterVersion) implements Command {}

  /** Gives new processes their incarnation. */
  record RegisterNodes(List<NodeMessage.Register> requests) implements Command {}

  /** Marks processes as failed or live again, and repairs the rosters. */
  record SetLiveness(List<ProcessRef> failed, List<ProcessRef> returned) implements Command {}

  /** Replaces {@link ClusterMetadata#localHosts}. */
  record SetLocalHosts(List<String> hosts) implements Command {}

  /** Applies the proposals of primaries. */
  record EditRosters(List<RosterEdit> edits) implements Command {}

  /** Makes {@code members} the lease delegates. */
  record StartDelegateTerm(List<DelegateTerm.Member> members) implements Command {}

  /** States that no lease on an epoch below {@code fencedEpoch} lasts. */
  record AdvanceFence(long fencedEpoch) implements Command {}

  /**
   * States that {@code processes} no longer read the shards that they had left by {@code epoch}.
   */
  record ClearFailedReaders(long epoch, List<Roster.Reader> processes) implements Command {}

  /** Applies the decisions of the placement planner. */
  record SetTargets(List<TargetChange> changes, List<CacheChange> cacheChanges)
      implements Command {}

  /** Applies the decisions of the cell planner. */
  record SetCells(TableDelta<Integer, Cell> changes) implements Command {}

  /** Starts or advances the reshard of a keyspace. */
  record ChangeShards(ReshardStep step) implements Command {}

  /** A command of the catalog. */
  record ChangeCatalog(CatalogCommand command) implements Command {}
}
