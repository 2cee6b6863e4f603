package dev.genlock.registry.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Address;
import dev.genlock.core.image.Cell;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CellMembershipTest {
  private final ImageEditor editor = new ImageEditor(ClusterImage.EMPTY);
  private final List<NodeInfo> nodes = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"7, 1, 1", "18, 15, 15", "20, 14, 14", "16, 16, 16"})
  void reserveSpansAllZones(int firstCount, int secondCount, int thirdCount) {
    addNodes("a", firstCount);
    addNodes("b", secondCount);
    addNodes("c", thirdCount);

    assertThat(listReserveZones()).contains("a", "b", "c");
  }

  @Test
  void cellIsDissolvedIfItLeavesTheReserveInOneZone() {
    addNodes("a", 7);
    addNodes("b", 1);
    addNodes("c", 1);
    editor.cells.put(new Cell(1, 0, List.of("a0", "b0", "c0"), List.of(), Map.of(), Map.of()));

    assertThat(listReserveZones()).contains("a", "b", "c");
  }

  private void addNodes(String zone, int count) {
    for (int index = 0; index < count; index++) {
      String id = zone + index;
      Address address = new Address(id, 1);
      nodes.add(new NodeInfo(id, 1, id, zone, address, address, 0, true, false));
      editor.nodes.put(nodes.getLast());
    }
  }

  private List<String> listReserveZones() {
    Roster roster =
        new Roster(
            1,
            1,
            1,
            1,
            "voter",
            false,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            new Roster.Target("voter", List.of(), nodes.stream().map(NodeInfo::id).toList()),
            0,
            nodes.stream().map(node -> new Roster.Reader(node.id(), 1)).toList(),
            null);
    List<String> memberIds =
        CellMembership.draftCells(editor.toImage(), nodes, List.of(roster)).stream()
            .flatMap(cell -> cell.nodeIds.stream())
            .toList();
    assertThat(memberIds).hasSize(nodes.size() - 3);
    return nodes.stream()
        .filter(node -> !memberIds.contains(node.id()))
        .map(NodeInfo::zone)
        .toList();
  }
}
