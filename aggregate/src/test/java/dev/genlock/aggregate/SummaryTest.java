package dev.genlock.aggregate;

import static dev.genlock.core.definition.ValueType.INT64;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.genlock.aggregate.Summary.ReadOutcome;
import dev.genlock.core.definition.AggregateFunction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class SummaryTest {
  private static final long MINUTE = 60_000_000;

  private final AggregateResult result = new AggregateResult();

  @Test
  void repairReadsOnlyOneTileInBoundedSlices() {
    Aggregate aggregate = TestFeature.of(AggregateFunction.MAX, INT64).createAggregate();
    TestKey key = new TestKey(aggregate.accumulator());
    for (long i = 0; i < 3000; i++) {
      key.put(new TestEvent(i / 1000 * MINUTE, i, i == 1500 ? 9000 : i));
    }
    key.remove(new TestEvent(MINUTE, 1500L, null));
    int sliceCount = 0;
    while (key.summary.needsRepair() && sliceCount < 100) {
      assertThat(key.summary.read(aggregate, MINUTE, result)).isEqualTo(ReadOutcome.BUSY);
      key.readEventCount = 0;
      key.summary.repair(key, 100);
      assertThat(key.readEventCount).isLessThanOrEqualTo(100);
      sliceCount++;
    }
    assertThat(sliceCount).isEqualTo(10);
    assertThat(key.readBothWays(aggregate, MINUTE)).isEqualTo(Outcome.of(2999L));
  }

  /** The list never fills, because the column has fewer values than its limit. */
  @ParameterizedTest
  @CsvSource({"1, 2", "7, 1001"})
  void retractionFromAListReadsAtMostItsTile(long retractedValue, int maxReadCount) {
    Aggregate aggregate = TestFeature.of(AggregateFunction.LAST_DISTINCT, INT64).createAggregate();
    TestKey key = new TestKey(aggregate.accumulator());
    for (long i = 0; i < 3000; i++) {
      key.put(new TestEvent(i / 1000 * MINUTE, i, 1L));
    }
    key.put(new TestEvent(2 * MINUTE, 3000L, retractedValue));
    key.remove(new TestEvent(2 * MINUTE, 3000L, null));

    key.readEventCount = 0;
    assertThat(key.summary.repair(key, 10_000)).isTrue();

    assertThat(key.readEventCount).isLessThanOrEqualTo(maxReadCount);
    assertThat(key.readBothWays(aggregate, 2 * MINUTE)).isEqualTo(Outcome.of(1L));
  }

  @Test
  void listThatNeverFillsKeepsNoValuesOfOlderTiles() {
    Accumulator accumulator =
        TestFeature.of(AggregateFunction.LAST_DISTINCT, INT64).createAggregate().accumulator();
    TestKey key = new TestKey(accumulator);

    for (long tile = 0; tile < 400; tile++) {
      key.put(new TestEvent(tile * MINUTE, tile, 1L));
    }

    assertThat(key.summary.estimateByteCount()).isLessThan(400L * Summary.OBJECT_BYTES / 2);
  }

  @Test
  void retractingOneOfEqualMaximaNeedsNoRepair() {
    TestKey key =
        new TestKey(TestFeature.of(AggregateFunction.MAX, INT64).createAggregate().accumulator());
    key.put(new TestEvent(0, 1L, 5L));
    key.put(new TestEvent(0, 2L, 5L));
    key.remove(new TestEvent(0, 1L, null));
    assertThat(key.summary.needsRepair()).isFalse();
  }

  @Test
  void topKRefillsItsRankingWhileWritesContinue() {
    Aggregate aggregate = TestFeature.of(AggregateFunction.TOP_K, INT64).createAggregate();
    TestKey key = new TestKey(aggregate.accumulator());
    for (long value = 0; value < 30; value++) {
      key.put(new TestEvent(MINUTE, value, value));
    }
    for (long value = 0; value < 5; value++) {
      assertThat(key.summary.needsRepair()).isFalse();
      key.remove(new TestEvent(MINUTE, value, null));
    }
    assertThat(key.summary.repair(key, 1)).isFalse();
    key.remove(new TestEvent(MINUTE, 28L, null));
    key.put(new TestEvent(0, 0L, 20L));
    assertThat(key.readBothWays(aggregate, MINUTE)).isEqualTo(Outcome.of(20L, 5L, 6L));
  }

  @Test
  void clockThatStepsBackIsRefusedOnlyPastDiscardedTiles() {
    Aggregate aggregate = TestFeature.of(AggregateFunction.COUNT, INT64).createAggregate();
    TestKey key = new TestKey(aggregate.accumulator());
    key.put(new TestEvent(0, 1L, 0L));
    key.put(new TestEvent(MINUTE, 1L, 0L));
    assertThat(key.readBothWays(aggregate, 90 * MINUTE)).isEqualTo(Outcome.of(0L));
    assertThat(key.readBothWays(aggregate, 60 * MINUTE)).isEqualTo(Outcome.of(2L));
    key.summary.discardBefore(MINUTE);
    assertThat(key.readBothWays(aggregate, 61 * MINUTE)).isEqualTo(Outcome.of(1L));
    assertThat(key.summary.read(aggregate, 61 * MINUTE - 1, result))
        .isEqualTo(ReadOutcome.DISCARDED);
  }

  /** The writer keeps inserting and retracting the only event of the oldest tile. */
  @ParameterizedTest
  @EnumSource(names = {"VARIANCE", "FIRST", "TOP_K", "APPROX_PERCENTILE", "APPROX_DISTINCT"})
  void concurrentReadSeesAWholeWriteOrIsBusy(AggregateFunction function) {
    Aggregate aggregate = TestFeature.of(function, INT64).createAggregate();
    TestKey key = new TestKey(aggregate.accumulator());
    for (long i = 1; i < 8; i++) {
      key.put(new TestEvent(i * MINUTE, i, i));
    }
    Outcome without = key.readBothWays(aggregate, MINUTE);
    TestEvent toggled = new TestEvent(0, 0L, -100L);
    key.put(toggled);
    List<Outcome> allowed = List.of(without, key.readBothWays(aggregate, MINUTE));
    AtomicBoolean isDone = new AtomicBoolean();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              for (int i = 0; i < 200_000 && !isDone.get(); i++) {
                key.remove(toggled);
                key.summary.repair(key, 100);
                key.put(toggled);
              }
            });
    try {
      while (!writer.isDone()) {
        assertThatCode(key.summary::prefetch).doesNotThrowAnyException();
        if (key.summary.read(aggregate, MINUTE, result) == ReadOutcome.COMPLETE) {
          assertThat(Outcome.from(aggregate, result)).isIn(allowed);
        }
      }
    } finally {
      isDone.set(true);
      writer.join();
    }
    assertThat(key.readBothWays(aggregate, MINUTE)).isIn(allowed);
  }
}
