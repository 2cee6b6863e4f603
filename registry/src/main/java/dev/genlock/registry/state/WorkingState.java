package dev.genlock.registry.state;

import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.Roster;
import dev.genlock.registry.catalog.tables.CatalogTables;
import dev.genlock.registry.host.CommandHost;
import dev.genlock.registry.membership.DelegateTerms;
import dev.genlock.registry.membership.NodeDirectory;
import dev.genlock.registry.placement.ReshardStep;
import dev.genlock.registry.placement.ShardAllocator;
import dev.genlock.registry.roster.RosterRepair;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A committed state and the uncommitted changes of commands. One thread uses it at a time. */
public final class WorkingState implements CommandHost {
  private ReplicatedState current;

  public WorkingState(ReplicatedState base) {
    current = base;
  }

  public ReplicatedState getCurrent() {
    return current;
  }

  void setCurrent(ReplicatedState state) {
    current = state;
  }

  @Override
  public CatalogTables getCatalogTables() {
    return current.catalog();
  }

  @Override
  public void setCatalogTables(CatalogTables tables) {
    current = new ReplicatedState(current.sequence(), current.metadata(), current.image(), tables);
  }

  @Override
  public void raiseClusterVersion(ImageEditor editor, int version) {
    current.metadata().nodeDirectory().raiseClusterVersion(editor, version);
  }

  @Override
  public List<Integer> createShards(ImageEditor editor, int keyspaceId) {
    return ShardAllocator.createInitialShards(
        editor,
        keyspaceId,
        current.metadata().replicationFactor(),
        current.metadata().lastShardId());
  }

  @Override
  public void setDraining(ImageEditor editor, String nodeId, boolean draining) {
    NodeDirectory.setDraining(editor, nodeId, draining, current.metadata().replicationFactor());
  }

  @Override
  public void removeNode(ImageEditor editor, String nodeId) {
    current.metadata().nodeDirectory().remove(editor, nodeId);
  }

  @Override
  public void forceRecovery(
      ImageEditor editor, int shardId, Roster.@Nullable Reader recoveryReplica, long lastIndex) {
    DelegateTerms.markVotersStopped(editor, shardId);
    new RosterRepair(editor).forceRecovery(shardId, recoveryReplica, lastIndex);
  }

  @Override
  public void applyReshardStep(ImageEditor editor, ReshardStep step) {
    step.apply(editor, current.metadata().replicationFactor(), current.metadata().lastShardId());
  }
}
