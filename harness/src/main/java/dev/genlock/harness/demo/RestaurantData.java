package dev.genlock.harness.demo;

import dev.genlock.core.row.Timestamps;
import java.util.Map;

/** The demo's definitions and rows. A row's value is a function of its key and event time. */
final class RestaurantData {
  static final String SOURCE = "restaurant_stats";
  static final String VIEW = "restaurant_prep";
  static final String KEY_FIELD = "restaurant_id";
  static final int RESTAURANT_COUNT = 200_000;

  /** The restaurant whose values are printed. Its preparation time never changes. */
  static final long EXAMPLE_ID = 7;

  private RestaurantData() {}

  /** The unit of {@code prep_time} in each generation of the view. */
  enum Unit {
    SECONDS(1, "s", "prep_seconds", 1),
    MINUTES(2, "min", "prep_seconds / 60.0", 60);

    final int generation;
    final String symbol;
    private final String expression;
    private final double secondsPerUnit;

    Unit(int generation, String symbol, String expression, double secondsPerUnit) {
      this.generation = generation;
      this.symbol = symbol;
      this.expression = expression;
      this.secondsPerUnit = secondsPerUnit;
    }

    String getGenerationName() {
      return VIEW + "@" + generation;
    }

    String formatFeature() {
      return "{name: prep_time, type: float64, unit: %s, expression: \"%s\"}"
          .formatted(symbol, expression);
    }

    String formatDefinitions() {
      return """
      entities:
        - {name: restaurant, key: restaurant_id, type: int64}
      sources:
        - name: restaurant_stats
          entities: [restaurant]
          timestamp_field: event_time
          max_lag: 10m
          columns:
            - {name: prep_seconds, type: float64, unit: s}
      views:
        - name: restaurant_prep
          source: restaurant_stats
          max_staleness: 2h
          features:
            - %s
      """
          .formatted(formatFeature());
    }

    double getExpectedValue(long restaurantId, long eventTimeMicros) {
      return getPrepSeconds(restaurantId, eventTimeMicros) / secondsPerUnit;
    }
  }

  static Map<String, Object> createRow(long restaurantId, long eventTimeMicros) {
    return Map.of(
        KEY_FIELD,
        restaurantId,
        "event_time",
        Timestamps.toInstant(eventTimeMicros),
        "prep_seconds",
        getPrepSeconds(restaurantId, eventTimeMicros));
  }

  private static double getPrepSeconds(long restaurantId, long eventTimeMicros) {
    return restaurantId == EXAMPLE_ID
        ? 540
        : 120 + Math.floorMod(restaurantId * 7919 + eventTimeMicros, 1500);
  }
}
