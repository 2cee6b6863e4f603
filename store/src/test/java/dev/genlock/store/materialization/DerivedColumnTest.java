package dev.genlock.store.materialization;

import static dev.genlock.store.materialization.ShardFixture.SOURCE_ID;
import static dev.genlock.store.materialization.ShardFixture.STORED_VIEW_ID;
import static dev.genlock.store.materialization.ShardFixture.createStoredFeatures;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowHeader;
import dev.genlock.store.materialization.ShardFixture.Row;
import dev.genlock.store.materialization.row.Write;
import dev.genlock.store.state.BatchLimits;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.PendingKeys;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DerivedColumnTest {
  private static final int ROW_COUNT = 200;

  @AutoClose private final ShardFixture shard = new ShardFixture();
  private long plainByteCount;

  @BeforeEach
  void pushRows() {
    shard.push(createRows(10));
    plainByteCount = shard.state.getTableByteCount();
  }

  @Test
  void arithmeticViewIsCompleteWithoutStoringAnything() {
    int entryCount = shard.log.size();
    shard.isMemoryFull = true;
    shard.addView(3, SOURCE_ID, List.of(FeatureDefinition.of("z", ValueType.FLOAT64, "x + 0.5")));
    shard.runUntilIdle();

    assertThat(shard.log).hasSize(entryCount + 2);
    assertThat(shard.readFeature(shard.cache, 3, 7)).isEqualTo(7.5);
    assertThat(shard.state.getTableByteCount()).isEqualTo(plainByteCount);
  }

  @Test
  void viewIsIncompleteUntilEveryRecordHasItsColumns() {
    shard.limits = new BatchLimits(1000, 100, 1000, 1000);
    shard.addView(3, SOURCE_ID, createStoredFeatures(3, 4));
    for (int i = 0; i < 1000 && !shard.cache.isViewComplete(3, 1); i++) {
      assertThat(shard.producer.hasAllViews()).isFalse();
      shard.runStep();
      shard.runWorkers();
    }

    assertValues(3, 3);
  }

  @Test
  void renamedFeatureSharesItsColumnUntilBothViewsAreRetired() {
    shard.addStoredView();
    long byteCount = shard.state.getTableByteCount();
    int entryCount = shard.log.size();
    String expression = createStoredFeatures(2).getFirst().expression();
    shard.addView(
        3, SOURCE_ID, List.of(FeatureDefinition.of("renamed", ValueType.FLOAT64, expression)));
    shard.runUntilIdle();
    assertThat(shard.log).hasSize(entryCount + 2);

    shard.retireView(STORED_VIEW_ID);
    shard.runUntilIdle();
    assertValues(3, 2);
    assertThat(shard.state.getTableByteCount()).isEqualTo(byteCount).isGreaterThan(plainByteCount);

    shard.isMemoryFull = true;
    shard.retireView(3);
    shard.runUntilIdle();
    assertThat(shard.cache.getTableByteCount()).isEqualTo(plainByteCount);
    assertThat(shard.state.findTable(SOURCE_ID).getColumns()).isEmpty();
  }

  @Test
  void columnThatRestartsDuringItsRemovalIsBackfilledAgain() {
    shard.addStoredView();
    long byteCount = shard.state.getTableByteCount();
    shard.limits = new BatchLimits(1000, 100, 1000, 1000);
    shard.retireView(STORED_VIEW_ID);
    for (int i = 0; i < 1000 && shard.state.getTableByteCount() == byteCount; i++) {
      shard.runStep();
    }
    assertThat(shard.state.getTableByteCount()).isStrictlyBetween(plainByteCount, byteCount);

    shard.addView(3, SOURCE_ID, createStoredFeatures(2));
    shard.runUntilIdle();

    assertValues(3, 2);
  }

  /** No entry between the stop and the start is without commands, so no task is updated. */
  @Test
  void backfillDoesNotOutliveAStopOfItsColumn() {
    shard.addView(3, SOURCE_ID, createStoredFeatures(3));
    shard.runStep();
    shard.runStep();
    shard.retireView(3);
    shard.submit(Write.Kind.PUSH, 0, SOURCE_ID, new Row(7, 20, 100.0));
    shard.runStep();
    shard.addView(4, SOURCE_ID, createStoredFeatures(3));
    shard.runUntilIdle();

    assertThat(shard.readFeature(shard.cache, 4, 7)).isEqualTo(300.0);
  }

  @Test
  void backfillsAndARemovalInOneEntryKeepEachOthersChanges() {
    shard.addStoredView();
    for (int viewId = 3; viewId <= 4; viewId++) {
      shard.addView(viewId, SOURCE_ID, createStoredFeatures(viewId));
      shard.runStep();
      shard.runStep();
    }
    shard.retireView(STORED_VIEW_ID);
    shard.runStep();
    shard.runWorkers();
    shard.runUntilIdle();

    assertValues(3, 3);
    assertValues(4, 4);
    assertThat(shard.state.getTableByteCount())
        .isEqualTo(plainByteCount + ROW_COUNT * (2 * (9 + Double.BYTES) + Integer.BYTES));
  }

  @Test
  void writeOverridesABackfillThatScannedItsKeyEarlier() {
    shard.addView(3, SOURCE_ID, createStoredFeatures(3));
    shard.runStep();
    shard.runStep();
    Runnable backfillJob = shard.workerJobs.removeFirst();
    shard.push(new Row(7, 20, 100.0));
    backfillJob.run();
    shard.runUntilIdle();

    assertThat(shard.readFeature(shard.cache, 3, 7)).isEqualTo(300.0);
    assertThat(shard.read(7)).isEqualTo(100.0);
  }

  @Test
  void writeOverridesBackfillOfTheSameEntryAndOnlyItsKeyIsPending() {
    shard.addView(3, SOURCE_ID, createStoredFeatures(3));
    shard.runStep();
    shard.submit(Write.Kind.PUSH, 0, SOURCE_ID, new Row(7, 20, 100.0));
    shard.runStep();
    shard.runWorkers();
    shard.runStep();
    LogEntry entry = shard.log.getLast();
    shard.runUntilIdle();

    assertThat(entry.getBytes()).hasSizeGreaterThan((int) plainByteCount);
    assertThat(shard.readFeature(shard.cache, 3, 7)).isEqualTo(300.0);
    assertThat(shard.readFeature(shard.cache, 3, 8)).isEqualTo(24.0);
    PendingKeys pending = PendingKeys.collect(List.of(entry));
    assertThat(pending.contains(SOURCE_ID, KeyHash.computeInt64(7))).isTrue();
    assertThat(pending.contains(SOURCE_ID, KeyHash.computeInt64(8))).isFalse();
  }

  @Test
  void stagedAndRestoredVersionsGetColumnsThatStartedLater() {
    shard.write(Write.Kind.SNAPSHOT, shard.beginLoad(20), new Row(1, 15, 50.0));
    shard.addView(3, SOURCE_ID, createStoredFeatures(3));
    shard.runUntilIdle();
    shard.seal();
    assertThat(shard.readFeature(shard.cache, 3, 1)).isEqualTo(150.0);

    shard.addView(4, SOURCE_ID, createStoredFeatures(4));
    shard.rollBack(0);
    assertValues(3, 3);
    assertValues(4, 4);
  }

  @Test
  void correctionAndItsReplayKeepTheColumns() {
    shard.addStoredView();
    shard.overwrite(new Row(7, 5, 70.0));
    assertThat(shard.push(new Row(7, 10, 7.0)).cardinality()).isOne();
    shard.addView(3, SOURCE_ID, createStoredFeatures(3));
    shard.runUntilIdle();

    assertThat(shard.push(new Row(7, 10, 7.0)).cardinality()).isOne();
    assertThat(shard.read(7)).isEqualTo(70.0);
    assertThat(shard.readFeature(shard.cache, 3, 7)).isEqualTo(210.0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void correctionThatIsReplacedDuringTheBackfillDoesNotPassOnItsColumn(boolean sharesEntry) {
    shard.overwrite(new Row(7, 20, 70.0));
    shard.addView(3, SOURCE_ID, createStoredFeatures(3));
    shard.runStep();
    shard.runStep();
    Runnable backfillJob = shard.workerJobs.removeFirst();
    shard.submit(
        Write.Kind.PUSH,
        0,
        shard.editRows(
            shard.encodeRows(SOURCE_ID, new Row(7, 20, 1.0)),
            row -> {
              LittleEndian.putLong(row, RowHeader.EVENT_TIME_OFFSET, 20_000_500);
              return row;
            }));
    shard.runStep();
    shard.runWorkers();
    if (!sharesEntry) {
      shard.runStep();
    }
    backfillJob.run();
    shard.runUntilIdle();

    assertThat(shard.readFeature(shard.cache, 3, 7)).isEqualTo(3.0);
  }

  private void assertValues(int viewId, double factor) {
    for (int key = 0; key < ROW_COUNT; key++) {
      assertThat(shard.readFeature(shard.cache, viewId, key)).isEqualTo(factor * key);
    }
  }

  private static Row[] createRows(long seconds) {
    return IntStream.range(0, ROW_COUNT)
        .mapToObj(key -> new Row(key, seconds, (double) key))
        .toArray(Row[]::new);
  }
}
