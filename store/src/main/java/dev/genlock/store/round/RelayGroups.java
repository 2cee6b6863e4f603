package dev.genlock.store.round;

import dev.genlock.core.image.NodeInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Divides nodes into groups of about the square root of their number, by zone as far as the sizes
 * allow. Each primary has a stripe, and its relay in every group is the member at that index, so
 * that the members share the bytes. All nodes derive the same groups from the same image.
 */
public final class RelayGroups {
  public static final int NO_GROUP = -1;

  /** Primaries relay nothing, which halves their frames, while they are at most this share. */
  private static final double MAX_EXEMPT_SHARE = 0.25;

  private final List<List<String>> relayIdsByGroup = new ArrayList<>();
  private final Map<String, Integer> groupIndexesByNodeId = new HashMap<>();
  private final boolean exemptsPrimaries;

  RelayGroups(Collection<NodeInfo> members, Set<String> primaryIds) {
    int groupCount = (int) Math.round(Math.sqrt(members.size()));
    exemptsPrimaries = primaryIds.size() <= MAX_EXEMPT_SHARE * members.size();
    List<String> relayIds = new ArrayList<>();
    List<String> exemptIds = new ArrayList<>();
    members.stream()
        .sorted(Comparator.comparing(NodeInfo::zone).thenComparing(NodeInfo::id))
        .map(NodeInfo::id)
        .forEach(
            id -> (exemptsPrimaries && primaryIds.contains(id) ? exemptIds : relayIds).add(id));
    for (int groupIndex = 0; groupIndex < groupCount; groupIndex++) {
      relayIdsByGroup.add(assignToGroup(relayIds, groupIndex, groupCount));
      assignToGroup(exemptIds, groupIndex, groupCount);
    }
  }

  /** Returns the node's group, or {@link #NO_GROUP}. */
  int getGroupIndex(String nodeId) {
    return groupIndexesByNodeId.getOrDefault(nodeId, NO_GROUP);
  }

  /** Returns the members of a group that may relay, or none if the group no longer exists. */
  List<String> getRelayIds(int groupIndex) {
    return groupIndex < getGroupCount() ? relayIdsByGroup.get(groupIndex) : List.of();
  }

  int getGroupCount() {
    return relayIdsByGroup.size();
  }

  int getMeanGroupSize() {
    return Math.ceilDiv(groupIndexesByNodeId.size(), Math.max(1, getGroupCount()));
  }

  /** Returns the relays of the smallest group, so that no member has two stripes. */
  int getStripeCount() {
    return Math.max(1, relayIdsByGroup.stream().mapToInt(List::size).min().orElse(1));
  }

  boolean exemptsPrimaries() {
    return exemptsPrimaries;
  }

  private List<String> assignToGroup(List<String> nodeIds, int groupIndex, int groupCount) {
    List<String> memberIds =
        nodeIds.subList(
            groupIndex * nodeIds.size() / groupCount,
            (groupIndex + 1) * nodeIds.size() / groupCount);
    memberIds.forEach(id -> groupIndexesByNodeId.put(id, groupIndex));
    return memberIds;
  }
}
