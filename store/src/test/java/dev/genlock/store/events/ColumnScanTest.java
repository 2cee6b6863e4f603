package dev.genlock.store.events;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.aggregate.AggregateResult;
import dev.genlock.aggregate.Event;
import dev.genlock.aggregate.ResultWriter;
import dev.genlock.aggregate.Summary;
import dev.genlock.aggregate.ViewAggregator;
import dev.genlock.aggregate.ViewReader;
import dev.genlock.core.definition.DefinitionLookup;
import dev.genlock.core.definition.DefinitionParser;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import dev.genlock.core.row.SourceRowEncoder;
import dev.genlock.core.row.Timestamps;
import dev.genlock.store.table.TableMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Compares scans of stored chunks with summaries that are given each event's input directly. */
class ColumnScanTest {
  private static final long NOW_MICROS = 1_800_000_000_000_000L;
  private static final List<Object> EXTREME_DOUBLES =
      List.of(-0.0, 0.0, 9.2e9, -9.2e9, 9.3e9, Double.NaN, Double.NEGATIVE_INFINITY, 4.9e-324);
  private static final List<Object> EXTREME_LONGS = List.of(Long.MIN_VALUE, Long.MAX_VALUE, -1L);
  private static final String SOURCE_TEXT =
      """
      entities: [{name: zone, key: zone_id, type: int64}]
      sources:
        - {name: orders, timestamp_field: time, event_id: id, max_lag: 1m, max_idle: 1m,
           groupings: [{entities: [zone], retention: 1h}],
           columns: [{name: i32, type: int32}, {name: flag, type: bool}, {name: f32, type: float32},
             {name: text, type: string}, {name: f64, type: float64}, {name: i64, type: int64},
             {name: id, type: int64}]}
      views:
        - name: totals
          source: orders
          group_by: [zone]
          max_staleness: never
          features:
      """;

  /** Computes {@code 7 % i32}, which fails for 0. */
  private static final String REMAINDER = "7 % i32";

  private record Feature(String function, String type, String expression, boolean isFiltered) {}

  private static final List<Feature> FEATURES =
      List.of(
          new Feature("count", "int64", "text", true),
          new Feature("count", "int64", "f64", false),
          new Feature("sum", "int64", "i64", false),
          new Feature("sum", "int64", "i32", true),
          new Feature("sum", "float64", "f64", false),
          new Feature("mean", "float64", "f32", false),
          new Feature("mean", "float64", "i64", true),
          new Feature("variance", "float64", "i64", false),
          new Feature("variance", "float64", "f64", true),
          new Feature("min", "float64", "f64", false),
          new Feature("max", "float32", "f32", true),
          new Feature("min", "int32", "i32", false),
          new Feature("max", "int64", "i64", false),
          new Feature("sum", "int64", REMAINDER, false));

  private static final List<String> WINDOWS = List.of("10s", "60s");

  private final SplittableRandom random = new SplittableRandom(1);
  private final ViewDefinition definition = createView();
  private final ViewAggregator view = ViewAggregator.compile(definition);
  private final SourceRowEncoder encoder = new SourceRowEncoder(definition.source());

  @Test
  void scanOfAnySelectionEqualsSingleInsertions() {
    try (TableMemory memory = new TableMemory()) {
      EventTable table = new EventTable(memory.createTable(1), memory, 2, new LargeKeyIndex());
      KeyCursor cursor = new KeyCursor();
      for (long key = 0; key < 400; key++) {
        List<Map<String, Object>> events = putEvents(table, key);
        byte[] entityKey = KeyCodec.encodeInt64(key);
        for (int featureCount : new int[] {1, 2, 3, 40}) {
          BitSet features = new BitSet();
          random.ints(featureCount, 0, definition.features().size()).forEach(features::set);
          ViewReader reader = new ViewReader(view, features);
          reader.setTimes(NOW_MICROS, 0, Long.MIN_VALUE);
          table.loadRecord(entityKey, 0, entityKey.length, cursor.reader);
          cursor.selectRecord(
              cursor.reader.isHead() ? table.getLargeKey(cursor.reader, entityKey) : null);
          cursor.seekToEnd();

          assertThat(reader.scanEvents(cursor, 1000)).isEqualTo(ViewReader.Outcome.COMPLETE);
          assertThat(Arrays.copyOf(reader.getRow(), reader.getRowLength()))
              .as("key %d, features %s", key, features)
              .isEqualTo(computeExpectedRow(features, events));
        }
      }
    }
  }

  private static ViewDefinition createView() {
    StringBuilder text = new StringBuilder(SOURCE_TEXT);
    int index = 0;
    for (Feature feature : FEATURES) {
      for (String window : WINDOWS) {
        text.append(
            "      - {name: f%d, function: %s, type: %s, expression: '%s', window: %s%s}\n"
                .formatted(
                    index++,
                    feature.function,
                    feature.type,
                    feature.expression,
                    window,
                    feature.isFiltered ? ", filter: flag" : ""));
      }
    }
    return DefinitionParser.parse("features.yaml", text.toString())
        .resolve(DefinitionLookup.EMPTY)
        .views()
        .getFirst();
  }

  /** Writes events and retractions of different lengths, and returns the events. */
  private List<Map<String, Object>> putEvents(EventTable table, long key) {
    List<Map<String, Object>> events = new ArrayList<>();
    int valuesPerExtreme = 1 << random.nextInt(12);
    for (long id = random.nextInt(1 << random.nextInt(9)); id > 0; id--) {
      boolean isExtreme = random.nextInt(valuesPerExtreme) == 0;
      boolean isRetraction = random.nextInt(8) == 0;
      long timeMicros = NOW_MICROS - random.nextLong(80_000_000);
      Map<String, Object> values = new HashMap<>();
      values.put("i32", isExtreme ? 0 : random.nextInt(1, 9) * (random.nextBoolean() ? 1 : -1));
      values.put("flag", random.nextBoolean());
      values.put("f32", isExtreme ? -0.0f : random.nextFloat(-9, 9));
      values.put("text", "t".repeat(random.nextInt(1 << random.nextInt(13))));
      values.put("f64", isExtreme ? selectValue(EXTREME_DOUBLES) : random.nextDouble(-9e9, 9e9));
      values.put("i64", isExtreme ? selectValue(EXTREME_LONGS) : random.nextLong() >> 7);
      values.replaceAll((_, value) -> random.nextInt(8) == 0 ? null : value);
      values.putAll(Map.of("zone_id", key, "id", id, "_delete", isRetraction));
      values.put("time", Timestamps.toInstant(timeMicros));
      byte[] eventKey = encoder.encodeKey(values);
      int length = encoder.encodeRow(values, timeMicros);
      table.put(0, eventKey, 0, eventKey.length, encoder.getOutput(), 0, length);
      if (!isRetraction) {
        values.put("time", timeMicros);
        events.add(values);
      }
    }
    return events;
  }

  private Object selectValue(List<Object> values) {
    return values.get(random.nextInt(values.size()));
  }

  private byte[] computeExpectedRow(BitSet features, List<Map<String, Object>> events) {
    RowWriter row = new RowWriter(RowLayout.of(definition).selectColumns(features));
    row.begin(0, 0);
    ResultWriter writer = new ResultWriter(row);
    AggregateResult result = new AggregateResult();
    int column = 0;
    for (int index : features.stream().toArray()) {
      Summary summary = view.getAggregate(index).accumulator().createSummary();
      for (Map<String, Object> values : events) {
        Event event = createInput(FEATURES.get(index / WINDOWS.size()), values::get);
        summary.insert(event.setIdentity((Long) values.get("time"), (Long) values.get("id")));
      }
      summary.read(view.getAggregate(index), NOW_MICROS, result);
      writer.writeResult(column++, view.getAggregate(index), result);
    }
    return row.toByteArray();
  }

  private static Event createInput(Feature feature, Function<String, Object> getValue) {
    boolean isRemainder = feature.expression.equals(REMAINDER);
    Object value = getValue.apply(isRemainder ? "i32" : feature.expression);
    Event event = new Event();
    if (value == null || (feature.isFiltered && !Boolean.TRUE.equals(getValue.apply("flag")))) {
      return event.setSkipped();
    }
    return switch (value) {
      case Integer divisor when isRemainder ->
          divisor == 0 ? event.setFailed() : event.setLong(7 % divisor);
      case Float number -> event.setDouble(number);
      case Double number -> event.setDouble(number);
      case Number number -> event.setLong(number.longValue());
      default -> event.setLong(0);
    };
  }
}
