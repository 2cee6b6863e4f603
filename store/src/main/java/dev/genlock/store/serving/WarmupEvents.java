package dev.genlock.store.serving;

import dev.genlock.core.definition.AggregateFunction;
import dev.genlock.core.definition.Aggregation;
import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.EventDefinition;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.Grouping;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowWriter;
import dev.genlock.store.events.EventTable;
import dev.genlock.store.events.SummaryMaintainer;
import dev.genlock.transform.ViewTransform;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The aggregate view of a {@link JitWarmup}, the events of its source, and their summaries. */
final class WarmupEvents {
  /** The cluster time at the start of the warm-up. */
  static final long START_MICROS = 1L << 50;

  private static final Duration HOUR = Duration.ofHours(1);
  private static final Duration DAY = Duration.ofDays(1);

  static final List<FeatureDefinition> FEATURES =
      List.of(
          createFeature("count", ValueType.INT64, AggregateFunction.COUNT, null, null, DAY),
          createFeature("flagged", ValueType.INT32, AggregateFunction.COUNT, null, "flag", HOUR),
          createFeature("sum", ValueType.FLOAT64, AggregateFunction.SUM, "f64", null, HOUR),
          createFeature("total", ValueType.INT64, AggregateFunction.SUM, "id", "flag", DAY),
          createFeature("mean", ValueType.FLOAT32, AggregateFunction.MEAN, "f64", null, DAY),
          createFeature("var", ValueType.FLOAT64, AggregateFunction.VARIANCE, "f64", null, DAY),
          createFeature("max", ValueType.FLOAT64, AggregateFunction.MAX, "f64", null, DAY),
          createFeature("min", ValueType.INT64, AggregateFunction.MIN, "id", null, HOUR));

  /** So low that summaries are evicted and built again throughout. */
  private static final long SUMMARY_LIMIT_BYTES = 128 << 10;

  final ViewTransform transform;
  private final RandomGenerator random;
  private final RowWriter row;
  private final SummaryMaintainer summaries =
      new SummaryMaintainer(Runnable::run, SUMMARY_LIMIT_BYTES);
  private long eventCount;

  WarmupEvents(RandomGenerator random) {
    this.random = random;
    List<EntityDefinition> entities = List.of(new EntityDefinition("key", "key", ValueType.INT64));
    List<ColumnDefinition> columns =
        List.of(
            ColumnDefinition.of("id", ValueType.INT64),
            ColumnDefinition.of("f64", ValueType.FLOAT64),
            ColumnDefinition.of("flag", ValueType.BOOL));
    EventDefinition events =
        new EventDefinition("id", List.of(new Grouping(entities, null)), 0, DAY);
    SourceDefinition source =
        new SourceDefinition(
            "events",
            entities,
            "time",
            null,
            columns,
            InitialLoad.NONE,
            DAY,
            null,
            null,
            null,
            null,
            null,
            events);
    transform =
        ViewTransform.compile(new ViewDefinition("events", source, FEATURES, null, null, null));
    row = new RowWriter(transform.getSourceLayout());
  }

  /** Appends an event of {@code entityKey}, which is the newest of all unless {@code isLate}. */
  void appendEvent(RowBlockWriter block, int tableId, byte[] entityKey, boolean isLate) {
    long id = ++eventCount;
    long timeMicros = START_MICROS + (isLate ? -random.nextLong(2 * DAY.toNanos() / 1000) : id);
    row.begin(timeMicros, timeMicros);
    row.setLong(0, id);
    row.setValue(1, random.nextInt(16) == 0 ? null : random.nextDouble());
    row.setBoolean(2, random.nextBoolean());
    int length = row.finish();
    byte[] key = EventKey.encode(entityKey, timeMicros, id);
    block.append(tableId, key, 0, key.length, row.getBuffer(), 0, length);
  }

  /** Builds the summaries that reads of {@code tables} have asked for, and evicts others. */
  void updateSummaries(List<EventTable> tables) {
    summaries.update(
        consumer -> tables.forEach(table -> consumer.accept(table, List.of(transform))),
        START_MICROS);
  }

  private static FeatureDefinition createFeature(
      String name,
      ValueType type,
      AggregateFunction function,
      @Nullable String expression,
      @Nullable String filter,
      Duration window) {
    Aggregation aggregation =
        new Aggregation(function, filter, window, null, null, null, null, null);
    return new FeatureDefinition(name, type, null, expression, null, null, null, aggregation);
  }
}
