package dev.genlock.registry.placement;

import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.RosterDelta;
import dev.genlock.registry.roster.RosterDraft;
import java.util.List;

/** Edits the target caches of one shard. Any set of caches is safe, so it needs no comparison. */
public record CacheChange(int shardId, RosterDelta.Edit<String> nodeIds) {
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
      editor.rosters.put(RosterDraft.replaceTarget(roster, changed));
    }
  }
}
