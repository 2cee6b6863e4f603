package dev.genlock.registry.placement;

import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.image.Roster;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Moves voters off lost and draining nodes, spreads them over zones, and balances voters and
 * primaries within each keyspace.
 *
 * <p>A balancing move must lower the zone or tier conflicts of its shard or the sum of the squared
 * replica counts, so the search ends. It moves a whole replica set where that is such an
 * improvement, which keeps the sets few when the cluster grows.
 */
final class VoterPlanner {
  private final PlacementDraft draft;
  private final VoterLayout layout;
  private final Collection<Roster> rosters;

  /** The shards that a running reshard will not remove. Only these are counted and balanced. */
  private final List<Roster> remainingRosters;

  VoterPlanner(PlacementDraft draft) {
    this.draft = draft;
    this.rosters = draft.getImage().rosters().values();
    Set<Integer> replacedShardIds = new HashSet<>();
    for (Keyspace keyspace : draft.getImage().keyspaces().values()) {
      Reshard reshard = keyspace.reshard();
      if (reshard != null) {
        replacedShardIds.addAll(
            reshard.phase() == Reshard.Phase.SWITCHED
                ? reshard.idleShardIds()
                : keyspace.shardIds());
      }
    }
    this.remainingRosters =
        rosters.stream().filter(roster -> !replacedShardIds.contains(roster.shardId())).toList();
    this.layout = new VoterLayout(draft.getImage().nodes().values(), remainingRosters);
  }

  /**
   * Replaces the voters in {@code leavingIds}, as far as other nodes can take them. A shard that
   * has a primary but no live majority cannot commit, so it replaces enough failed voters at once.
   */
  void replaceVoters(Set<String> leavingIds) {
    for (Roster roster : rosters) {
      Roster.Target target = draft.getTarget(roster);
      if (Collections.disjoint(target.voters(), leavingIds)
          && !needsVoterToCommit(roster, target.voters())) {
        continue;
      }
      layout.removeTarget(roster.keyspaceId(), target);
      List<String> voters = target.voters();
      for (String nodeId : target.voters()) {
        if (leavingIds.contains(nodeId)
            || (!draft.getImage().isLive(nodeId) && needsVoterToCommit(roster, voters))) {
          voters = Objects.requireNonNullElse(replaceVoter(roster, voters, nodeId), voters);
        }
      }
      setVoters(roster, voters, PlacementDraft.Purpose.REPAIR);
    }
  }

  private boolean needsVoterToCommit(Roster roster, List<String> voters) {
    return voters.stream().filter(draft.getImage()::isLive).count() <= voters.size() / 2
        && draft.hasPrimary(roster);
  }

  /** Makes the balancing moves that the throttle admits. */
  void balance() {
    Map<Integer, Integer> minimumCounts = new HashMap<>();
    List<NodeInfo> assignable =
        draft.getImage().nodes().values().stream().filter(VoterLayout::isAssignable).toList();
    long zoneCount = assignable.stream().map(NodeInfo::zone).distinct().count();
    for (Roster roster : remainingRosters) {
      Roster.Target target = draft.getTarget(roster);
      int keyspaceId = roster.keyspaceId();
      if (!draft.isSettled(roster)
          || !target.voters().stream().map(layout::getNode).allMatch(VoterLayout::isAssignable)) {
        continue;
      }
      int minimumCount =
          minimumCounts.computeIfAbsent(
              keyspaceId,
              _ ->
                  assignable.stream()
                      .filter(node -> layout.isEligibleForTier(keyspaceId, node.id()))
                      .mapToInt(node -> layout.getVoterCount(keyspaceId, node.id()))
                      .min()
                      .orElse(0));
      boolean mayImprove =
          layout.countTierConflicts(keyspaceId, target.voters()) > 0
              || target.voters().stream()
                  .anyMatch(id -> layout.getVoterCount(keyspaceId, id) > minimumCount + 1)
              || target.voters().stream().map(id -> layout.getNode(id).zone()).distinct().count()
                  < Math.min(zoneCount, target.voters().size());
      layout.removeTarget(keyspaceId, target);
      List<String> voters = mayImprove ? findBetterSet(roster, target.voters()) : target.voters();
      setVoters(roster, voters, PlacementDraft.Purpose.REBALANCE);
    }
  }

  /**
   * Returns an improvement on {@code voters}, or {@code voters}. The layout must not count them.
   */
  private List<String> findBetterSet(Roster roster, List<String> voters) {
    int keyspaceId = roster.keyspaceId();
    Comparator<List<String>> byCost =
        Comparator.comparingInt(layout::countZoneConflicts)
            .thenComparingLong(set -> layout.countTierConflicts(keyspaceId, set))
            .thenComparingLong(set -> getVoterCounts(keyspaceId, set).getSum());
    List<String> wholeSet = layout.completeSet(keyspaceId, List.of(), voters.size());
    if (wholeSet != null
        && byCost.compare(wholeSet, voters) < 0
        && getVoterCounts(keyspaceId, wholeSet).getMax()
            < getVoterCounts(keyspaceId, voters).getMin()) {
      return wholeSet;
    }
    List<String> best = voters;
    for (String nodeId : voters) {
      List<String> candidate = replaceVoter(roster, voters, nodeId);
      if (candidate != null && byCost.compare(candidate, best) < 0) {
        best = candidate;
      }
    }
    return best;
  }

  private IntSummaryStatistics getVoterCounts(int keyspaceId, List<String> nodeIds) {
    return nodeIds.stream()
        .mapToInt(id -> layout.getVoterCount(keyspaceId, id))
        .summaryStatistics();
  }

  private @Nullable List<String> replaceVoter(Roster roster, List<String> voters, String nodeId) {
    List<String> kept = voters.stream().filter(id -> !id.equals(nodeId)).toList();
    return layout.completeSet(roster.keyspaceId(), kept, voters.size());
  }

  /** Proposes {@code voters} with a balanced primary, and counts the shard in the layout again. */
  private void setVoters(Roster roster, List<String> voters, PlacementDraft.Purpose purpose) {
    int keyspaceId = roster.keyspaceId();
    Roster.Target target = draft.getTarget(roster);
    String primary = layout.choosePrimary(keyspaceId, voters);
    if (voters.contains(target.primary())
        && VoterLayout.isAssignable(layout.getNode(target.primary()))
        && layout.getPrimaryCount(keyspaceId, target.primary())
            <= layout.getPrimaryCount(keyspaceId, primary)) {
      primary = target.primary();
    }
    if (!voters.equals(target.voters()) || !primary.equals(target.primary())) {
      List<String> caches = target.caches().stream().filter(id -> !voters.contains(id)).toList();
      draft.trySetTarget(roster, new Roster.Target(primary, List.copyOf(voters), caches), purpose);
    }
    layout.addTarget(keyspaceId, draft.getTarget(roster));
  }
}
