package dev.genlock.registry.placement;

import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.Roster;
import dev.genlock.registry.roster.RosterDraft;
import java.util.Set;

/** A compare-and-set of one shard's target. */
public record TargetChange(int shardId, Roster.Target expected, Roster.Target target) {
  /** Has no effect if the target differs from {@code expected}, or a new member was removed. */
  public void apply(ImageEditor editor) {
    Roster roster = editor.rosters.find(shardId);
    Set<String> nodeIds = editor.nodes.getAll().keySet();
    if (roster != null
        && roster.target().equals(expected)
        && nodeIds.containsAll(target.voters())
        && nodeIds.containsAll(target.caches())) {
      editor.rosters.put(RosterDraft.replaceTarget(roster, target));
    }
  }
}
