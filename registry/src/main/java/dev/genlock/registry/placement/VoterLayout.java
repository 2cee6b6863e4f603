package dev.genlock.registry.placement;

import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Counts the target voters and primaries of each node, and chooses the nodes of a replica set.
 *
 * <p>A choice prefers, in order: an unused zone, the right tier, the fewest replicas of the
 * keyspace, the nodes that already share the most shards with the rest of the set, and the fewest
 * replicas overall. The third rule makes the same few sets recur within and across keyspaces, so
 * that one node often covers a whole vector and few combinations of failures can take all replicas
 * of any shard.
 */
final class VoterLayout {
  private final List<NodeInfo> nodes;
  private final Map<String, Integer> nodeIndexes = new HashMap<>();
  private final int[] zoneIndexes;
  private final List<Map<Integer, Integer>> sharedShardCounts = new ArrayList<>();
  private final Map<Integer, int[]> voterCounts = new HashMap<>();
  private final Map<Integer, int[]> primaryCounts = new HashMap<>();
  private final Set<Integer> delayedKeyspaceIds = new HashSet<>();
  private @Nullable VoterTier tier;
  private final int[] totalVoterCounts;
  private final int[] totalPrimaryCounts;

  VoterLayout(Collection<NodeInfo> allNodes, Collection<Roster> rosters) {
    nodes = List.copyOf(allNodes);
    zoneIndexes = new int[nodes.size()];
    totalVoterCounts = new int[nodes.size()];
    totalPrimaryCounts = new int[nodes.size()];
    Map<String, Integer> zones = new HashMap<>();
    for (int index = 0; index < nodes.size(); index++) {
      NodeInfo node = nodes.get(index);
      nodeIndexes.put(node.id(), index);
      zones.putIfAbsent(node.zone(), zones.size());
      zoneIndexes[index] = zones.getOrDefault(node.zone(), 0);
      sharedShardCounts.add(new HashMap<>());
    }
    rosters.forEach(roster -> addTarget(roster.keyspaceId(), roster.target()));
    rosters.stream()
        .filter(Roster::isDelayed)
        .forEach(roster -> markDelayed(roster.keyspaceId(), roster.target().voters().size()));
  }

  /** Makes the keyspace prefer the {@link VoterTier}, and the undelayed ones avoid it. */
  void markDelayed(int keyspaceId, int replicationFactor) {
    delayedKeyspaceIds.add(keyspaceId);
    if (tier == null) {
      tier = VoterTier.select(nodes, replicationFactor);
    }
  }

  boolean isEligibleForTier(int keyspaceId, String nodeId) {
    return tier == null || tier.isEligibleVoter(nodeId, delayedKeyspaceIds.contains(keyspaceId));
  }

  long countTierConflicts(int keyspaceId, List<String> nodeIds) {
    return nodeIds.stream().filter(id -> !isEligibleForTier(keyspaceId, id)).count();
  }

  /** Returns true if {@code node} may receive replicas. */
  static boolean isAssignable(NodeInfo node) {
    return node.live() && !node.draining();
  }

  void addTarget(int keyspaceId, Roster.Target target) {
    countTarget(keyspaceId, target, 1);
  }

  void removeTarget(int keyspaceId, Roster.Target target) {
    countTarget(keyspaceId, target, -1);
  }

  private void countTarget(int keyspaceId, Roster.Target target, int change) {
    getCounts(primaryCounts, keyspaceId)[getIndex(target.primary())] += change;
    totalPrimaryCounts[getIndex(target.primary())] += change;
    for (String voter : target.voters()) {
      int index = getIndex(voter);
      getCounts(voterCounts, keyspaceId)[index] += change;
      totalVoterCounts[index] += change;
      for (String other : target.voters()) {
        sharedShardCounts.get(index).merge(getIndex(other), change, Integer::sum);
      }
    }
  }

  int getVoterCount(int keyspaceId, String nodeId) {
    return getCounts(voterCounts, keyspaceId)[getIndex(nodeId)];
  }

  int getPrimaryCount(int keyspaceId, String nodeId) {
    return getCounts(primaryCounts, keyspaceId)[getIndex(nodeId)];
  }

  /** Returns the number of pairs of {@code nodeIds} that share a zone. */
  int countZoneConflicts(List<String> nodeIds) {
    int conflictCount = 0;
    for (int first = 0; first < nodeIds.size(); first++) {
      int zoneIndex = zoneIndexes[getIndex(nodeIds.get(first))];
      for (int second = 0; second < first; second++) {
        conflictCount += zoneIndexes[getIndex(nodeIds.get(second))] == zoneIndex ? 1 : 0;
      }
    }
    return conflictCount;
  }

  /**
   * Extends {@code kept} with assignable nodes to a sorted set of {@code size}, or returns null if
   * there are too few.
   */
  @Nullable List<String> completeSet(int keyspaceId, List<String> kept, int size) {
    int[] counts = getCounts(voterCounts, keyspaceId);
    List<String> members = new ArrayList<>(kept);
    while (members.size() < size) {
      boolean[] isMember = new boolean[nodes.size()];
      int[] zoneUseCounts = new int[nodes.size()];
      int[] affinities = new int[nodes.size()];
      for (String member : members) {
        int index = getIndex(member);
        isMember[index] = true;
        zoneUseCounts[zoneIndexes[index]]++;
        sharedShardCounts.get(index).forEach((other, count) -> affinities[other] += count);
      }
      int best = -1;
      for (int index = 0; index < nodes.size(); index++) {
        if (isMember[index] || !isAssignable(nodes.get(index))) {
          continue;
        }
        int order =
            best < 0 ? -1 : zoneUseCounts[zoneIndexes[index]] - zoneUseCounts[zoneIndexes[best]];
        order =
            order != 0
                ? order
                : Boolean.compare(
                    isEligibleForTier(keyspaceId, nodes.get(best).id()),
                    isEligibleForTier(keyspaceId, nodes.get(index).id()));
        order = order != 0 ? order : counts[index] - counts[best];
        order = order != 0 ? order : affinities[best] - affinities[index];
        order = order != 0 ? order : totalVoterCounts[index] - totalVoterCounts[best];
        if (order < 0) {
          best = index;
        }
      }
      if (best < 0) {
        return null;
      }
      members.add(nodes.get(best).id());
    }
    Collections.sort(members);
    return members;
  }

  /** Returns the voter that leads the fewest shards, preferring assignable nodes. */
  String choosePrimary(int keyspaceId, List<String> voters) {
    return Collections.min(
        voters,
        Comparator.comparing((String id) -> !isAssignable(nodes.get(getIndex(id))))
            .thenComparingInt(id -> getPrimaryCount(keyspaceId, id))
            .thenComparingInt(id -> totalPrimaryCounts[getIndex(id)]));
  }

  NodeInfo getNode(String nodeId) {
    return nodes.get(getIndex(nodeId));
  }

  private int getIndex(String nodeId) {
    return Objects.requireNonNull(nodeIndexes.get(nodeId), nodeId);
  }

  private int[] getCounts(Map<Integer, int[]> countsByKeyspace, int keyspaceId) {
    return countsByKeyspace.computeIfAbsent(keyspaceId, _ -> new int[nodes.size()]);
  }
}
