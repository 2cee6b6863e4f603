package dev.genlock.registry.placement;

import dev.genlock.core.image.NodeInfo;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The nodes that vote for the delayed shards. All others hold their delayed replicas. A failed node
 * stays in the tier until it is drained, so that a short failure moves nothing.
 */
record VoterTier(Set<String> voterIds, int otherNodeCount) {
  private static final int MAX_NODE_COUNT = 12;

  /** From here on, a keyspace that every node should cache is delayed. */
  static final int MIN_AUTOMATIC_NODE_COUNT = 2 * MAX_NODE_COUNT;

  /** Takes the nodes with the most memory, from each zone in turn, and at most half of all. */
  static VoterTier select(Collection<NodeInfo> allNodes, int replicationFactor) {
    List<NodeInfo> nodes =
        allNodes.stream()
            .filter(node -> !node.draining())
            .sorted(
                Comparator.comparingLong(NodeInfo::memoryLimitBytes)
                    .reversed()
                    .thenComparing(NodeInfo::id))
            .toList();
    Map<String, Integer> countsByZone = new HashMap<>();
    Map<String, Integer> ranksById = new HashMap<>();
    nodes.forEach(
        node -> ranksById.put(node.id(), countsByZone.merge(node.zone(), 1, Integer::sum)));
    Set<String> voterIds =
        nodes.stream()
            .map(NodeInfo::id)
            .sorted(Comparator.comparingInt(id -> ranksById.getOrDefault(id, 0)))
            .limit(Math.max(replicationFactor, Math.min(MAX_NODE_COUNT, nodes.size() / 2)))
            .collect(Collectors.toSet());
    return new VoterTier(voterIds, nodes.size() - voterIds.size());
  }

  /** Returns the assignable nodes outside the tier. */
  List<NodeInfo> listReplicaNodes(Collection<NodeInfo> allNodes) {
    return allNodes.stream()
        .filter(node -> VoterLayout.isAssignable(node) && !voterIds.contains(node.id()))
        .toList();
  }

  /**
   * Returns whether a voter belongs on the node. Other keyspaces stay beside the delayed replicas,
   * so that one node answers a whole vector.
   */
  boolean isEligibleVoter(String nodeId, boolean isDelayed) {
    return voterIds.contains(nodeId) ? isDelayed || otherNodeCount < voterIds.size() : !isDelayed;
  }
}
