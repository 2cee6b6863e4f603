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
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Divides the delayed replicas into cells with members in different zones. A reserve stays outside
 * them, for reads without a deployment and for those whose cells are down.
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
    for (Cell cell : image.cells().values()) {
      List<NodeInfo> members =
          spareNodes.stream().filter(node -> cell.nodeIds().contains(node.id())).toList();
      Set<NodeInfo> remaining = Sets.difference(reserve, Set.copyOf(members)).immutableCopy();
      if (!members.isEmpty()
          && remaining.size() >= reserveSize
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
    for (CellDraft cell : cells) {
      while (cell.nodeIds.size() < cellSize && spareNodes.size() > reserveSize) {
        addMember(cell, spareNodes, image);
      }
    }
    int nextId = image.cells().isEmpty() ? 1 : image.cells().lastKey() + 1;
    while (spareNodes.size() >= reserveSize + cellSize) {
      CellDraft cell = new CellDraft(nextId++, List.of(), List.of());
      while (cell.nodeIds.size() < cellSize) {
        addMember(cell, spareNodes, image);
      }
      cells.add(cell);
    }
    return cells;
  }

  /**
   * Adds one of {@code spareNodes} to {@code cell}. It prefers a zone in which {@code cell} has no
   * member, and then the zone with the most spare nodes.
   */
  private static void addMember(CellDraft cell, List<NodeInfo> spareNodes, ClusterImage image) {
    List<String> zones =
        image.nodes().values().stream()
            .filter(node -> cell.nodeIds.contains(node.id()))
            .map(NodeInfo::zone)
            .toList();
    Map<String, Integer> spareCountsByZone = new HashMap<>();
    spareNodes.forEach(node -> spareCountsByZone.merge(node.zone(), 1, Integer::sum));
    NodeInfo chosen =
        Collections.min(
            spareNodes,
            Comparator.comparing((NodeInfo node) -> zones.contains(node.zone()))
                .thenComparingInt(node -> -spareCountsByZone.getOrDefault(node.zone(), 0)));
    spareNodes.remove(chosen);
    cell.nodeIds.add(chosen.id());
    Collections.sort(cell.nodeIds);
  }
}
