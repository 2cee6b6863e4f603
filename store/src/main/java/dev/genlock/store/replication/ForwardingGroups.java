package dev.genlock.store.replication;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Divides a shard's delayed replicas into groups, by zone. One member of each group, its
 * <em>forwarder</em>, gets the entries from the primary and passes them on. Each primary has
 * another forwarder, so a member sends about as many bytes as it receives. Replicas with different
 * images may disagree, which only delays entries. See journal/cells.md.
 */
final class ForwardingGroups {
  private final Roster roster;
  private final List<NodeInfo> members;
  private final int groupCount;
  private final long primaryRank;

  ForwardingGroups(ClusterImage image, Roster roster, int maxGroupCount) {
    this.roster = roster;
    members =
        roster.target().caches().stream()
            .map(image.nodes()::get)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(NodeInfo::zone).thenComparing(NodeInfo::id))
            .toList();
    int groupSize = Math.max(1, Math.ceilDiv(members.size(), maxGroupCount));
    groupCount = Math.ceilDiv(members.size(), groupSize);
    primaryRank =
        image.rosters().values().stream()
            .filter(Roster::isDelayed)
            .flatMap(other -> other.target().voters().stream())
            .filter(voterId -> voterId.compareTo(roster.primary()) < 0)
            .distinct()
            .count();
  }

  /**
   * Returns the forwarder of the node's group and then those of the adjacent groups, or an empty
   * list if the node is a forwarder.
   */
  List<String> listForwarderIds(String nodeId) {
    for (int groupIndex = 0; groupIndex < groupCount; groupIndex++) {
      if (listMembers(groupIndex).stream().anyMatch(node -> node.id().equals(nodeId))) {
        List<String> forwarderIds =
            Stream.of(groupIndex, groupIndex + 1, groupIndex - 1)
                .flatMap(index -> findForwarderId(Math.floorMod(index, groupCount)))
                .distinct()
                .toList();
        return forwarderIds.contains(nodeId) ? List.of() : forwarderIds;
      }
    }
    return List.of();
  }

  /** Prefers the members that have finished their snapshots. */
  private Stream<String> findForwarderId(int groupIndex) {
    List<NodeInfo> candidates = new ArrayList<>(listMembers(groupIndex));
    Collections.rotate(candidates, (int) -primaryRank);
    return candidates.stream()
        .filter(NodeInfo::live)
        .map(NodeInfo::id)
        .sorted(Comparator.comparing(id -> !roster.hasDelayedReader(id)))
        .limit(1);
  }

  private List<NodeInfo> listMembers(int groupIndex) {
    return members.subList(
        groupIndex * members.size() / groupCount, (groupIndex + 1) * members.size() / groupCount);
  }
}
