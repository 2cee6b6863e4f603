package dev.genlock.aggregate;

import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.row.RowLayout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What an aggregate view costs one replica, from the figures in {@code
 * journal/aggregate-library.md} and {@code docs/internals/event-storage.md}.
 *
 * @param eventBytes one uncompressed event without its strings and lists, which all views of the
 *     grouping share
 * @param summaryBytes the summary of a key that has an event in every step
 * @param microsPerEvent the CPU time that a write to such a key takes for that summary
 */
public record AggregateCost(long eventBytes, long summaryBytes, double microsPerEvent) {
  private static final long TILE_BYTES = 76;

  /** A tile with counts by value, for about ten values. */
  private static final long COUNTED_TILE_BYTES = 1024;

  private record AccumulatorCost(long summaryBytes, long nanosPerEvent) {}

  /**
   * Returns the estimated cost of the aggregates of {@code view}, without compiling an expression.
   */
  public static AggregateCost estimate(ViewDefinition view) {
    Map<List<Object>, AccumulatorCost> costsByAccumulator = new HashMap<>();
    for (FeatureDefinition feature : view.features()) {
      Window window = Window.of(feature.requireAggregation());
      Map<String, String> fields = new HashMap<>(feature.toCanonicalAggregation());
      fields.keySet().removeAll(List.of("window", "step"));
      long tileCount = window.stepMicros == 0 ? 1 : window.lengthMicros / window.stepMicros + 1;
      AccumulatorCost cost =
          switch (feature.requireAggregation().function()) {
            case TOP_K -> new AccumulatorCost(tileCount * COUNTED_TILE_BYTES, 1500);
            case DISTINCT_COUNT, APPROX_DISTINCT, APPROX_PERCENTILE ->
                new AccumulatorCost(tileCount * COUNTED_TILE_BYTES, 500);
            case FIRST, LAST, LAST_N, LAST_DISTINCT ->
                new AccumulatorCost(tileCount * TILE_BYTES, 250);
            default -> new AccumulatorCost(tileCount * TILE_BYTES, 50);
          };
      costsByAccumulator.merge(
          List.of(fields, feature.toCanonicalExpression(), window.stepMicros),
          cost,
          (first, second) -> first.summaryBytes() > second.summaryBytes() ? first : second);
    }
    return new AggregateCost(
        RowLayout.of(view.source()).getFixedSize(),
        costsByAccumulator.values().stream().mapToLong(AccumulatorCost::summaryBytes).sum(),
        costsByAccumulator.values().stream().mapToLong(AccumulatorCost::nanosPerEvent).sum() / 1e3);
  }
}
