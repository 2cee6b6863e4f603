package dev.genlock.store.materialization;

import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.transform.ViewTransform;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The rows that follow from one source row. Immutable, so a worker thread may use it.
 *
 * @param targets the row's own source generation, then the older ones that it feeds
 * @param isCostly true if one row may take longer than the protocol loop can spare
 */
record TransformPlan(List<Target> targets, boolean isCostly) {
  /** About 20 microseconds of arithmetic. */
  private static final int MAX_INLINE_WEIGHT = 512;

  private static final int EXPRESSION_CHARACTERS_PER_WEIGHT = 16;

  /** A source generation and its compiled views. */
  record Target(int sourceId, SourceDefinition definition, List<View> views) {
    Target withViews(List<View> newViews) {
      return new Target(sourceId, definition, newViews);
    }
  }

  /** A compiled view. {@code weight} bounds the cost of one row, in features of usual size. */
  record View(int id, ViewTransform transform, int weight) {
    static View create(ViewGeneration view, ViewTransform transform) {
      int weight = transform.hasBoundedCost() ? 0 : MAX_INLINE_WEIGHT;
      for (FeatureDefinition feature : view.definition().features()) {
        String expression = feature.expression();
        weight +=
            1 + (expression == null ? 0 : expression.length() / EXPRESSION_CHARACTERS_PER_WEIGHT);
      }
      return new View(view.id(), transform, weight);
    }
  }

  TransformPlan(List<Target> targets) {
    this(
        targets,
        targets.stream().flatMap(target -> target.views.stream()).mapToLong(View::weight).sum()
            > MAX_INLINE_WEIGHT);
  }

  int getSourceId() {
    return targets.getFirst().sourceId;
  }

  /** Returns the plan for only the row's own generation. */
  TransformPlan selectOwnGeneration(boolean keepsViews) {
    Target target = targets.getFirst();
    return new TransformPlan(List.of(keepsViews ? target : target.withViews(List.of())));
  }

  /** Returns whether this plan computes every view that {@code other} does. */
  @SuppressWarnings("ReferenceEquality")
  boolean covers(TransformPlan other) {
    return this == other || collectViewIds().containsAll(other.collectViewIds());
  }

  private Set<Integer> collectViewIds() {
    return targets.stream()
        .flatMap(target -> target.views.stream())
        .map(View::id)
        .collect(Collectors.toSet());
  }
}
