package dev.genlock.store.materialization.generation;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.row.DerivedColumns;
import dev.genlock.core.row.RowLayout;
import dev.genlock.transform.StoredColumn;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The records that follow from one source row. Immutable, so a worker thread may use it.
 *
 * @param targets the row's own source generation, then the older ones that it feeds
 * @param maxInlineRowLength a longer source row may take more time than the shard loop can spare
 */
public record TransformPlan(List<Target> targets, int maxInlineRowLength) {
  private static final int MAX_INLINE_NANOS = 20_000;

  /**
   * A source generation and its derived columns, in ascending order of id.
   *
   * @param firstViewIds by the id of each column that may fail for lack of space, the oldest view
   *     that uses it
   */
  public record Target(
      int sourceId,
      SourceDefinition definition,
      List<StoredColumn> columns,
      Map<Long, Integer> firstViewIds) {
    /** None of {@code newColumns} may fail, so a backfill that does not fit fails as a whole. */
    Target withColumns(List<StoredColumn> newColumns) {
      return new Target(sourceId, definition, newColumns, Map.of());
    }

    /** Returns whether a stored record has all its derived columns. A tombstone needs none. */
    public boolean isComputedIn(byte[] row, int offset, int length) {
      long[] columnIds = columns.stream().mapToLong(StoredColumn::getId).toArray();
      return DerivedColumns.hasColumns(row, offset, length, columnIds);
    }
  }

  public TransformPlan(List<Target> targets) {
    this(targets, computeMaxInlineRowLength(targets));
  }

  /** Returns whether any row may need a worker. */
  public boolean isCostly() {
    return maxInlineRowLength < RowLayout.MAX_ROW_SIZE;
  }

  public int getSourceId() {
    return targets.getFirst().sourceId;
  }

  /** Returns the plan for only the row's own generation. */
  TransformPlan selectOwnGeneration(boolean keepsColumns) {
    Target target = targets.getFirst();
    return new TransformPlan(List.of(keepsColumns ? target : target.withColumns(List.of())));
  }

  /** Returns whether this plan computes every column that {@code other} does. */
  @SuppressWarnings("ReferenceEquality")
  public boolean covers(TransformPlan other) {
    return this == other || collectColumnIds().containsAll(other.collectColumnIds());
  }

  private static int computeMaxInlineRowLength(List<Target> targets) {
    double fixedNanos = estimateMaxNanos(targets, 0);
    // Without a cost per byte the quotient is infinite, which the cast limits.
    return fixedNanos >= MAX_INLINE_NANOS
        ? -1
        : (int) ((MAX_INLINE_NANOS - fixedNanos) / (estimateMaxNanos(targets, 1) - fixedNanos));
  }

  private static double estimateMaxNanos(List<Target> targets, int rowLength) {
    return targets.stream()
        .flatMap(target -> target.columns.stream())
        .mapToDouble(column -> column.estimateMaxNanos(rowLength))
        .sum();
  }

  private Set<Long> collectColumnIds() {
    return targets.stream()
        .flatMap(target -> target.columns.stream())
        .map(StoredColumn::getId)
        .collect(Collectors.toSet());
  }
}
