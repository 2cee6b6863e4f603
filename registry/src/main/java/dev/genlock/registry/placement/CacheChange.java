package dev.genlock.registry.placement;

import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.RosterDelta;
import dev.genlock.registry.roster.RosterDraft;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Edits the target caches of one shard. Any set of caches is safe, so it needs no comparison.
 *
 * @param delayedReaders the delayed replicas that have finished a snapshot, or begun another
 */
public record CacheChange(
    int shardId, RosterDelta.Edit<String> nodeIds, RosterDelta.Edit<Roster.Reader> delayedReaders) {
  public CacheChange(int shardId, RosterDelta.Edit<String> nodeIds) {
    this(shardId, nodeIds, new RosterDelta.Edit<>(List.of(), List.of()));
  }

  /** Skips added nodes that have been removed from the cluster, or are in the target already. */
  public void apply(ImageEditor editor) {
    Roster roster = editor.rosters.find(shardId);
    if (roster == null) {
      return;
    }
    Roster.Target target = roster.target();
    List<String> addedIds =
        nodeIds.added().stream()
            .filter(id -> editor.nodes.find(id) != null && !target.contains(id))
            .toList();
    Roster.Target changed =
        target.withCaches(
            new RosterDelta.Edit<>(addedIds, nodeIds.removed()).applyTo(target.caches()));
    if (!changed.equals(target)) {
      roster = RosterDraft.replaceTarget(roster, changed);
    }
    editor.rosters.put(
        RosterDraft.editDelayedReaders(
            roster,
            delayedReaders.removed(),
            delayedReaders.added().stream()
                .filter(process -> isCurrent(process, editor.nodes.find(process.nodeId())))
                .toList()));
  }

  private static boolean isCurrent(Roster.Reader process, @Nullable NodeInfo node) {
    return node != null && node.live() && node.incarnation() == process.incarnation();
  }
}
