package dev.genlock.registry.placement;

import com.google.common.collect.Sets;
import dev.genlock.core.image.Cell;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Divides the delayed replicas into cells with members in different zones. A reserve stays outside
 * them, for reads without a deployment and for those whose cells are down. It spans the zones
 * first, so with zones of unequal size it is a cell that lies in one zone.
 */
final class CellMembership {
  private static final int MAX_CELL_SIZE = 3;
  private static final int NODES_PER_RESERVED_NODE = 25;

  private CellMembership() {}

  /**
   * @param replicaNodes those that may be members, failed ones included
   * @param rosters those of the shards that the cells partition
   */
  static List<CellDraft> draftCells(
      ClusterImage image, List<NodeInfo> replicaNodes, List<Roster> rosters) {
    int cellSize = Math.clamp(replicaNodes.size() / MAX_CELL_SIZE, 1, MAX_CELL_SIZE);
    int reserveSize = Math.max(cellSize, replicaNodes.size() / NODES_PER_RESERVED_NODE);
    List<NodeInfo> spareNodes = new ArrayList<>(replicaNodes);
    List<CellDraft> cells = new ArrayList<>();
    Set<NodeInfo> reserve =
        replicaNodes.stream()
            .filter(
                node -> rosters.stream().allMatch(roster -> roster.target().hasCache(node.id())))
            .collect(Collectors.toSet());
    long minZoneCount = Math.min(countZones(reserve), Math.min(reserveSize, 2));
    for (Cell cell : image.cells().values()) {
      List<NodeInfo> members =
          spareNodes.stream().filter(node -> cell.nodeIds().contains(node.id())).toList();
      Set<NodeInfo> remaining = Sets.difference(reserve, Set.copyOf(members)).immutableCopy();
      if (!members.isEmpty()
          && remaining.size() >= reserveSize
          && countZones(remaining) >= minZoneCount
          && remaining.stream().anyMatch(NodeInfo::live)) {
        reserve = remaining;
        spareNodes.removeAll(members);
        cells.add(
            new CellDraft(
                cell.id(), members.stream().map(NodeInfo::id).toList(), cell.deployments()));
      }
    }
    // Failed nodes and those that are still copying can be neither new members nor their reserve.
    spareNodes.removeIf(
        node ->
            rosters.isEmpty()
                || !rosters.stream().allMatch(roster -> roster.hasDelayedReader(node.id())));
    List<String> reservedIds = new ArrayList<>();
    while (reservedIds.size() < reserveSize && !spareNodes.isEmpty()) {
      addMember(reservedIds, spareNodes, image);
    }
    for (CellDraft cell : cells) {
      while (cell.nodeIds.size() < cellSize && !spareNodes.isEmpty()) {
        addMember(cell.nodeIds, spareNodes, image);
      }
    }
    int nextId = image.cells().isEmpty() ? 1 : image.cells().lastKey() + 1;
    while (spareNodes.size() >= cellSize) {
      CellDraft cell = new CellDraft(nextId++, List.of(), List.of());
      while (cell.nodeIds.size() < cellSize) {
        addMember(cell.nodeIds, spareNodes, image);
      }
      cells.add(cell);
    }
    return cells;
  }

  private static long countZones(Set<NodeInfo> nodes) {
    return nodes.stream().map(NodeInfo::zone).distinct().count();
  }

  /**
   * Moves one of {@code spareNodes} to {@code memberIds}. It prefers the zone with the fewest
   * members, and then the zone with the most spare nodes.
   */
  private static void addMember(
      List<String> memberIds, List<NodeInfo> spareNodes, ClusterImage image) {
    List<String> zones =
        memberIds.stream().map(id -> Objects.requireNonNull(image.nodes().get(id)).zone()).toList();
    Map<String, Integer> spareCountsByZone = new HashMap<>();
    spareNodes.forEach(node -> spareCountsByZone.merge(node.zone(), 1, Integer::sum));
    NodeInfo chosen =
        Collections.min(
            spareNodes,
            Comparator.comparingInt((NodeInfo node) -> Collections.frequency(zones, node.zone()))
                .thenComparingInt(node -> -spareCountsByZone.getOrDefault(node.zone(), 0)));
    spareNodes.remove(chosen);
    memberIds.add(chosen.id());
    Collections.sort(memberIds);
  }
}
