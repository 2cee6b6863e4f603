package dev.genlock.registry.node;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.protocol.admin.NodesReply;
import dev.genlock.protocol.control.NodeCapabilities;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.registry.catalog.tables.CatalogTables;
import dev.genlock.registry.host.CatalogCommand;
import dev.genlock.registry.host.CatalogHost;
import dev.genlock.registry.host.CommandHost;
import dev.genlock.registry.host.WorkQueue;
import dev.genlock.registry.placement.ReshardStep;
import dev.genlock.registry.roster.ClusterSummary;
import dev.genlock.registry.state.Command;
import dev.genlock.registry.state.RegistryState;
import dev.genlock.registry.state.WorkingState;
import dev.genlock.registry.time.ClusterClock;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connects the catalog to the parts of a {@link RegistryNode}. */
record NodeCatalogHost(
    RegistryNodeSettings settings,
    EventLoop loop,
    Function<WorkQueue, Executor> getExecutor,
    VoterDirectory voters,
    RegistryState state,
    ClusterClock clock,
    Proposer proposer,
    TransactionQueue transactions,
    ConnectedNodes connectedNodes,
    Supplier<@Nullable Leader> findLeader)
    implements CatalogHost {
  @Override
  public EventLoop getLoop() {
    return loop;
  }

  @Override
  public ClusterImage getImage() {
    return state.getImage();
  }

  @Override
  public CatalogTables getCatalogTables() {
    return state.getCurrent().catalog();
  }

  @Override
  public CommandHost createCommandHost() {
    return new WorkingState(state.getCurrent());
  }

  @Override
  public long getClusterTimeMicros() {
    return clock.getTimeMicros();
  }

  @Override
  public Executor getBackgroundExecutor(WorkQueue queue) {
    return getExecutor.apply(queue);
  }

  @Override
  public NodesReply describeNodes() {
    ClusterImage image = getImage();
    List<NodesReply.RegistryNode> registryNodes =
        voters.listVoters().stream()
            .map(
                address ->
                    new NodesReply.RegistryNode(
                        address.toString(),
                        address.toString(),
                        address.equals(settings.address()),
                        voters.findReachability(address)))
            .toList();
    return new NodesReply(
        state.getClusterId(),
        image.epoch(),
        image.clusterVersion(),
        registryNodes,
        ClusterSummary.describeStoreNodes(
            image, connectedNodes::getMemoryUsedBytes, this::describeProblem),
        ClusterSummary.countShards(image));
  }

  @Override
  public Map<String, @Nullable NodeCapabilities> listRegistryCapabilities() {
    Map<String, @Nullable NodeCapabilities> byName = new LinkedHashMap<>();
    for (Address address : voters.listVoters()) {
      byName.put("registry node " + address, voters.findCapabilities(address));
    }
    return byName;
  }

  @Override
  public Map<String, @Nullable NodeCapabilities> listStoreCapabilities() {
    Map<String, @Nullable NodeCapabilities> byName = new LinkedHashMap<>();
    Map<String, NodeCapabilities> byNodeId = state.getNodeDirectory().capabilities();
    getImage().nodes().keySet().forEach(id -> byName.put("store node " + id, byNodeId.get(id)));
    return byName;
  }

  @Override
  public List<Address> listLaggingVoters() {
    return voters.listLaggingVoters();
  }

  @Override
  public void submit(
      CatalogCommand command, Consumer<byte[]> onApplied, Consumer<GenlockException> onFailure) {
    transactions.submit(new Command.ChangeCatalog(command), onApplied, onFailure);
  }

  @Override
  public void runAfterBarrier(Runnable onPassed, Consumer<GenlockException> onFailure) {
    proposer.runAfterBarrier(true, onPassed, onFailure);
  }

  @Override
  public void runWhenConfirmed(Runnable onConfirmed, Consumer<GenlockException> onFailure) {
    Leader leader = findLeader.get();
    if (leader == null) {
      onFailure.accept(Proposer.createCommitFailure());
    } else {
      leader.getFence().runWhenConfirmed(onConfirmed, onFailure);
    }
  }

  @Override
  public long getFencedEpoch() {
    Leader leader = findLeader.get();
    return leader == null ? state.getFencedEpoch() : leader.getFence().getFencedEpoch();
  }

  @Override
  public long getConfirmedEpoch() {
    Leader leader = findLeader.get();
    return leader == null ? state.getFencedEpoch() : leader.getFence().getConfirmedEpoch();
  }

  @Override
  public long getEarlierFencedEpoch(long ageNanos) {
    Leader leader = findLeader.get();
    return leader == null ? 0 : leader.getFence().getEarlierFencedEpoch(ageNanos);
  }

  @Override
  public boolean hasDelegatedManifests(Collection<String> manifestIds, long epoch) {
    Leader leader = findLeader.get();
    return leader != null && leader.getFence().hasDelegatedManifests(manifestIds, epoch);
  }

  @Override
  public @Nullable String describeFenceProblem() {
    Leader leader = findLeader.get();
    return leader == null ? null : leader.getFence().describeProblem();
  }

  @Override
  public void requestStatus(
      String nodeId,
      RegistryMessage.StatusRequest request,
      Consumer<@Nullable NodeStatus> onReply) {
    connectedNodes.requestStatus(nodeId, request, onReply);
  }

  @Override
  public CompletableFuture<Void> startReshard(int keyspaceId, int shardCount, boolean dryRun) {
    Leader leader = findLeader.get();
    if (leader == null) {
      throw new GenlockException(ErrorCode.UNAVAILABLE, "the registry leader changed; retry");
    }
    ReshardStep step = leader.getPlanner().planRequestedReshard(getImage(), keyspaceId, shardCount);
    if (step == null || dryRun) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<byte[]> applied = new CompletableFuture<>();
    transactions.submit(
        new Command.ChangeShards(step), applied::complete, applied::completeExceptionally);
    // A concurrent change can void the step. Planning again then reports the reason.
    return applied.thenCompose(_ -> startReshard(keyspaceId, shardCount, false));
  }

  @Override
  public Map<String, Long> getReshardReservedBytes() {
    Leader leader = findLeader.get();
    return leader == null ? Map.of() : leader.getPlanner().computeReshardReservedBytes(getImage());
  }

  private @Nullable String describeProblem(String nodeId) {
    Leader leader = findLeader.get();
    return leader == null ? null : leader.describeProblem(nodeId);
  }
}
