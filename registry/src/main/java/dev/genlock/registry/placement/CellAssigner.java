package dev.genlock.registry.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Assigns deployments to cells by their shares of the reads. A deployment never moves, so it is
 * never without a cell: it gains cells at once, and loses them after a period of low demand.
 */
final class CellAssigner {
  /** A deployment gets enough cells to cause at most this part of a cell's mean load in each. */
  private static final double MAX_PART_OF_CELL = 0.25;

  private static final double OVERLOAD_FACTOR = 1.25;

  /** All deployments together get this share in advance, which spreads the idle ones evenly. */
  private static final double IDLE_SHARE = 0.1;

  /** Fewer vectors in a minute say nothing about the shares. */
  private static final long MIN_VECTOR_COUNT = 12_000;

  private static final long SHRINK_PERIOD_NANOS = 300_000_000_000L;
  private static final Comparator<CellDraft> BY_LOAD =
      Comparator.comparingDouble(CellDraft::getShareOfMember);

  private final Map<String, Integer> peakCellCounts = new HashMap<>();
  private long periodStartNanos;

  /** A deployment in one pass. */
  private record Demand(String name, double share, int idealCount, List<CellDraft> cells) {
    int getMaxCount() {
      return 2 * idealCount + 1;
    }

    double getShareOfCell() {
      return cells.isEmpty() ? 0 : share / cells.size();
    }

    void setMembership(CellDraft cell, boolean isMember) {
      addShares(-1);
      if (isMember) {
        cells.add(cell);
        cell.deployments.add(name);
      } else {
        cells.remove(cell);
        cell.deployments.remove(name);
      }
      addShares(1);
    }

    void addShares(int sign) {
      cells.forEach(cell -> cell.readShare += sign * getShareOfCell());
    }
  }

  /**
   * @param vectorCounts the recent reads, by deployment
   * @param isSettled whether every cell serves all of its deployments
   */
  void assignDeployments(
      List<CellDraft> cells,
      Set<String> names,
      Map<String, Long> vectorCounts,
      boolean isSettled,
      long nowNanos) {
    if (cells.isEmpty()) {
      return;
    }
    long totalCount = vectorCounts.values().stream().mapToLong(Long::longValue).sum();
    Map<String, Demand> demands = new LinkedHashMap<>();
    for (String name : names) {
      double share =
          vectorCounts.getOrDefault(name, 0L) * (1 - IDLE_SHARE) / Math.max(1, totalCount)
              + IDLE_SHARE / names.size();
      int idealCount = (int) Math.ceil(Math.min(1, share / MAX_PART_OF_CELL) * cells.size());
      demands.put(name, new Demand(name, share, idealCount, new ArrayList<>()));
    }
    for (CellDraft cell : cells) {
      cell.deployments.retainAll(names);
      cell.deployments.stream().map(demands::get).forEach(demand -> demand.cells.add(cell));
    }
    List<Demand> ordered = new ArrayList<>(demands.values());
    ordered.sort(Comparator.comparingDouble(Demand::share).reversed());
    ordered.forEach(demand -> demand.addShares(1));
    boolean isMeasured = totalCount >= MIN_VECTOR_COUNT;
    for (Demand demand : ordered) {
      if (demand.cells.isEmpty()
          || (isMeasured && 3 * demand.cells.size() < 2 * demand.idealCount)) {
        while (demand.cells.size() < demand.idealCount) {
          addCell(demand, cells);
        }
      }
    }
    if (isMeasured && isSettled) {
      rebalanceBusiestCell(cells, ordered);
    }
    removeUnneededCells(ordered, isMeasured && isSettled, nowNanos);
  }

  private static void addCell(Demand demand, List<CellDraft> cells) {
    cells.stream()
        .filter(cell -> !cell.deployments.contains(demand.name))
        .min(BY_LOAD)
        .ifPresent(cell -> demand.setMembership(cell, true));
  }

  /** Gives one more cell to the deployment whose share of the busiest cell then falls the most. */
  private static void rebalanceBusiestCell(List<CellDraft> cells, List<Demand> demands) {
    CellDraft busiest = Collections.max(cells, BY_LOAD);
    int memberCount = cells.stream().mapToInt(cell -> cell.nodeIds.size()).sum();
    if (busiest.getShareOfMember() > OVERLOAD_FACTOR / memberCount) {
      demands.stream()
          .filter(demand -> busiest.deployments.contains(demand.name))
          .filter(demand -> demand.cells.size() < Math.min(cells.size(), demand.getMaxCount()))
          .max(
              Comparator.comparingDouble(
                  demand -> demand.getShareOfCell() / (demand.cells.size() + 1)))
          .ifPresent(demand -> addCell(demand, cells));
    }
  }

  private void removeUnneededCells(List<Demand> demands, boolean mayRemove, long nowNanos) {
    if (peakCellCounts.isEmpty()) {
      periodStartNanos = nowNanos;
    }
    demands.forEach(demand -> peakCellCounts.merge(demand.name, demand.getMaxCount(), Math::max));
    if (nowNanos - periodStartNanos < SHRINK_PERIOD_NANOS) {
      return;
    }
    for (Demand demand : demands) {
      while (mayRemove && demand.cells.size() > peakCellCounts.getOrDefault(demand.name, 1)) {
        demand.setMembership(Collections.max(demand.cells, BY_LOAD), false);
      }
    }
    peakCellCounts.clear();
  }
}
