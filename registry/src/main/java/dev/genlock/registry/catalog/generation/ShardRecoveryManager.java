package dev.genlock.registry.catalog.generation;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.control.ReplicaReport;
import dev.genlock.registry.catalog.state.CatalogEditor;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Restarts a shard from the replica that the leader has found, and names what that lacks. */
public final class ShardRecoveryManager {
  /** The process that holds the newest log. A cache loses it when it stops. */
  public record RecoveryReplica(Roster.Reader process, ReplicaReport report) {}

  private ShardRecoveryManager() {}

  /**
   * Records the losses of a shard that continues from {@code recoveryReplica}, and describes them.
   *
   * @param recoveryReplica null if no live node holds an entry of the shard
   * @param discardsUntrackedRows whether to continue although the shard loses all rows of a source
   */
  public static List<String> recordLosses(
      CatalogEditor editor,
      int shardId,
      @Nullable RecoveryReplica recoveryReplica,
      boolean discardsUntrackedRows) {
    SourceManager.recordDataLoss(editor, shardId);
    int keyspaceId = Objects.requireNonNull(editor.image.rosters.find(shardId)).keyspaceId();
    editor.image.keyspaces.put(
        Objects.requireNonNull(editor.image.keyspaces.find(keyspaceId))
            .withForcedRecoveryEpoch(editor.image.getNextEpoch()));
    List<SourceGeneration> sources =
        editor.image.sources.getAll().values().stream()
            .filter(source -> source.keyspaceId() == keyspaceId)
            .toList();
    List<String> losses = new ArrayList<>();
    if (recoveryReplica == null || recoveryReplica.report().timeMicros() == 0) {
      losses.add("no live node holds a row of shard %d, so it restarts empty".formatted(shardId));
    } else {
      losses.add(
          "shard %d continues from the replica on %s; writes after %s are lost"
              .formatted(
                  shardId,
                  recoveryReplica.process().nodeId(),
                  Timestamps.format(recoveryReplica.report().timeMicros())));
      for (SourceGeneration source : sources) {
        String name = editor.getSourceName(source.id());
        Integer outdatedId = recoveryReplica.report().outdatedVersionIds().get(source.id());
        if (outdatedId != null) {
          losses.add(
              "the replica missed a replace load or rollback of %s, so the shard lacks that data version's rows, and may serve older ones"
                  .formatted(name));
          if (source.isUntrackedVersion(outdatedId)) {
            if (!discardsUntrackedRows) {
              throw createUntrackedVersionError(shardId, recoveryReplica, name);
            }
            losses.add(
                "the replica's data version of %s may be an undone load, so the shard discards its rows of that source"
                    .formatted(name));
          }
        }
        boolean hasArchives =
            recoveryReplica.report().hasDisk()
                && (outdatedId == null || outdatedId == getLastReplacedId(source));
        if (!hasArchives && removeArchivedVersions(editor, source)) {
          losses.add(
              "the replica lacks archives of %s, which therefore loses its archived data versions"
                  .formatted(name));
        }
      }
    }
    if (!sources.isEmpty()) {
      losses.add(
          "these sources have a gap until they are loaded with --mode replace: "
              + sources.stream()
                  .map(source -> editor.getSourceName(source.id()))
                  .collect(Collectors.joining(", ")));
    }
    return losses;
  }

  private static GenlockException createUntrackedVersionError(
      int shardId, RecoveryReplica recoveryReplica, String sourceName) {
    return new GenlockException(
        ErrorCode.CONFLICT,
        ("the newest replica of shard %d, on %s, holds a data version of %s that may be an undone"
                + " load, and the registry no longer has its record. Start a node with a newer"
                + " replica, or pass --discard-untracked-rows (discard_untracked_rows over HTTP)"
                + " and then load a current snapshot of that source with --mode replace")
            .formatted(shardId, recoveryReplica.process().nodeId(), sourceName));
  }

  /** Returns the table id of the version that the newest sealed one replaces, or 0. */
  private static int getLastReplacedId(SourceGeneration source) {
    if (!source.getSealedVersion().equals(source.getServedVersion())) {
      return source.getServedVersion().tableId();
    }
    List<DataVersion> archived = DataVersionManager.listArchivedVersions(source);
    return archived.isEmpty() ? 0 : archived.getLast().tableId();
  }

  /**
   * Removes the archived data versions of {@code source}, and returns true if it had any. A
   * rollback to such a version would omit the recovered shard's rows.
   */
  private static boolean removeArchivedVersions(CatalogEditor editor, SourceGeneration source) {
    DataVersion staged = source.findStagedVersion();
    List<DataVersion> archived = new ArrayList<>(DataVersionManager.listArchivedVersions(source));
    // A sealed rollback removes the version that it restores.
    archived.removeIf(version -> staged != null && version.number() == staged.number());
    for (DataVersion version : archived) {
      DataVersionManager.recordRemovedVersion(editor, source.id(), version);
      DataVersionManager.removeVersion(editor, source.definition().name(), source.id(), version);
    }
    return !archived.isEmpty();
  }
}
