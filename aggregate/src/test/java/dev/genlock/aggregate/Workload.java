package dev.genlock.aggregate;

import dev.genlock.core.definition.AggregateFunction;
import dev.genlock.core.definition.ValueType;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** A seeded feature, and events that favor ties, step boundaries and the limits of arithmetic. */
final class Workload {
  static final long STEP_MICROS = 1_000_000;

  private static final List<Object> EXTREME_LONGS =
      List.of(Long.MIN_VALUE, Long.MAX_VALUE, -Long.MAX_VALUE, 1L << 62, -1L, (1L << 53) + 1);
  private static final List<Object> EXTREME_DOUBLES =
      List.of(-0.0, 0.0, 0.5e-9, 2.5e-9, Double.MIN_VALUE, -1e-310, 9.2e9, -9.2e9, 257.0, -259.0);
  private static final List<Object> INVALID_DOUBLES =
      List.of(Double.NaN, Double.NEGATIVE_INFINITY, Double.MAX_VALUE, 9.3e9, 0x1p63, -0x1p63);

  final Random random;
  final TestFeature feature;
  long nowMicros;

  private final int stepCount;
  private final int valueCount;
  private final double extremeFraction;
  private final double invalidFraction;
  private final double futureFraction;
  private final boolean hasTextIds;

  Workload(AggregateFunction function, long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L + function.ordinal());
    stepCount = pickFrom(List.of(1, 3, 8, 40));
    valueCount = pickFrom(List.of(2, 12, 40, 100_000));
    extremeFraction = pickFrom(List.of(0.0, 0.05, 0.9));
    invalidFraction = pickFrom(List.of(0.0, 0.0, 0.02));
    futureFraction = pickFrom(List.of(0.0, 0.0, 0.03));
    hasTextIds = random.nextBoolean();
    nowMicros = pickFrom(List.of(-5 * STEP_MICROS, 1_800_000_000L * STEP_MICROS));
    ValueType type =
        pickFrom(
            Stream.of(ValueType.INT64, ValueType.FLOAT64, ValueType.STRING)
                .filter(function::acceptsType)
                .toList());
    boolean isDecayed = function == AggregateFunction.DECAYED_SUM;
    boolean isScaled = isDecayed || (function.isAdditive() && type == ValueType.FLOAT64);
    long lengthMillis = stepCount * 1000L + pickFrom(List.of(0, 300));
    long halfLifeMillis = pickFrom(List.of(Math.ceilDiv(lengthMillis, 64), 700L, 1000L, 60_000L));
    feature =
        new TestFeature(
            function,
            type,
            isDecayed || random.nextInt(8) > 0 ? Duration.ofMillis(lengthMillis) : null,
            Duration.ofSeconds(1),
            new Accumulator.Parameters(
                isScaled && random.nextBoolean() ? pickFrom(List.of(0, 2, 18)) : null,
                function.returnsList() ? pickFrom(List.of(1, 2, 5, 100)) : null,
                function == AggregateFunction.APPROX_PERCENTILE
                    ? new BigDecimal(pickFrom(List.of("0", "7", "50", "90", "99.9", "100")))
                    : null,
                isDecayed ? Duration.ofMillis(halfLifeMillis) : null));
  }

  /** Returns the feature, and one with the same accumulator and a window that is no longer. */
  List<TestFeature> listFeatures() {
    return feature.length() == null
        ? List.of(feature)
        : List.of(feature, feature.withLength(Duration.ofSeconds(1 + stepCount / 3)));
  }

  void advanceClock() {
    nowMicros += random.nextLong(STEP_MICROS * stepCount / 20);
    if (random.nextInt(300) == 0) {
      nowMicros += 2 * STEP_MICROS * stepCount;
    }
  }

  /** Returns a time up to {@code maxAgeMicros} ago, often on or just before a step boundary. */
  long createPastTime(long maxAgeMicros) {
    long timeMicros = nowMicros - random.nextLong(maxAgeMicros);
    long boundary = Math.floorDiv(timeMicros, STEP_MICROS) * STEP_MICROS;
    return pickFrom(List.of(timeMicros, timeMicros, boundary, boundary - 1));
  }

  TestEvent createEvent() {
    long timeMicros = createPastTime(STEP_MICROS * (random.nextBoolean() ? 1 : stepCount + 2));
    if (random.nextDouble() < futureFraction) {
      timeMicros += random.nextLong(pickFrom(List.of(1, 20)) * STEP_MICROS);
    }
    long id = random.nextLong(-10, 10);
    return new TestEvent(timeMicros, hasTextIds ? formatText(id) : (Object) id, createInput());
  }

  TestEvent createCorrection(TestEvent event) {
    return new TestEvent(event.timeMicros(), event.id(), createInput());
  }

  <T> T pickFrom(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  private Object createInput() {
    if (random.nextInt(10) == 0) {
      return null;
    }
    if (random.nextDouble() < invalidFraction) {
      return feature.type() == ValueType.FLOAT64 && random.nextInt(4) > 0
          ? pickFrom(INVALID_DOUBLES)
          : TestEvent.Marker.FAILED;
    }
    long number = random.nextLong(1 + random.nextLong(valueCount)) - valueCount / 4;
    boolean isExtreme = random.nextDouble() < extremeFraction;
    return switch (feature.type()) {
      case INT64 -> isExtreme ? pickFrom(EXTREME_LONGS) : (Object) number;
      case FLOAT64 -> isExtreme ? pickFrom(EXTREME_DOUBLES) : (Object) ((double) number * 0.1);
      default -> formatText(number);
    };
  }

  private static String formatText(long number) {
    return number == 0 ? "" : (number % 3 == 0 ? "é" : "v") + number;
  }
}
