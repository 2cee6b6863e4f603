package dev.genlock.registry.catalog.generation;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.placement.CapacityModel;
import dev.genlock.registry.placement.ReshardStep;
import dev.genlock.registry.roster.MemberHealth;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks the start of a requested reshard, and ends the reshards that an operator cancels, that a
 * node cannot continue, or that lose a shard.
 */
public final class ReshardManager {
  private static final String REQUESTED = "an operator requested it";

  private ReshardManager() {}

  /** Returns the first step of a checked request, or null if the keyspace needs no reshard. */
  public static ReshardStep.@Nullable Start findStart(
      ClusterImage image, AdminRequest.ReshardKeyspace request) {
    Keyspace keyspace = Objects.requireNonNull(image.keyspaces().get(request.keyspaceId()));
    return keyspace.countTargetShards() == request.shardCount()
        ? null
        : new ReshardStep.Start(
            keyspace.id(),
            keyspace.shardIds().getFirst(),
            request.shardCount(),
            Objects.requireNonNull(image.rosters().get(keyspace.shardIds().getFirst()))
                .isDelayed());
  }

  /** A concurrent change can void {@code start}. The checks of the retry then report the reason. */
  public static void checkStarted(CatalogEditor editor, ReshardStep.Start start) {
    Keyspace keyspace = editor.image.keyspaces.find(start.keyspaceId());
    if (keyspace == null || keyspace.countTargetShards() != start.shardCount()) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE,
          "keyspace %d or the store nodes changed before the reshard started; retry"
              .formatted(start.keyspaceId()));
    }
  }

  /** Cancels a running reshard, or ends the warning about one that has failed. */
  public static void cancelReshard(CatalogEditor editor, int keyspaceId) {
    Keyspace keyspace = editor.image.keyspaces.find(keyspaceId);
    if (keyspace == null) {
      throw new GenlockException(ErrorCode.NOT_FOUND, "keyspace " + keyspaceId + " does not exist");
    }
    Reshard reshard = keyspace.reshard();
    Reshard.Cancellation earlier = keyspace.cancelledReshard();
    if (earlier != null) {
      editor.image.keyspaces.put(
          keyspace.withReshardCancellation(
              new Reshard.Cancellation(earlier.shardCount(), REQUESTED, sumMemoryLimits(editor))));
    } else if (reshard == null || reshard.phase() == Reshard.Phase.SWITCHED) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "keyspace %d has no reshard to cancel: %s"
              .formatted(
                  keyspaceId,
                  reshard == null ? "none is running" : "it has switched to its new shards"));
    } else {
      removeNewShards(editor, keyspace, reshard, REQUESTED, sumMemoryLimits(editor));
    }
  }

  /** Cancels the reshard that {@code failure} names, unless it has moved to another phase. */
  public static void failReshard(CatalogEditor editor, NodeMessage.WorkFailed failure) {
    Keyspace keyspace = editor.image.keyspaces.find(failure.id());
    Reshard reshard = keyspace == null ? null : keyspace.reshard();
    if (keyspace != null
        && reshard != null
        && reshard.phaseEpoch() == failure.epoch()
        && reshard.phase() != Reshard.Phase.SWITCHED) {
      removeNewShards(editor, keyspace, reshard, failure.reason(), sumMemoryLimits(editor));
    }
  }

  /**
   * Removes shard {@code shardId} from a reshard if it has no primary and the reshard's other
   * shards also hold its rows, and returns true in that case. A forced recovery of the shard would
   * lose those rows, because no later step copies them again.
   */
  public static boolean abandonShard(CatalogEditor editor, int shardId) {
    Roster roster = editor.image.rosters.find(shardId);
    Keyspace keyspace = roster == null ? null : editor.image.keyspaces.find(roster.keyspaceId());
    Reshard reshard = keyspace == null ? null : keyspace.reshard();
    if (keyspace == null || reshard == null || hasPrimary(editor, shardId)) {
      return false;
    }
    boolean switched = reshard.phase() == Reshard.Phase.SWITCHED;
    if (reshard.idleShardIds().contains(shardId)) {
      // After the switch, the shard is removed within one fence time anyway.
      if (!switched) {
        removeNewShards(editor, keyspace, reshard, "its new shard " + shardId + " was lost", 0);
      }
      return true;
    }
    if (!switched || !reshard.idleShardIds().stream().allMatch(id -> hasPrimary(editor, id))) {
      return false;
    }
    // Neither set of shards accepts writes in this phase, so the old one is still complete.
    editor.image.keyspaces.put(
        keyspace.withShards(
            reshard.idleShardIds(),
            new Reshard(keyspace.shardIds(), Reshard.Phase.SWITCHED, editor.image.getNextEpoch())));
    recordCancellation(editor, keyspace, "its new shard " + shardId + " was lost");
    return true;
  }

  /** Returns a warning for each keyspace whose last reshard was cancelled. */
  public static List<String> describeCancellations(CatalogEditor editor) {
    List<String> warnings = new ArrayList<>();
    for (Keyspace keyspace : editor.image.keyspaces.getAll().values()) {
      Reshard.Cancellation cancellation = keyspace.cancelledReshard();
      if (cancellation != null && !cancellation.reason().equals(REQUESTED)) {
        warnings.add(
            "the reshard of keyspace %d to %d shards was cancelled: %s"
                .formatted(keyspace.id(), cancellation.shardCount(), cancellation.reason()));
      }
    }
    return warnings;
  }

  private static long sumMemoryLimits(CatalogEditor editor) {
    return CapacityModel.sumMemoryLimits(editor.image.nodes.getAll().values());
  }

  private static boolean hasPrimary(CatalogEditor editor, int shardId) {
    return !new MemberHealth(editor.image.nodes.getAll())
        .findPrimaryCandidates(Objects.requireNonNull(editor.image.rosters.find(shardId)))
        .isEmpty();
  }

  /** No client has used the new shards, so they need no fence time. */
  private static void removeNewShards(
      CatalogEditor editor,
      Keyspace keyspace,
      Reshard reshard,
      String reason,
      long memoryLimitBytes) {
    reshard.idleShardIds().forEach(editor.image.rosters::remove);
    editor.image.keyspaces.put(
        keyspace.withReshardCancellation(
            new Reshard.Cancellation(reshard.idleShardIds().size(), reason, memoryLimitBytes)));
    recordCancellation(editor, keyspace, reason);
  }

  private static void recordCancellation(CatalogEditor editor, Keyspace keyspace, String reason) {
    editor.recordChange("cancel reshard", "keyspace " + keyspace.id() + ": " + reason, List.of());
  }
}
