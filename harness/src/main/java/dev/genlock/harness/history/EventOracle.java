package dev.genlock.harness.history;

import dev.genlock.core.definition.Durations;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.Timestamps;
import dev.genlock.harness.history.EventCall.EventRow;
import dev.genlock.harness.history.EventCall.Grouping;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The definitions of a scenario's event source, and its aggregates by brute force. It shares no
 * code with the store. The first features list the window's events, so a read shows the set from
 * which the others must follow.
 */
public final class EventOracle {
  /** Each generation has the next window. The last needs the longer retention. */
  public static final List<Duration> WINDOWS =
      List.of(
          Duration.ofSeconds(8),
          Duration.ofSeconds(4),
          Duration.ofSeconds(16),
          Duration.ofSeconds(30));

  public static final Duration SHORT_RETENTION = Duration.ofSeconds(20);
  public static final Duration MAX_IDLE = Duration.ofSeconds(4);

  /** The features that list the events, each those of one remainder of the id. */
  public static final int LIST_COUNT = 4;

  public static final int LIST_LIMIT = 100;
  static final long STEP_MICROS = 1_000_000;

  private static final double SCALE = 1e9;

  private static final List<String> FEATURES =
      List.of(
          "name: events, type: int64, function: count",
          "name: large, type: int64, function: count, filter: amount > 5.0",
          "name: total, type: float64, function: sum, expression: amount",
          "name: average, type: float64, function: mean, expression: amount",
          "name: least, type: float64, function: min, expression: amount",
          "name: greatest, type: float64, function: max, expression: amount",
          "name: oldest, type: int64, function: first, expression: tag",
          "name: kinds, type: int64, function: distinct_count, expression: tag % 37",
          "name: frequent, type: list<int64>, function: top_k, limit: 3, expression: tag % 7",
          "name: shares, type: int64, function: sum, expression: 1000 / (tag % 400)");

  private EventOracle() {}

  public static String formatSourceName(String prefix) {
    return prefix + "_events";
  }

  public static String formatEntityName(String prefix, Grouping grouping) {
    return prefix + "_" + grouping.name().toLowerCase(Locale.ROOT) + "_of_event";
  }

  public static String formatViewName(String prefix, Grouping grouping) {
    return prefix + "_events_by_" + grouping.name().toLowerCase(Locale.ROOT);
  }

  public static String getKeyField(Grouping grouping) {
    return grouping == Grouping.CUSTOMER ? "customer" : "zone";
  }

  /** Returns null for the generations that never become STALE. */
  static @Nullable Duration getMaxStaleness(int generation) {
    return generation == 1 ? Duration.ofSeconds(3) : null;
  }

  /** Returns the file that defines {@code generation} of both views. */
  public static String formatDefinitions(String prefix, int generation) {
    String retention =
        Durations.format(SHORT_RETENTION.multipliedBy(generation == WINDOWS.size() ? 2 : 1));
    StringBuilder text =
        new StringBuilder(
            """
            entities: [{name: %1$s, key: customer, type: int64}, {name: %2$s, key: zone, type: int64}]
            sources:
              - name: %3$s
                timestamp_field: event_time
                event_id: id
                groupings: [{entities: [%1$s], retention: %4$s}, {entities: [%2$s], retention: %4$s}]
                max_lag: never
                max_idle: %5$s
                columns: [{name: id, type: int64}, {name: tag, type: int64}, {name: amount, type: float64}]
            views:
            """
                .formatted(
                    formatEntityName(prefix, Grouping.CUSTOMER),
                    formatEntityName(prefix, Grouping.ZONE),
                    formatSourceName(prefix),
                    retention,
                    Durations.format(MAX_IDLE)));
    for (Grouping grouping : Grouping.values()) {
      List<String> features = new ArrayList<>();
      for (int index = 0; index < LIST_COUNT; index++) {
        features.add(
            "name: tags%1$d, type: list<int64>, function: last_n, limit: %2$d, expression: \"%3$s\", filter: id %% %4$d == %1$d"
                .formatted(
                    index,
                    LIST_LIMIT,
                    grouping == Grouping.ZONE ? "customer == null ? -tag : tag" : "tag",
                    LIST_COUNT));
      }
      features.addAll(FEATURES);
      String window = Durations.format(WINDOWS.get(generation - 1));
      text.append(
          "  - {name: %s, source: %s, group_by: [%s], max_staleness: %s, features: [%s]}\n"
              .formatted(
                  formatViewName(prefix, grouping),
                  formatSourceName(prefix),
                  formatEntityName(prefix, grouping),
                  Durations.format(getMaxStaleness(generation)),
                  features.stream()
                      .map(feature -> "{%s, window: %s, step: 1s}".formatted(feature, window))
                      .collect(Collectors.joining(", "))));
    }
    return text.toString();
  }

  public static Map<String, @Nullable Object> createFields(EventRow row) {
    Map<String, @Nullable Object> fields = new HashMap<>();
    fields.put("customer", row.customer());
    fields.put("zone", row.zone());
    fields.put("id", row.id());
    fields.put("event_time", Timestamps.toInstant(row.eventMicros()));
    fields.put("_created_time", Timestamps.toInstant(row.createdMicros()));
    if (row.deleted()) {
      fields.put("_delete", true);
    } else {
      fields.put("tag", row.tag());
      fields.put("amount", getAmount(row));
    }
    return fields;
  }

  private static @Nullable Double getAmount(EventRow row) {
    return row.tag() % 11 == 0 ? null : Double.valueOf(row.tag() % 997 / 100.0 - 1);
  }

  /** Returns {@link EventCall.AggregateRow#values} for the events with these signed tags. */
  static List<String> computeValues(Map<Long, EventRow> rowsBySignedTag) {
    List<Map.Entry<Long, EventRow>> newestFirst = new ArrayList<>(rowsBySignedTag.entrySet());
    newestFirst.sort(
        Map.Entry.comparingByValue(
            Comparator.comparingLong(EventRow::eventMicros)
                .thenComparingLong(EventRow::id)
                .reversed()));
    List<Object> values = new ArrayList<>();
    for (int index = 0; index < LIST_COUNT; index++) {
      int remainder = index;
      values.add(
          newestFirst.stream()
              .filter(entry -> entry.getValue().id() % LIST_COUNT == remainder)
              .map(Map.Entry::getKey)
              .toList());
    }
    List<Long> tags = newestFirst.stream().map(entry -> entry.getValue().tag()).toList();
    List<Double> amounts =
        newestFirst.stream()
            .map(entry -> getAmount(entry.getValue()))
            .filter(Objects::nonNull)
            .toList();
    double total =
        amounts.stream().mapToLong(amount -> (long) Math.rint(amount * SCALE)).sum() / SCALE;
    values.add(tags.size());
    values.add(amounts.stream().filter(amount -> amount > 5).count());
    values.add(total);
    values.add(amounts.isEmpty() ? FeatureStatus.NULL : total / amounts.size());
    values.add(getValueOrStatus(amounts.stream().min(Double::compare)));
    values.add(getValueOrStatus(amounts.stream().max(Double::compare)));
    values.add(getValueOrStatus(tags.reversed().stream().findFirst()));
    values.add(tags.stream().map(tag -> tag % 37).distinct().count());
    Map<Long, Integer> counts = new TreeMap<>();
    tags.forEach(tag -> counts.merge(tag % 7, 1, Integer::sum));
    values.add(
        counts.keySet().stream()
            .sorted(Comparator.comparing(counts::get).reversed())
            .limit(3)
            .toList());
    values.add(
        tags.stream().anyMatch(tag -> tag % 400 == 0)
            ? FeatureStatus.TRANSFORM_ERROR
            : tags.stream().mapToLong(tag -> 1000 / (tag % 400)).sum());
    return values.stream().map(Object::toString).toList();
  }

  private static Object getValueOrStatus(Optional<?> value) {
    return value.isPresent() ? value.get() : FeatureStatus.NULL;
  }
}
