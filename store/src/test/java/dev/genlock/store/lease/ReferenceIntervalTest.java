package dev.genlock.store.lease;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReferenceIntervalTest {
  private static final long MILLI_NANOS = 1_000_000;

  private final ReferenceInterval interval = new ReferenceInterval(1);

  @ParameterizedTest
  @CsvSource({"0.99, 1.01", "1.01, 0.99", "1, 1"})
  void boundsHoldAtTheToleratedRatesAndAcrossOverflow(double localRate, double referenceRate) {
    SplittableRandom random = new SplittableRandom(1);
    LongUnaryOperator local = time -> Long.MAX_VALUE - 5_000_000_000L + (long) (time * localRate);
    LongUnaryOperator reference =
        time -> Long.MAX_VALUE - 9_000_000_000L + (long) (time * referenceRate);
    long nowNanos = 0;
    for (int i = 0; i < 500; i++) {
      long sentNanos = nowNanos + random.nextLong(200 * MILLI_NANOS);
      long readNanos = sentNanos + random.nextLong(1L << random.nextInt(27));
      nowNanos = readNanos + random.nextLong(1L << random.nextInt(27));
      interval.addSample(
          local.applyAsLong(sentNanos),
          reference.applyAsLong(readNanos),
          local.applyAsLong(nowNanos));

      long eventNanos = nowNanos + random.nextLong(-300 * MILLI_NANOS, 300 * MILLI_NANOS);
      long referenceNanos = reference.applyAsLong(eventNanos);
      long localNanos = local.applyAsLong(eventNanos);
      assertThat(interval.isBounded()).isTrue();
      assertThat(localNanos - interval.getEarliestArrivalNanos(referenceNanos)).isNotNegative();
      assertThat(localNanos - interval.getLatestArrivalNanos(referenceNanos)).isNotPositive();
    }
  }

  @Test
  void eachBoundComesFromItsFastestDirection() {
    interval.addSample(0, 0, 30 * MILLI_NANOS);
    interval.addSample(10 * MILLI_NANOS, 40 * MILLI_NANOS, 40 * MILLI_NANOS);

    long timeNanos = 50 * MILLI_NANOS;
    assertThat(interval.getEarliestArrivalNanos(timeNanos)).isGreaterThan(49 * MILLI_NANOS);
    assertThat(interval.getLatestArrivalNanos(timeNanos)).isLessThan(51 * MILLI_NANOS);
  }

  @Test
  void referenceThatStoodStillGivesNoUpperBound() {
    interval.addSample(0, 0, MILLI_NANOS);

    interval.addSample(100 * MILLI_NANOS, 10 * MILLI_NANOS, 101 * MILLI_NANOS);

    assertThat(interval.isBounded()).isFalse();
    assertThat(interval.isKnown()).isTrue();
  }

  @Test
  void sampleReplacesTheLowerBoundThatItContradicts() {
    interval.addSample(0, 0, MILLI_NANOS);

    interval.addSample(100 * MILLI_NANOS, 10 * MILLI_NANOS, 101 * MILLI_NANOS);

    assertThat(interval.getLatestArrivalNanos(30 * MILLI_NANOS)).isGreaterThan(121 * MILLI_NANOS);
  }
}
