package dev.genlock.aggregate;

import static dev.genlock.core.definition.AggregateFunction.APPROX_DISTINCT;
import static dev.genlock.core.definition.AggregateFunction.APPROX_PERCENTILE;
import static dev.genlock.core.definition.AggregateFunction.COUNT;
import static dev.genlock.core.definition.AggregateFunction.DECAYED_SUM;
import static dev.genlock.core.definition.AggregateFunction.LAST_DISTINCT;
import static dev.genlock.core.definition.AggregateFunction.MAX;
import static dev.genlock.core.definition.AggregateFunction.MEAN;
import static dev.genlock.core.definition.AggregateFunction.MIN;
import static dev.genlock.core.definition.AggregateFunction.SUM;
import static dev.genlock.core.definition.AggregateFunction.TOP_K;
import static dev.genlock.core.definition.AggregateFunction.VARIANCE;
import static dev.genlock.core.definition.ValueType.FLOAT64;
import static dev.genlock.core.definition.ValueType.INT64;
import static dev.genlock.core.definition.ValueType.STRING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.datadoghq.sketch.ddsketch.DDSketch;
import com.datadoghq.sketch.ddsketch.DDSketches;
import dev.genlock.core.definition.AggregateFunction;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.row.Timestamps;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Results that are known without the oracle. */
class FunctionExampleTest {
  private static final long MINUTE = 60_000_000;

  @Test
  void ordersAreReplayedDelayedRetractedAndExpired() {
    assertThat(readOrders(COUNT))
        .containsExactly(
            Outcome.of(2L), Outcome.of(3L), Outcome.of(2L), Outcome.of(1L), Outcome.of(0L));
    assertThat(readOrders(SUM))
        .containsExactly(
            Outcome.of(0.3), Outcome.of(30.3), Outcome.of(0.3), Outcome.of(0.2), Outcome.of(0.0));
    assertThat(readOrders(MAX))
        .containsExactly(
            Outcome.of(0.2), Outcome.of(30.0), Outcome.of(0.2), Outcome.of(0.2), Outcome.NULL);
  }

  private static List<Outcome> readOrders(AggregateFunction function) {
    Window window = Window.of(Duration.ofHours(1));
    Aggregate aggregate =
        new Aggregate(
            new Accumulator(function, FLOAT64, window, Accumulator.Parameters.NONE), window);
    TestKey key = new TestKey(aggregate.accumulator());
    key.put(new TestEvent(parseTime("10:00:20"), 1L, 0.1));
    key.put(new TestEvent(parseTime("10:30:00"), 2L, 0.2));
    key.put(new TestEvent(parseTime("10:30:00"), 2L, 0.2));
    Outcome afterReplay = key.readBothWays(aggregate, parseTime("10:35:00"));
    TestEvent lateOrder = new TestEvent(parseTime("10:10:00"), 3L, 30.0);
    key.put(lateOrder);
    Outcome afterLateOrder = key.readBothWays(aggregate, parseTime("10:45:00"));
    key.remove(lateOrder);
    return List.of(
        afterReplay,
        afterLateOrder,
        key.readBothWays(aggregate, parseTime("11:00:59")),
        key.readBothWays(aggregate, parseTime("11:01:00")),
        key.readBothWays(aggregate, parseTime("11:31:00")));
  }

  @ParameterizedTest
  @EnumSource
  void emptyWindowGivesZeroAnEmptyListOrNull(AggregateFunction function) {
    Outcome expected =
        switch (function) {
          case COUNT, DISTINCT_COUNT, APPROX_DISTINCT -> Outcome.of(0L);
          case SUM, DECAYED_SUM -> Outcome.of(0.0);
          case LAST_N, LAST_DISTINCT, TOP_K -> Outcome.of();
          default -> Outcome.NULL;
        };
    assertThat(compute(function, FLOAT64)).isEqualTo(expected);
    assertThat(compute(function, FLOAT64, null, null)).isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource
  void nanFailsOnlyWhileItIsInTheWindow(AggregateFunction function) {
    Aggregate aggregate = TestFeature.of(function, FLOAT64).createAggregate();
    TestKey key = createKey(aggregate, Double.NaN);
    key.put(new TestEvent(MINUTE, 1L, 1.0));
    assertThat(key.readBothWays(aggregate, 61 * MINUTE - 1)).isEqualTo(Outcome.ERROR);
    assertThat(key.readBothWays(aggregate, 61 * MINUTE).values()).hasSize(1);
  }

  @Test
  void integerSumFailsOnlyWhileItsTotalOverflows() {
    long max = Long.MAX_VALUE;
    assertThat(compute(SUM, INT64, max, 1L)).isEqualTo(Outcome.ERROR);
    assertThat(compute(SUM, INT64, max, max, -max)).isEqualTo(Outcome.of(max));
    assertThat(compute(MEAN, INT64, max, max)).isEqualTo(Outcome.of(0x1p63));
  }

  @Test
  void nineDecimalsLimitEachInputButNotTheSum() {
    assertThat(compute(SUM, FLOAT64, 9.2e9, 9.2e9)).isEqualTo(Outcome.of(18.4e9));
    assertThat(compute(SUM, FLOAT64, 9.3e9)).isEqualTo(Outcome.ERROR);
  }

  @Test
  void varianceDoesNotCancel() {
    long max = Long.MAX_VALUE;
    assertThat(compute(VARIANCE, INT64, max, max - 2)).isEqualTo(Outcome.of(1.0));
    assertThat(compute(VARIANCE, FLOAT64, 9e9 + 1, 9e9 + 5)).isEqualTo(Outcome.of(4.0));
  }

  @Test
  void negativeZeroPrecedesZero() {
    assertThat(compute(MIN, FLOAT64, 0.0, -0.0)).isEqualTo(Outcome.of(-0.0));
    assertThat(compute(MAX, FLOAT64, 0.0, -0.0)).isEqualTo(Outcome.of(0.0));
  }

  @Test
  void listsAreOrderedByRecencyOrFrequency() {
    Object[] inputs = {"d", "b", "c", "a", "c", "d", "d"};
    assertThat(compute(LAST_DISTINCT, STRING, inputs)).isEqualTo(Outcome.of("d", "c", "a"));
    assertThat(compute(TOP_K, STRING, "c", "b", "d", "d", "a"))
        .isEqualTo(Outcome.of("d", "a", "b"));
  }

  @Test
  void decayedInputHalvesInEachHalfLife() {
    Aggregate aggregate = TestFeature.of(DECAYED_SUM, FLOAT64).createAggregate();
    TestKey key = createKey(aggregate, 8.0);
    assertThat(key.readBothWays(aggregate, 30 * MINUTE)).isEqualTo(Outcome.of(1.0));
    key.put(new TestEvent(7 * MINUTE, 1L, 9.2e9));
    assertThat((Double) key.readBothWays(aggregate, 23 * MINUTE).values().getFirst())
        .isCloseTo(8 * Math.pow(0.5, 2.3) + 9.2e9 * Math.pow(0.5, 1.6), withinPercentage(1e-12));
  }

  @ParameterizedTest
  @EnumSource(names = {"TOP_K", "DISTINCT_COUNT"})
  void tileFailsWhileItHasTooManyValues(AggregateFunction function) {
    TestFeature feature = TestFeature.of(function, INT64);
    Aggregate aggregate = feature.createAggregate();
    TestKey key = createKey(aggregate, LongStream.range(0, 4096).boxed().toArray());
    key.put(new TestEvent(MINUTE, 1L, -1L));
    key.put(new TestEvent(MINUTE, 2L, 7L));
    Outcome expected = function == TOP_K ? Outcome.of(7L, -1L, 0L) : Outcome.of(4097L);
    assertThat(key.readBothWays(aggregate, MINUTE)).isEqualTo(expected);

    TestEvent excess = new TestEvent(MINUTE - 1, 1L, -1L);
    key.put(excess);
    assertThat(key.readBothWays(aggregate, MINUTE))
        .isEqualTo(Outcome.ERROR)
        .isEqualTo(Oracle.compute(feature, key.events, MINUTE));
    key.remove(excess);
    assertThat(key.readBothWays(aggregate, MINUTE)).isEqualTo(expected);

    key.put(excess);
    for (long cutoffMicros : new long[] {100, 200}) {
      key.rollUpBefore(cutoffMicros);
      key.rebuildSummary();
      assertThat(key.readBothWays(aggregate, MINUTE)).isEqualTo(Outcome.ERROR);
    }
    assertThat(key.readBothWays(aggregate, 61 * MINUTE))
        .isEqualTo(function == TOP_K ? Outcome.of(-1L, 7L) : Outcome.of(2L));
  }

  @ParameterizedTest
  @ValueSource(ints = {3000, 100_000})
  void distinctEstimateEqualsThatOfHash4jAfterRetractions(int valueCount) {
    TestFeature feature = TestFeature.of(APPROX_DISTINCT, INT64);
    Aggregate aggregate = feature.createAggregate();
    TestKey key = new TestKey(aggregate.accumulator());
    Random random = new Random(1);
    for (long value = 0; value < valueCount; value++) {
      key.put(new TestEvent(random.nextLong(60 * MINUTE), value, value));
    }
    key.listAllEvents().stream().filter(event -> random.nextBoolean()).forEach(key::remove);
    for (long readMicros : new long[] {60 * MINUTE, 90 * MINUTE, 118 * MINUTE}) {
      assertThat(key.readBothWays(aggregate, readMicros))
          .isEqualTo(Oracle.compute(feature, key.events, readMicros));
    }
    assertThat((Long) key.readBothWays(aggregate, 60 * MINUTE).values().getFirst())
        .isCloseTo(key.events.size(), withinPercentage(5));
  }

  @Test
  void percentileIsCloseToThatOfDdSketch() {
    List<Double> inputs = new Random(1).doubles(20_000, -3, 9).map(Math::exp).boxed().toList();
    DDSketch sketch = DDSketches.unboundedDense(0.001);
    inputs.forEach(sketch::accept);
    assertThat((Double) compute(APPROX_PERCENTILE, FLOAT64, inputs.toArray()).values().getFirst())
        .isCloseTo(sketch.getValueAtQuantile(0.9), withinPercentage(0.5));
  }

  private static Outcome compute(AggregateFunction function, ValueType type, Object... inputs) {
    Aggregate aggregate = TestFeature.of(function, type).createAggregate();
    return createKey(aggregate, inputs).readBothWays(aggregate, MINUTE);
  }

  private static TestKey createKey(Aggregate aggregate, Object... inputs) {
    TestKey key = new TestKey(aggregate.accumulator());
    for (int i = 0; i < inputs.length; i++) {
      key.put(new TestEvent(i, 0L, inputs[i]));
    }
    return key;
  }

  private static long parseTime(String time) {
    return Timestamps.parseMicros("2026-03-02 " + time);
  }
}
