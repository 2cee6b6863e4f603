package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.EpochReply;
import dev.genlock.protocol.admin.HistoryNodeReply;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.protocol.admin.UpgradeReply;
import dev.genlock.registry.catalog.coordinator.RequestHandler.Trait;
import dev.genlock.registry.catalog.generation.LayoutPins;
import dev.genlock.registry.catalog.generation.ReshardManager;
import dev.genlock.registry.catalog.generation.ShardRecoveryManager;
import dev.genlock.registry.catalog.machine.CommandContext;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.host.CatalogHost;
import dev.genlock.registry.membership.DelegateTerms;
import dev.genlock.registry.placement.ReshardStep;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The requests that change nodes, shards and the cluster version. */
final class ClusterHandlers {
  private static final long RECOVERY_POLL_INTERVAL_NANOS = 100_000_000;

  private ClusterHandlers() {}

  static List<RequestHandler<?>> createHandlers() {
    return List.of(
        RequestHandler.forChange(
                AdminRequest.DrainNode.class,
                Trait.ALLOWED_DURING_RESTORE,
                Trait.MEMBERSHIP_OPERATION)
            .setEdit(ClusterHandlers::drainNode),
        RequestHandler.forChange(
                AdminRequest.RemoveNode.class,
                Trait.ALLOWED_DURING_RESTORE,
                Trait.MEMBERSHIP_OPERATION)
            .setEdit(ClusterHandlers::removeNode),
        RequestHandler.forChange(
                AdminRequest.ConfirmNodeStopped.class,
                Trait.ALLOWED_DURING_RESTORE,
                Trait.MEMBERSHIP_OPERATION,
                Trait.UNBLOCKS_CONFIRMATION)
            .setEdit(ClusterHandlers::confirmNodeStopped),
        RequestHandler.forChange(
                AdminRequest.RecoverShard.class,
                Trait.ALLOWED_DURING_RESTORE,
                Trait.MEMBERSHIP_OPERATION)
            .setPreparation(ClusterHandlers::prepareRecovery)
            .setReplyRebuilder(ClusterHandlers::awaitSavedReplica),
        RequestHandler.forChange(
                AdminRequest.ReshardKeyspace.class,
                Trait.ALLOWED_DURING_RESTORE,
                Trait.MEMBERSHIP_OPERATION)
            .setPreparation(ClusterHandlers::prepareReshard)
            .setGrowthEstimator(
                (request, _, image) ->
                    CatalogGrowth.estimateReshard(
                        request.keyspaceId(), request.shardCount(), image)),
        RequestHandler.forChange(
                AdminRequest.CancelReshard.class,
                Trait.ALLOWED_DURING_RESTORE,
                Trait.MEMBERSHIP_OPERATION)
            .setEdit(
                (request, command) ->
                    ReshardManager.cancelReshard(command.editor, request.keyspaceId())),
        RequestHandler.forChange(AdminRequest.PinKeyspace.class, Trait.ALLOWED_DURING_RESTORE)
            .setGrowthEstimator(
                (request, _, image) ->
                    CatalogGrowth.estimateReshard(
                        request.keyspaceId(), request.pin().shardCount(), image))
            .setEdit((request, command) -> LayoutPins.pinLayout(command.editor, request)),
        RequestHandler.forChange(AdminRequest.UpgradeCluster.class)
            .setPreparation((_, context) -> prepareUpgrade(context)));
  }

  private static void drainNode(AdminRequest.DrainNode request, CommandContext command) {
    String nodeId = request.nodeId();
    command.host.setDraining(command.editor.image, nodeId, !request.cancel());
    command.editor.recordChange(
        request.cancel() ? "cancel drain" : "drain", nodeId, List.of(nodeId));
  }

  private static void removeNode(AdminRequest.RemoveNode request, CommandContext command) {
    if (request.nodeId().equals(HistoryNodeReply.NODE_ID) && command.editor.historyNode != null) {
      command.editor.historyNode = null;
    } else {
      command.host.removeNode(command.editor.image, request.nodeId());
    }
    command.editor.recordChange("remove node", request.nodeId(), List.of(request.nodeId()));
  }

  private static void confirmNodeStopped(
      AdminRequest.ConfirmNodeStopped request, CommandContext command) {
    DelegateTerms.confirmStopped(command.editor.image, request.nodeId());
    command.editor.recordChange(
        "confirm node stopped", request.nodeId(), List.of(request.nodeId()));
  }

  private static CompletableFuture<byte[]> prepareRecovery(
      AdminRequest.RecoverShard request, RequestContext context) {
    return context
        .leader
        .awaitBarrier()
        .thenCompose(_ -> RecoveryReplicaQuery.run(context.leader, request.shardId()))
        .thenCompose(
            recoveryReplica ->
                context.commitAction(command -> recoverShard(command, request, recoveryReplica)))
        .thenCompose(reply -> awaitSavedReplica(request, context, reply));
  }

  /** A cache has the rows that {@code reply} names as kept only in memory, until it leads. */
  private static CompletableFuture<byte[]> awaitSavedReplica(
      AdminRequest.RecoverShard request, RequestContext context, byte[] reply) {
    ClusterImage image = context.leader.host.getImage();
    Roster roster = image.rosters().get(request.shardId());
    if (context.options.dryRun()
        || roster == null
        || roster.recoveryStart() == null
        || !roster.recovering()
        || roster.voters().size() > 1) {
      return CompletableFuture.completedFuture(reply);
    }
    NodeInfo node = image.nodes().get(roster.primary());
    if (node == null || !node.live() || node.incarnation() > roster.forcedRecoveryEpoch()) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          ("store node %s failed before it had saved shard %d. Start it. If the shard then stays"
                  + " unavailable, run the command again with a new idempotency key or none; it"
                  + " states what is lost")
              .formatted(roster.primary(), roster.shardId()));
    }
    return context
        .services
        .monitor
        .awaitDelay(RECOVERY_POLL_INTERVAL_NANOS)
        .thenCompose(_ -> awaitSavedReplica(request, context, reply));
  }

  /** Without a {@code recoveryReplica}, the shard restarts empty. */
  private static EpochReply recoverShard(
      CommandContext command,
      AdminRequest.RecoverShard request,
      ShardRecoveryManager.@Nullable RecoveryReplica recoveryReplica) {
    int shardId = request.shardId();
    CatalogEditor editor = command.editor;
    List<String> losses = List.of();
    if (!ReshardManager.abandonShard(editor, shardId)) {
      command.host.forceRecovery(
          editor.image,
          shardId,
          recoveryReplica == null ? null : recoveryReplica.process(),
          recoveryReplica == null ? 0 : recoveryReplica.report().lastIndex());
      losses =
          ShardRecoveryManager.recordLosses(
              editor, shardId, recoveryReplica, request.discardUntrackedRows());
    }
    editor.recordChange(HistoryReply.RECOVER_SHARD, "shard " + shardId, List.of());
    return new EpochReply(editor.getEpoch(), losses);
  }

  private static CompletableFuture<byte[]> prepareReshard(
      AdminRequest.ReshardKeyspace request, RequestContext context) {
    return context
        .leader
        .awaitBarrier()
        .thenCompose(_ -> context.admitEstimatedGrowth(() -> startReshard(request, context)));
  }

  /** The placement planner checks a reshard, and also starts it unless its reply must be saved. */
  private static CompletableFuture<byte[]> startReshard(
      AdminRequest.ReshardKeyspace request, RequestContext context) {
    AdminOptions options = context.options;
    CatalogHost host = context.leader.host;
    String key = options.dryRun() ? null : options.idempotencyKey();
    byte[] firstReply =
        key == null
            ? null
            : context.leader.stateMachine.findReply(key, IdempotencyKeys.computeHash(request));
    if (firstReply != null) {
      return CompletableFuture.completedFuture(firstReply);
    }
    options.checkExpectedEpoch(host.getImage().epoch());
    if (key == null) {
      return host.startReshard(request.keyspaceId(), request.shardCount(), options.dryRun())
          .thenApply(_ -> AdminCodec.encodeReply(new EpochReply(host.getImage().epoch())));
    }
    return host.startReshard(request.keyspaceId(), request.shardCount(), true)
        .thenApply(_ -> ReshardManager.findStart(host.getImage(), request))
        .thenCompose(
            start ->
                context
                    .withOptions(options.withExpectedEpoch(null))
                    .commitEdit(command -> applyStart(command, start)));
  }

  /** {@code start} is null if the keyspace needs no reshard. */
  private static void applyStart(CommandContext command, ReshardStep.@Nullable Start start) {
    if (start != null) {
      command.host.applyReshardStep(command.editor.image, start);
      ReshardManager.checkStarted(command.editor, start);
    }
  }

  private static CompletableFuture<byte[]> prepareUpgrade(RequestContext context) {
    return context
        .leader
        .awaitBarrier()
        .thenApply(_ -> UpgradePlanner.selectVersion(context.leader.host))
        .thenCompose(
            version -> context.commitAction(command -> raiseClusterVersion(command, version)));
  }

  private static UpgradeReply raiseClusterVersion(CommandContext command, int version) {
    CatalogEditor editor = command.editor;
    int previousVersion = editor.image.getClusterVersion();
    command.host.raiseClusterVersion(editor.image, version);
    if (version > previousVersion) {

      editor.recordChange("upgrade cluster", "version " + version, List.of());
    }
    return new UpgradeReply(editor.getEpoch(), previousVersion, editor.image.getClusterVersion());
  }
}
