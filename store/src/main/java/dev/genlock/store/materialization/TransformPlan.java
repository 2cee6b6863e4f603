package dev.genlock.store.materialization;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.transform.StoredColumn;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The records that follow from one source row. Immutable, so a worker thread may use it.
 *
 * @param targets the row's own source generation, then the older ones that it feeds
 * @param isCostly true if one row may take longer than the protocol loop can spare
 */
record TransformPlan(List<Target> targets, boolean isCostly) {
  /** A source generation and its derived columns, in ascending order of id. */
  record Target(int sourceId, SourceDefinition definition, List<StoredColumn> columns) {
    Target withColumns(List<StoredColumn> newColumns) {
      return new Target(sourceId, definition, newColumns);
    }
  }

  TransformPlan(List<Target> targets) {
    this(targets, targets.stream().anyMatch(target -> !target.columns.isEmpty()));
  }

  int getSourceId() {
    return targets.getFirst().sourceId;
  }

  /** Returns the plan for only the row's own generation. */
  TransformPlan selectOwnGeneration(boolean keepsColumns) {
    Target target = targets.getFirst();
    return new TransformPlan(List.of(keepsColumns ? target : target.withColumns(List.of())));
  }

  /** Returns whether this plan computes every column that {@code other} does. */
  @SuppressWarnings("ReferenceEquality")
  boolean covers(TransformPlan other) {
    return this == other || collectColumnIds().containsAll(other.collectColumnIds());
  }

  private Set<Long> collectColumnIds() {
    return targets.stream()
        .flatMap(target -> target.columns.stream())
        .map(StoredColumn::getId)
        .collect(Collectors.toSet());
  }
}
