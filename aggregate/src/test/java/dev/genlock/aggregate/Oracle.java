package dev.genlock.aggregate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import com.dynatrace.hash4j.distinctcount.HyperLogLog;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.genlock.core.definition.AggregateFunction;
import dev.genlock.core.definition.ValueType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Computes a feature from its definition, by brute force. It calls no code of the module. */
final class Oracle {
  private static final BigDecimal MAX_TERM = new BigDecimal(BigInteger.TWO.pow(63));

  private final TestFeature feature;
  private final long readMicros;
  private final long startMicros;
  private final List<TestEvent> events;
  private final List<Object> inputs;
  private final BigDecimal scale;
  private final int limit;

  private Oracle(TestFeature feature, Collection<TestEvent> allEvents, long readMicros) {
    this.feature = feature;
    this.readMicros = readMicros;
    startMicros =
        feature.length() == null
            ? Long.MIN_VALUE
            : divideDown(readMicros - toMicros(feature.length()), feature.step())
                * toMicros(feature.step());
    events =
        allEvents.stream()
            .filter(event -> event.timeMicros() >= startMicros && event.input() != null)
            .sorted(TestEvent.ORDER)
            .toList();
    inputs = events.stream().map(TestEvent::input).toList();
    boolean isScaled =
        feature.type() == ValueType.FLOAT64 || feature.function() == AggregateFunction.DECAYED_SUM;
    int decimals = Objects.requireNonNullElse(feature.parameters().decimals(), 9);
    scale = isScaled ? BigDecimal.TEN.pow(decimals) : BigDecimal.ONE;
    limit = Objects.requireNonNullElse(feature.parameters().limit(), 1);
  }

  static Outcome compute(TestFeature feature, Collection<TestEvent> events, long readMicros) {
    try {
      return new Oracle(feature, events, readMicros).computeOutcome();
    } catch (FeatureFailure e) {
      return Outcome.ERROR;
    }
  }

  private Outcome computeOutcome() {
    require(!inputs.contains(TestEvent.Marker.FAILED) && !inputs.contains(Double.NaN));
    return switch (feature.function()) {
      case COUNT -> Outcome.of((long) inputs.size());
      case SUM -> computeSum();
      case MEAN ->
          inputs.isEmpty()
              ? Outcome.NULL
              : Outcome.of(sumPowers(1).doubleValue() / scale.doubleValue() / inputs.size());
      case VARIANCE -> inputs.isEmpty() ? Outcome.NULL : computeVariance();
      case MIN -> toScalar(inputs.stream().min(TestEvent.VALUE_ORDER));
      case MAX -> toScalar(inputs.stream().max(TestEvent.VALUE_ORDER));
      case FIRST -> toScalar(inputs.stream().findFirst());
      case LAST -> toScalar(inputs.reversed().stream().findFirst());
      case LAST_N -> toList(inputs.reversed().stream());
      case LAST_DISTINCT -> toList(inputs.reversed().stream().distinct());
      case TOP_K -> {
        Map<Object, Long> counts = countValues();
        yield toList(
            counts.keySet().stream()
                .sorted(
                    Comparator.comparingLong(value -> -counts.get(value))
                        .thenComparing(TestEvent.VALUE_ORDER)));
      }
      case DISTINCT_COUNT -> Outcome.of((long) countValues().size());
      case APPROX_DISTINCT -> estimateDistinctCount();
      case APPROX_PERCENTILE -> inputs.isEmpty() ? Outcome.NULL : computePercentile();
      case DECAYED_SUM -> computeDecayedSum();
    };
  }

  private Outcome computeSum() {
    BigInteger sum = sumPowers(1);
    if (feature.type() == ValueType.FLOAT64) {
      return Outcome.of(sum.doubleValue() / scale.doubleValue());
    }
    require(sum.bitLength() < 64);
    return Outcome.of(sum.longValueExact());
  }

  private Outcome computeVariance() {
    int count = inputs.size();
    BigInteger numerator =
        sumPowers(2).multiply(BigInteger.valueOf(count)).subtract(sumPowers(1).pow(2));
    return Outcome.of(
        numerator.doubleValue() / count / count / scale.doubleValue() / scale.doubleValue());
  }

  private BigInteger sumPowers(int exponent) {
    return inputs.stream()
        .map(input -> input instanceof Long n ? BigInteger.valueOf(n) : toTerm((Double) input, 1))
        .map(term -> term.pow(exponent))
        .reduce(BigInteger.ZERO, BigInteger::add);
  }

  private BigInteger toTerm(double input, double factor) {
    require(Math.abs(input) < 1e30 && multiplyByScale(input).abs().compareTo(MAX_TERM) < 0);
    return multiplyByScale(input * factor).setScale(0, RoundingMode.HALF_EVEN).toBigIntegerExact();
  }

  private BigDecimal multiplyByScale(double input) {
    return new BigDecimal(new BigDecimal(input).multiply(scale).doubleValue());
  }

  private Outcome computeDecayedSum() {
    Duration halfLife = feature.parameters().halfLife();
    long startPeriod = divideDown(startMicros, halfLife);
    long readPeriod = divideDown(readMicros, halfLife);
    BigInteger total = BigInteger.ZERO;
    for (TestEvent event : events) {
      long period = divideDown(event.timeMicros(), halfLife);
      require(period <= readPeriod + 30);
      BigInteger term =
          toTerm(((Number) event.input()).doubleValue(), raiseTwoToFraction(event.timeMicros()));
      total = total.add(term.shiftLeft((int) (period - startPeriod)));
    }
    double divisor = BigInteger.TWO.pow((int) (readPeriod - startPeriod)).doubleValue();
    return Outcome.of(
        total.doubleValue() / divisor / raiseTwoToFraction(readMicros) / scale.doubleValue());
  }

  private double raiseTwoToFraction(long timeMicros) {
    long halfLifeMicros = toMicros(feature.parameters().halfLife());
    double remainder =
        BigInteger.valueOf(timeMicros).mod(BigInteger.valueOf(halfLifeMicros)).doubleValue();
    return StrictMath.exp(remainder / (double) halfLifeMicros * StrictMath.log(2));
  }

  private Map<Object, Long> countValues() {
    events.stream()
        .collect(
            groupingBy(
                e -> feature.length() == null ? 0 : divideDown(e.timeMicros(), feature.step()),
                mapping(TestEvent::input, toSet())))
        .values()
        .forEach(tileValues -> require(tileValues.size() <= 4096));
    return inputs.stream().collect(groupingBy(input -> input, counting()));
  }

  private Outcome estimateDistinctCount() {
    HyperLogLog sketch = HyperLogLog.create(12);
    inputs.forEach(input -> sketch.add(hashInput(input)));
    return Outcome.of(
        Math.round(sketch.getDistinctCountEstimate(HyperLogLog.CORRECTED_RAW_ESTIMATOR)));
  }

  private static long hashInput(Object input) {
    if (input instanceof String text) {
      return Hashing.xxh3_64().hashBytesToLong(text.isEmpty() ? new byte[8] : text.getBytes(UTF_8));
    }
    if (input instanceof Double number) {
      long magnitude = Double.doubleToLongBits(Math.abs(number));
      return hashInput(number.compareTo(0.0) < 0 ? -1 - magnitude : magnitude);
    }
    return Hashing.xxh3_64().hashLongToLong((Long) input);
  }

  private Outcome computePercentile() {
    List<Double> sorted =
        inputs.stream()
            .map(input -> roundTo8Bits(((Number) input).doubleValue()))
            .sorted()
            .toList();
    int rank =
        feature
            .parameters()
            .percentile()
            .multiply(BigDecimal.valueOf(sorted.size(), 2))
            .setScale(0, RoundingMode.CEILING)
            .intValueExact();
    return Outcome.of(sorted.get(Math.max(rank, 1) - 1));
  }

  private static double roundTo8Bits(double value) {
    require(Double.isFinite(value));
    int exponent = Math.max(Math.getExponent(value), Double.MIN_EXPONENT) - 7;
    double significand =
        new BigDecimal(Math.scalb(value, -exponent))
            .setScale(0, RoundingMode.HALF_UP)
            .doubleValue();
    double rounded = Math.copySign(Math.scalb(significand, exponent), value);
    require(Double.isFinite(rounded));
    return rounded;
  }

  private static Outcome toScalar(Optional<Object> value) {
    return value.map(Outcome::of).orElse(Outcome.NULL);
  }

  private Outcome toList(Stream<Object> values) {
    return Outcome.of(values.limit(limit).toArray());
  }

  private static long divideDown(long micros, Duration divisor) {
    return BigDecimal.valueOf(micros)
        .divide(BigDecimal.valueOf(toMicros(divisor)), 0, RoundingMode.FLOOR)
        .longValueExact();
  }

  private static long toMicros(Duration duration) {
    return duration.toMillis() * 1000;
  }

  private static void require(boolean condition) {
    if (!condition) {
      throw new FeatureFailure();
    }
  }

  private static final class FeatureFailure extends RuntimeException {
    private static final long serialVersionUID = 1;
  }
}
