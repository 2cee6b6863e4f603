package dev.genlock.registry.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** 73 cells serve 1,200 deployments with Zipf traffic. */
class CellAssignerTest {
  private static final int CELL_COUNT = 73;

  private final CellAssigner assigner = new CellAssigner();
  private final Map<String, Long> vectorCounts = new TreeMap<>();
  private List<CellDraft> cells =
      IntStream.range(0, CELL_COUNT)
          .mapToObj(id -> new CellDraft(id, List.of("a", "b", "c"), List.of()))
          .toList();
  private long nowNanos;

  @BeforeEach
  void assignZipfTraffic() {
    IntStream.rangeClosed(1, 1200).forEach(rank -> vectorCounts.put("d" + rank, 2_000_000L / rank));
    runPasses(1);
  }

  @Test
  void loadIsEvenAndQuietDeploymentsHaveOneCell() {
    assertThat(cells).allMatch(cell -> Math.abs(cell.readShare * CELL_COUNT - 1) < 0.05);
    assertThat(countCells("d1")).isBetween(30L, 40L);
    assertThat(countCells("d100")).isEqualTo(1);
  }

  @Test
  void steadyOrAbsentTrafficChangesNothing() {
    var before = cells.stream().map(cell -> cell.deployments).toList();
    runPasses(400);
    vectorCounts.replaceAll((_, _) -> 0L);
    runPasses(700);

    assertThat(cells.stream().map(cell -> cell.deployments)).containsExactlyElementsOf(before);
  }

  @Test
  void deploymentGainsCellsAtOnceAndLosesThemAfterAQuietPeriod() {
    vectorCounts.put("d1000", 3_000_000L);
    runPasses(1);
    assertThat(countCells("d1000")).isGreaterThan(40);

    vectorCounts.put("d1000", 2000L);
    runPasses(310);
    assertThat(countCells("d1000")).isGreaterThan(40);
    runPasses(300);
    assertThat(countCells("d1000")).isBetween(1L, 3L);
  }

  private void runPasses(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      cells =
          cells.stream()
              .map(cell -> new CellDraft(cell.id, cell.nodeIds, cell.deployments))
              .toList();
      assigner.assignDeployments(cells, vectorCounts.keySet(), vectorCounts, true, nowNanos);
      nowNanos += TimeUnit.SECONDS.toNanos(1);
    }
  }

  private long countCells(String deployment) {
    return cells.stream().filter(cell -> cell.deployments.contains(deployment)).count();
  }
}
