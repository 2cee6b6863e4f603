package dev.genlock.harness.workload;

import dev.genlock.aggregate.ViewAggregator;
import dev.genlock.core.definition.DefinitionDocument;
import dev.genlock.core.definition.DefinitionLookup;
import dev.genlock.core.definition.DefinitionParser;
import dev.genlock.core.definition.FeatureView;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowWriter;
import dev.genlock.transform.ViewChecker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The event source of a workload, with one aggregate view for each grouping and a request view.
 * Every manifest ends with their features. Immutable.
 *
 * <p>An event is late or not, which determines its amount, so a window's count and its count of
 * late events determine all its other features. The initial events of a key are a function of the
 * seed. They are 2 to 12 hours or 2 to 6 days old, so no window loses one within 12 hours of the
 * set-up.
 */
public final class EventWorkload {
  public static final String SOURCE_NAME = "orders";
  public static final String REQUEST_FIELD = "basket";
  public static final int LATE_PERCENT = 10;
  static final double PUNCTUAL_AMOUNT = 12.5;
  static final double LATE_AMOUNT = 40.25;
  static final int AGGREGATE_COUNT = 10;
  static final int REQUEST_FEATURE_COUNT = 2;

  // The offsets of a key's counts in initialCounts.
  static final int RECENT_COUNT = 0;
  static final int OLD_COUNT = 2;
  static final int LATE_OFFSET = 1;
  private static final int COUNTS_PER_KEY = 4;

  private static final long HOUR_MICROS = TimeUnit.HOURS.toMicros(1);
  private static final String SOURCE_TEXT =
      """
      sources:
        - name: orders
          timestamp_field: event_time
          event_id: order_id
          groupings: [%s]
          max_lag: 1h
          max_idle: 12h
          columns:
            - {name: order_id, type: int64}
            - {name: amount, type: float64}
            - {name: late, type: bool}
      request_views:
        - name: order_context
          request: [{name: basket, type: float64}]
          inputs: {orders: %s_orders}
          features:
            - {name: doubled, type: float64, expression: request.basket * 2.0}
            - name: weighted
              type: float64
              expression: request.basket * double(orders.count_7d - orders.count_1d)
      views:
      """;
  private static final String VIEW_TEXT =
      """
        - name: %1$s_orders
          source: orders
          group_by: [%1$s]
          max_staleness: 1d
          features:
            - {name: count_1h, type: int64, function: count, window: 1h}
            - {name: late_1h, type: int64, function: count, filter: late, window: 1h}
            - {name: sum_1h, type: float64, function: sum, expression: amount, window: 1h}
            - {name: count_1d, type: int64, function: count, window: 1d}
            - {name: late_1d, type: int64, function: count, filter: late, window: 1d}
            - {name: mean_1d, type: float64, function: mean, expression: amount, window: 1d}
            - {name: max_1d, type: float64, function: max, expression: amount, window: 1d}
            - {name: count_7d, type: int64, function: count, window: 7d}
            - {name: late_7d, type: int64, function: count, filter: late, window: 7d}
            - {name: sum_7d, type: float64, function: sum, expression: amount, window: 7d}
      """;

  private final long seed;
  private final int eventsPerKey;
  private final List<WorkloadEntity> entities;
  private final List<FeatureView> views = new ArrayList<>();

  /** By grouping and key: its recent and old initial events, and the late ones among each. */
  private final int[][] initialCounts;

  EventWorkload(WorkloadSpec spec, List<WorkloadEntity> entities) {
    this.entities = entities;
    seed = spec.seed();
    eventsPerKey = spec.events().initialEventsPerKey();
    DefinitionDocument document = DefinitionParser.parse(SOURCE_NAME, formatDefinitions());
    List<ViewDefinition> aggregates =
        document.resolve(DefinitionLookup.EMPTY).views().stream()
            .map(ViewAggregator::check)
            .toList();
    views.addAll(aggregates);
    views.addAll(
        document.resolveRequestViews(aggregates, DefinitionLookup.EMPTY, ViewChecker::check));
    initialCounts =
        entities.stream()
            .map(entity -> new int[COUNTS_PER_KEY * entity.spec().keyCount()])
            .toArray(int[][]::new);
    for (long index = 0; index < countInitialEvents(); index++) {
      int offset = isOld(index) ? OLD_COUNT : RECENT_COUNT;
      for (int grouping = 0; grouping < entities.size(); grouping++) {
        int start = COUNTS_PER_KEY * (int) getInitialKey(index, grouping) + offset;
        initialCounts[grouping][start]++;
        initialCounts[grouping][start + LATE_OFFSET] += isLate(index) ? 1 : 0;
      }
    }
  }

  /** Returns the entity of each grouping. */
  public List<WorkloadEntity> getEntities() {
    return entities;
  }

  /** Returns generation 1 of the aggregate views, and then that of the request view. */
  public List<FeatureView> getViews() {
    return views;
  }

  public String formatDefinitions() {
    StringBuilder text = new StringBuilder("entities:\n");
    entities.forEach(
        entity ->
            text.append("  - {name: %1$s, key: %1$s_id, type: int64}\n".formatted(entity.name())));
    text.append(
        SOURCE_TEXT.formatted(
            entities.stream()
                .map(entity -> "{entities: [" + entity.name() + "], retention: 8d}")
                .collect(Collectors.joining(", ")),
            entities.getFirst().name()));
    entities.forEach(entity -> text.append(VIEW_TEXT.formatted(entity.name())));
    return text.toString();
  }

  public long countInitialEvents() {
    return (long) eventsPerKey * entities.getFirst().spec().keyCount();
  }

  /** Appends the initial event at {@code index}, for a set-up at {@code nowMicros}. */
  public void appendInitialEvent(
      RowBlockWriter block, RowWriter row, int tableId, long index, long nowMicros) {
    long[] keys = new long[entities.size()];
    Arrays.setAll(keys, grouping -> getInitialKey(index, grouping));
    long hash = hashEvent(index, -1);
    long ageMicros =
        isOld(index)
            ? 48 * HOUR_MICROS + hash % (96 * HOUR_MICROS)
            : 2 * HOUR_MICROS + hash % (10 * HOUR_MICROS);
    appendEvent(block, row, tableId, new Event(keys, nowMicros - ageMicros, index, isLate(index)));
  }

  /** One event, with the key of each grouping. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Event(long[] keys, long timeMicros, long id, boolean isLate) {}

  /** Appends a row of the first grouping, for which {@code row} must have the layout. */
  public static void appendEvent(RowBlockWriter block, RowWriter row, int tableId, Event event) {
    row.begin(event.timeMicros, event.timeMicros);
    row.setLong(0, event.id);
    row.setDouble(1, event.isLate ? LATE_AMOUNT : PUNCTUAL_AMOUNT);
    row.setBoolean(2, event.isLate);
    for (int grouping = 1; grouping < event.keys.length; grouping++) {
      row.setLong(2 + grouping, event.keys[grouping]);
    }
    int length = row.finish();
    byte[] key = EventKey.encode(KeyCodec.encodeInt64(event.keys[0]), event.timeMicros, event.id);
    block.append(tableId, key, 0, key.length, row.getBuffer(), 0, length);
  }

  /**
   * Returns the value of {@link #REQUEST_FIELD} for a vector whose first grouping has {@code key}.
   */
  public static double getBasket(long key) {
    return (double) (key % 64) / 4;
  }

  /** Returns one of the counts of a key's initial events. */
  int getInitialCount(int grouping, long key, int offset) {
    int[] counts = initialCounts[grouping];
    return key < counts.length / COUNTS_PER_KEY ? counts[COUNTS_PER_KEY * (int) key + offset] : 0;
  }

  private long getInitialKey(long index, int grouping) {
    return grouping == 0
        ? index / eventsPerKey
        : hashEvent(index, grouping) % entities.get(grouping).spec().keyCount();
  }

  private boolean isOld(long index) {
    return hashEvent(index, -2) % 7 != 0;
  }

  private boolean isLate(long index) {
    return hashEvent(index, -3) % 100 < LATE_PERCENT;
  }

  private long hashEvent(long index, int field) {
    return Oracle.hashColumn(Oracle.hashColumn(seed + index * 31, -9), field) >>> 1;
  }
}
