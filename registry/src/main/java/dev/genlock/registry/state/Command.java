package dev.genlock.registry.state;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.genlock.core.image.ClusterVersion;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.registry.membership.ProcessRef;
import dev.genlock.registry.placement.CacheChange;
import dev.genlock.registry.placement.ReshardStep;
import dev.genlock.registry.placement.TargetChange;
import dev.genlock.registry.roster.RosterEdit;
import java.util.List;
import java.util.Objects;

/** A change to the registry state. Every command may be committed late or twice. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Command {
  /** Changes nothing. Applying it proves that everything committed earlier has been applied. */
  record Barrier() implements Command {}

  /**
   * The first command of every leader. The first in the log creates the cluster, and the first with
   * a version ends {@link ClusterVersion#UNVERSIONED}. Others have no effect.
   *
   * @param clusterVersion that of a new cluster; 0 in entries of release 0.1.0
   */
  record Initialize(String clusterId, int replicationFactor, int clusterVersion)
      implements Command {}

  /** Gives new processes their incarnation. */
  record RegisterNodes(List<NodeMessage.Register> requests) implements Command {}

  /** Marks processes as failed or live again, and repairs the rosters. */
  record SetLiveness(List<ProcessRef> failed, List<ProcessRef> returned) implements Command {}

  /** Applies the proposals of primaries. */
  record EditRosters(List<RosterEdit> edits) implements Command {}

  /** As {@link EditRosters}, in the log of release 0.1.0. */
  record ChangeRosters(List<NodeMessage.ProposeRoster> proposals) implements Command {}

  /** States that a fence time has passed since {@code fencedEpoch} committed. */
  record ClearDeparting(long fencedEpoch) implements Command {}

  /**
   * States that {@code processes} no longer read the shards that they had left by {@code epoch}.
   */
  record ClearFailedReaders(long epoch, List<Roster.Reader> processes) implements Command {}

  /** Applies the decisions of the placement planner. */
  record SetTargets(List<TargetChange> changes, List<CacheChange> cacheChanges) implements Command {
    /** The log of release 0.1.0 has no {@code cacheChanges}. */
    public SetTargets {
      cacheChanges = Objects.requireNonNullElse(cacheChanges, List.of());
    }
  }

  /** Starts or advances the reshard of a keyspace. */
  record ChangeShards(ReshardStep step) implements Command {}

  /** A command that only the catalog can decode. */
  @SuppressWarnings("ArrayRecordComponent")
  record CatalogCommand(byte[] command) implements Command {}
}
