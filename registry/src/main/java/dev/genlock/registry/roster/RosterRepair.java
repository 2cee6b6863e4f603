package dev.genlock.registry.roster;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Brings rosters in line with the liveness of the nodes, within one command.
 *
 * <p>A failed primary is replaced by a live durable reader, or else cold recovery starts once a
 * majority-sized subset of {@code durable} is live. Until then the roster names a primary that is
 * not live, and the shard waits. {@code durable} shrinks only when that lets commits resume,
 * because a larger set gives cold recovery more disks to choose from.
 *
 * <p>A failed reader becomes departing, unless its node stays in {@code durable}. Commits wait for
 * that node anyway, so its process still holds every committed entry, and can lead without cold
 * recovery if it was only cut off or paused. It answers no reads while it is marked failed.
 */
public final class RosterRepair {
  private final ImageEditor editor;
  private final MemberHealth health;
  private final Map<String, Integer> primaryCounts = new HashMap<>();

  /** The nodes in {@code editor} must not change while this object is in use. */
  public RosterRepair(ImageEditor editor) {
    this.editor = editor;
    this.health = new MemberHealth(editor.nodes.getAll());
  }

  /** Repairs every roster. {@code returnedNodeIds} became live in this command. */
  public void repairAll(Set<String> returnedNodeIds) {
    Collection<Roster> rosters = editor.rosters.getAll().values();
    rosters.forEach(roster -> primaryCounts.merge(roster.primary(), 1, Integer::sum));
    for (Roster roster : rosters) {
      editor.rosters.put(repair(roster, returnedNodeIds.contains(roster.primary())));
    }
  }

  Roster repair(Roster roster, boolean primaryReturned) {
    RosterDraft draft = new RosterDraft(roster);
    List<Roster.Reader> readers = roster.readers();
    List<String> candidates = health.findPrimaryCandidates(roster);
    List<String> intact = health.findIntactDurable(roster);
    if (!candidates.isEmpty()) {
      if (!candidates.contains(roster.primary())) {
        draft.startTerm(choosePrimary(roster, candidates), false);
      }
      if (intact.size() >= roster.getMajority()) {
        draft.durable.retainAll(intact);
      }
    } else if (roster.recovering() && health.isLive(roster.primary())) {
      if (primaryReturned) {
        draft.startTerm(roster.primary(), true);
      }
    } else if (!intact.isEmpty()
        && roster.durable().stream().filter(health::isLive).count() >= roster.getMajority()) {
      readers = List.of();
      draft.startTerm(choosePrimary(roster, intact), true);
    }
    draft.setReaders(
        readers.stream()
            .filter(
                reader ->
                    health.isCurrent(reader)
                        || (health.isNewestProcess(reader)
                            && draft.durable.contains(reader.nodeId())))
            .toList(),
        editor.getNextEpoch());
    draft.delayedReaders.removeIf(reader -> !health.isCurrent(reader));
    return draft.buildIfChanged();
  }

  private String choosePrimary(Roster roster, List<String> candidates) {
    Roster.Target target = roster.target();
    String chosen =
        Collections.min(
            candidates,
            Comparator.comparing((String id) -> !id.equals(target.primary()))
                .thenComparing(id -> !target.voters().contains(id))
                .thenComparing(id -> primaryCounts.getOrDefault(id, 0)));
    primaryCounts.merge(chosen, 1, Integer::sum);
    return chosen;
  }

  /** Removes the departing readers that can no longer be reading. */
  public void clearDeparting(Predicate<Roster.Departing> isFenced) {
    for (Roster roster : editor.rosters.getAll().values()) {
      if (!roster.departing().isEmpty()) {
        RosterDraft draft = new RosterDraft(roster);
        draft.departing.removeIf(isFenced);
        editor.rosters.put(draft.buildIfChanged());
      }
    }
  }

  /**
   * Starts cold recovery with one voter: {@code process}, else an intact durable replica, else a
   * replica that had fallen behind, else any live node of the target. The primary then adds the
   * other voters again. {@code lastIndex} is the end of the log of {@code process}, or 0.
   */
  public void forceRecovery(int shardId, Roster.@Nullable Reader process, long lastIndex) {
    Roster roster = editor.rosters.find(shardId);
    if (roster == null) {
      throw new GenlockException(ErrorCode.NOT_FOUND, "shard " + shardId + " does not exist");
    }
    if (!health.findPrimaryCandidates(roster).isEmpty()) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          health.hasDurableMajority(roster)
              ? "shard "
                  + shardId
                  + " needs no recovery: its primary "
                  + roster.primary()
                  + " is live"
              : ("shard %d refuses writes until a majority of its replicas is current, but its live primary %s holds every acknowledged write."
                      + " Keep that node running, and start the nodes %s, with empty directories if their disks are lost")
                  .formatted(
                      shardId,
                      roster.primary(),
                      roster.voters().stream()
                          .map(Roster.Voter::nodeId)
                          .filter(id -> !id.equals(roster.primary()))
                          .toList()));
    }
    if (roster.forcedRecoveryEpoch() != 0
        && roster.voters().size() == 1
        && !health.isLive(roster.primary())) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          ("shard %d was already recovered, and its only replica is on node %s, which is down. Another recovery would discard that replica."
                  + " Start the node. If its disk is lost, start it with an empty directory and repeat the command")
              .formatted(shardId, roster.primary()));
    }
    List<String> recoveryReplicas = new ArrayList<>();
    if (process != null) {
      if (!health.isCurrent(process)) {
        throw new GenlockException(
            ErrorCode.UNAVAILABLE,
            "store node %s failed after it reported its replica of shard %d; retry"
                .formatted(process.nodeId(), shardId));
      }
      recoveryReplicas.add(process.nodeId());
    }
    recoveryReplicas.addAll(health.findIntactDurable(roster));
    roster.voters().stream()
        .filter(health::isCurrent)
        .forEach(v -> recoveryReplicas.add(v.nodeId()));
    roster.target().voters().stream().filter(health::isLive).forEach(recoveryReplicas::add);
    NodeInfo recoveryReplica =
        recoveryReplicas.isEmpty() ? null : editor.nodes.find(recoveryReplicas.getFirst());
    if (recoveryReplica == null) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE,
          "shard " + shardId + " needs one live node of " + roster.target().voters());
    }
    RosterDraft draft = new RosterDraft(roster);
    draft.voters.clear();
    draft.voters.add(new Roster.Voter(recoveryReplica.id(), recoveryReplica.diskId()));
    draft.durable.clear();
    draft.durable.add(recoveryReplica.id());
    draft.setReaders(List.of(), editor.getNextEpoch());
    draft.startTerm(recoveryReplica.id(), true);
    draft.forcedRecoveryEpoch = editor.getNextEpoch();
    draft.recoveryStart = new Roster.RecoveryStart(roster.term() + 1, lastIndex);
    draft.delayedReaders.clear();
    editor.rosters.put(draft.build());
  }
}
