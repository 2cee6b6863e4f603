package dev.genlock.store.materialization;

import static dev.genlock.store.materialization.ShardFixture.SOURCE_ID;
import static dev.genlock.store.materialization.ShardFixture.VIEW_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.SourceRowEncoder;
import dev.genlock.store.materialization.ShardFixture.Result;
import dev.genlock.store.materialization.ShardFixture.Row;
import dev.genlock.store.materialization.row.EntryBuilder;
import dev.genlock.store.materialization.row.Write;
import dev.genlock.store.state.BatchLimits;
import dev.genlock.store.state.CheckpointHeader;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.StateScan;
import dev.genlock.store.state.TableCommand;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class EntryProducerTest {
  @AutoClose private final ShardFixture shard = new ShardFixture();

  private static final int OTHER_SOURCE_ID = 3;
  private static final int OTHER_VIEW_ID = 4;
  private static final SourceDefinition TEXT_SOURCE =
      new SourceDefinition(
          "texts",
          ShardFixture.SOURCE.entities(),
          "event_time",
          null,
          List.of(ColumnDefinition.of("text", ValueType.STRING)),
          InitialLoad.NONE,
          null,
          null,
          null);
  private static final List<FeatureDefinition> COSTLY_FEATURES =
      List.of(
          FeatureDefinition.of("y", ValueType.FLOAT64, "string(x).matches('^[0-9]') ? x : 0.0"));

  @Test
  void writeSharesTheEntryThatStartsAViewAndItsColumn() {
    shard.addView(
        OTHER_VIEW_ID,
        SOURCE_ID,
        List.of(FeatureDefinition.of("y", ValueType.FLOAT64, "double(string(x))")));
    Result write = shard.submit(Write.Kind.PUSH, 0, SOURCE_ID, new Row(1, 1, 3.0));
    shard.runStep();
    while (!shard.workerJobs.isEmpty()) {
      shard.workerJobs.removeFirst().run();
      shard.addView(
          OTHER_VIEW_ID + 1, SOURCE_ID, List.of(FeatureDefinition.of("y", ValueType.FLOAT64, "x")));
      shard.runStep();
    }

    assertThat(write.isDone).isTrue();
    assertThat(shard.producer.matchesImage()).isFalse();
    shard.runUntilIdle();
    assertThat(shard.readFeature(shard.cache, OTHER_VIEW_ID, 1)).isEqualTo(3.0);
  }

  @Test
  void streamDoesNotWaitBehindAReplaceLoad() {
    shard.limits = new BatchLimits(1000, 100, 1000, 1000);
    int token = shard.beginLoad(10);
    shard.runUntilIdle();
    Row[] rows = IntStream.range(0, 500).mapToObj(key -> new Row(key, 10, 1.0)).toArray(Row[]::new);
    Result load = shard.submit(Write.Kind.SNAPSHOT, token, SOURCE_ID, rows);
    Result write = shard.submit(Write.Kind.PUSH, 0, SOURCE_ID, new Row(1, 20, 2.0));
    shard.runStep();

    assertThat(write.isDone).isTrue();
    assertThat(load.isDone).isFalse();
  }

  @Test
  void newestRowOfOneBatchWinsWhateverItsPosition() {
    Row[] rows =
        IntStream.range(0, 1500)
            .mapToObj(i -> new Row(i % 500, 3 - i / 500, i < 500 ? 3.0 : 1.0))
            .toArray(Row[]::new);
    assertThat(shard.push(rows).stream())
        .containsExactlyElementsOf(IntStream.range(500, 1500).boxed().toList());
    for (long key = 0; key < 500; key++) {
      assertThat(shard.read(key)).isEqualTo(3.0);
    }
  }

  @Test
  void supersededRowAddsNothingAndIsNoProgress() {
    shard.push(new Row(7, 5, 5.0));
    int entryCount = shard.log.size();
    assertThat(shard.push(new Row(7, 4, 4.0)).cardinality()).isOne();
    assertThat(shard.log).hasSize(entryCount + 1);
    LogEntry entry = shard.log.getLast();
    assertThat(entry.readSourceRows().next()).isFalse();
    assertThat(entry.getCommandCount()).isOne();
    assertThat(entry.getCommand(0).kind()).isEqualTo(TableCommand.Kind.DIRECT_WRITE);
  }

  @Test
  void writeToWiderSourceFeedsViewsOfItsProjection() {
    shard.addSource(OTHER_SOURCE_ID, ShardFixture.createSource(null, "x", "added"), SOURCE_ID);
    shard.submit(Write.Kind.PUSH, 0, OTHER_SOURCE_ID, new Row(7, 1, 9.0));
    shard.runUntilIdle();
    assertThat(shard.read(7)).isEqualTo(9.0);
  }

  @Test
  void deleteIsADirectWriteOfItsOwnGeneration() {
    shard.addSource(OTHER_SOURCE_ID, ShardFixture.createSource(null, "x", "added"), SOURCE_ID);
    shard.push(new Row(7, 1, 9.0));
    Long firstMicros = shard.state.findTable(SOURCE_ID).getDirectWriteMicros();
    shard.nowSeconds += 3600;

    shard.submit(Write.Kind.PUSH, 0, OTHER_SOURCE_ID, new Row(7, 2, null));
    shard.runUntilIdle();

    assertThat(shard.state.findTable(OTHER_SOURCE_ID).getDirectWriteMicros())
        .isEqualTo(shard.nowSeconds * 1_000_000);
    assertThat(shard.state.findTable(SOURCE_ID).getDirectWriteMicros()).isEqualTo(firstMicros);
  }

  @Test
  void pushesToAFeederAreJoinedUnderTheCurrentMaxLagOfItsProjection() {
    shard.addSource(OTHER_SOURCE_ID, ShardFixture.createSource(null, "x", "added"), SOURCE_ID);
    SourceDefinition source = ShardFixture.SOURCE;
    shard.addSource(
        SOURCE_ID,
        new SourceDefinition(
            source.name(),
            source.entities(),
            source.timestampField(),
            null,
            source.columns(),
            source.initialLoad(),
            Duration.ofSeconds(4),
            null,
            null,
            null,
            null,
            null));

    for (int time = 1; time <= 2; time++) {
      shard.nowSeconds += 10;
      shard.submit(Write.Kind.PUSH, 0, OTHER_SOURCE_ID, new Row(7, time, 9.0));
      shard.runUntilIdle();
    }

    assertThat(shard.state.findTable(OTHER_SOURCE_ID).getActivity()).hasSize(2);
  }

  @Test
  void byteCountsFollowWritesSwitchesAndDrops() {
    for (int time = 1; time <= 20; time++) {
      shard.push(new Row(time % 7, time, 1.0));
    }
    shard.replace(18, new Row(1, 1, 1.0));
    assertThat(shard.state.getTableByteCount())
        .isPositive()
        .isEqualTo(shard.state.findRows(SOURCE_ID).getByteCount())
        .isEqualTo(shard.cache.getTableByteCount());

    shard.state.apply(createDropEntry(VIEW_ID));
    shard.state.apply(createDropEntry(SOURCE_ID));
    assertThat(shard.state.getTableByteCount()).isZero();

    shard.cache.clear();
    assertThat(shard.cache.getTableByteCount()).isZero();
  }

  @Test
  void entriesOfAWideViewAreBoundedByTheirOutput() {
    shard.push(createRows(2500, 1));
    shard.addView(OTHER_VIEW_ID, SOURCE_ID, createOneHotFeatures(200));
    shard.runUntilIdle();
    shard.push(createRows(2500, 2));

    assertThat(shard.readFeature(shard.cache, OTHER_VIEW_ID, 0)).isEqualTo(1.0);
    assertThat(shard.state.getTableByteCount()).isGreaterThan(8_000_000);
    assertThat(shard.log)
        .allSatisfy(entry -> assertThat(entry.getBytes().length).isLessThan(3 << 20));
  }

  @Test
  void rowThatExpandsBeyondTheLimitFailsOnlyTheFeaturesOfTheNewestViews() {
    shard.addSource(OTHER_SOURCE_ID, TEXT_SOURCE);
    for (int viewId = 10; viewId < 20; viewId++) {
      shard.addView(
          viewId,
          OTHER_SOURCE_ID,
          List.of(FeatureDefinition.of("text", ValueType.STRING, "text + '" + viewId + "'")));
    }
    Result oversized = submitText(1_000_000);

    assertThat(shard.write(Write.Kind.PUSH, 0, new Row(1, 1, 1.0)).failure).isNull();
    assertThat(oversized.failure).isNull();
    assertThat(IntStream.range(10, 20).filter(viewId -> shard.hasFailedColumn(viewId)))
        .containsExactly(17, 18, 19);
  }

  @Test
  void costlyExpressionsDoNotHoldAnotherSourcesWrites() {
    shard.addSource(OTHER_SOURCE_ID, ShardFixture.SOURCE);
    shard.addView(OTHER_VIEW_ID, OTHER_SOURCE_ID, COSTLY_FEATURES);
    shard.runUntilIdle();
    Result costly = shard.submit(Write.Kind.PUSH, 0, OTHER_SOURCE_ID, new Row(1, 1, 5.0));
    Result cheap = shard.submit(Write.Kind.PUSH, 0, SOURCE_ID, new Row(1, 1, 6.0));
    shard.runStep();

    assertThat(cheap.isDone).isTrue();
    assertThat(costly.isDone).isFalse();
    assertThat(shard.producer.hasWork()).isFalse();
    shard.runUntilIdle();
    assertThat(shard.readFeature(shard.state, OTHER_VIEW_ID, 1)).isEqualTo(5.0);
  }

  @Test
  void concatenationNeedsAWorkerOnlyForALongRow() {
    shard.addSource(OTHER_SOURCE_ID, TEXT_SOURCE);
    shard.addView(
        OTHER_VIEW_ID,
        OTHER_SOURCE_ID,
        List.of(FeatureDefinition.of("text", ValueType.STRING, "text + '!'")));
    shard.runUntilIdle();

    Result shortWrite = submitText(100);
    Result longWrite = submitText(100_000);
    shard.runStep();

    assertThat(List.of(shortWrite.isDone, longWrite.isDone)).containsExactly(true, false);
    assertThat(shard.workerJobs).hasSize(1);
  }

  @Test
  void viewThatStartsWhileAWorkerRunsGetsTheWorkersRows() {
    shard.addView(OTHER_VIEW_ID, SOURCE_ID, COSTLY_FEATURES);
    shard.runUntilIdle();
    shard.submit(Write.Kind.PUSH, 0, SOURCE_ID, new Row(1, 1, 5.0));
    shard.runStep();
    shard.addView(5, SOURCE_ID, ShardFixture.createStoredFeatures(1));
    shard.runUntilIdle();

    assertThat(shard.readFeature(shard.state, 5, 1)).isEqualTo(5.0);
  }

  @Test
  void costlyBackfillSkipsKeysThatChangedWhileItsWorkerRan() {
    shard.push(new Row(1, 1, 1.0), new Row(2, 1, 2.0));
    shard.addView(OTHER_VIEW_ID, SOURCE_ID, COSTLY_FEATURES);
    shard.runStep();
    shard.runStep();
    assertThat(shard.workerJobs).hasSize(1);
    shard.addErasure(2);
    shard.runUntilIdle();

    assertThat(shard.readFeature(shard.state, OTHER_VIEW_ID, 1)).isEqualTo(1.0);
    assertThat(shard.state.findRows(SOURCE_ID).getRowCount()).isOne();
  }

  @Test
  void backfillWithoutMemoryReportsItWhileWritesContinue() {
    shard.push(createRows(10, 1));
    shard.isMemoryFull = true;
    shard.addView(OTHER_VIEW_ID, SOURCE_ID, createOneHotFeatures(1));
    shard.addView(OTHER_VIEW_ID + 1, SOURCE_ID, createOneHotFeatures(2));
    shard.push(new Row(1, 2, 7.0));

    assertThat(shard.read(1)).isEqualTo(7.0);
    assertThat(shard.producer.background.listBackfillFailures(3).values())
        .extracting(failure -> failure.getCode())
        .containsExactly(ErrorCode.INSUFFICIENT_MEMORY, ErrorCode.INSUFFICIENT_MEMORY);
    assertThat(shard.producer.background.listBackfillFailures(1)).containsOnlyKeys(OTHER_VIEW_ID);
    shard.isMemoryFull = false;
    shard.runUntilIdle();
    assertThat(shard.producer.hasAllViews()).isTrue();
  }

  @Test
  void fuzzyScanWithAWriteAfterEachChunkFollowedByReplayEqualsTheOriginal() {
    shard.push(createRows(200, 1));
    int scanIndex = shard.log.size();
    StateScan scan = new StateScan(shard.state, scanIndex, 1, true);
    ShardState copy = shard.createState(true);
    copy.restore(CheckpointHeader.decode(scan.getHeader().encode()));
    Random random = new Random(1);
    for (int time = 2; !scan.isFinished(); time++) {
      copy.loadChunk(scan.readChunk(200));
      shard.push(new Row(random.nextInt(400), time, (double) time));
    }
    assertThat(shard.log.size()).isGreaterThan(scanIndex + 10);

    shard.log.subList(scanIndex, shard.log.size()).forEach(copy::apply);
    assertThat(ShardFixture.listRows(copy)).isEqualTo(ShardFixture.listRows(shard.state));
  }

  @Test
  void onlySmallWritesProceedWhileUncommittedEntriesFillTheHeap() {
    shard.setUncommittedBytes(Runtime.getRuntime().maxMemory());
    Result small = shard.submit(Write.Kind.PUSH, 0, SOURCE_ID, new Row(1, 1, 1.0));
    Result large = shard.submit(Write.Kind.PUSH, 0, SOURCE_ID, createRows(1000, 2));
    shard.runStep();
    shard.runStep();
    assertThat(List.of(small.isDone, large.isDone)).containsExactly(true, false);

    shard.setUncommittedBytes(0);
    shard.runUntilIdle();
    assertThat(large.isDone).isTrue();
  }

  /** Each step of a load, a rollback and an erasure happens at every point of some scan. */
  @Test
  void fuzzyScanFollowedByReplayEqualsTheOriginal() {
    List<Runnable> steps =
        List.of(
            () -> shard.push(createRows(60, 10)),
            shard::addStoredView,
            () -> shard.write(Write.Kind.SNAPSHOT, shard.beginLoad(20), createRows(40, 15)),
            () -> shard.push(new Row(3, 30, 3.0), new Row(70, 30, 4.0)),
            shard::seal,
            () -> shard.push(new Row(4, 18, 5.0), new Row(71, 19, 6.0)),
            () -> shard.addErasure(4),
            () -> shard.beginRollback(0),
            () -> shard.addErasure(5),
            shard::seal,
            () -> shard.retireView(ShardFixture.STORED_VIEW_ID),
            () -> shard.push(new Row(6, 40, 7.0)));
    List<StateScan> scans = new ArrayList<>();
    List<ShardState> copies = new ArrayList<>();
    List<Integer> chunkSizes = new ArrayList<>();
    for (Runnable step : steps) {
      for (int chunkBytes : new int[] {1, 500, 1500, 4000}) {
        scans.add(new StateScan(shard.state, shard.log.size(), 1, true));
        copies.add(shard.createState(true));
        copies.getLast().restore(CheckpointHeader.decode(scans.getLast().getHeader().encode()));
        chunkSizes.add(chunkBytes);
      }
      for (int i = 0; i < scans.size(); i++) {
        copies.get(i).loadChunk(scans.get(i).readChunk(chunkSizes.get(i)));
      }
      step.run();
      shard.runUntilIdle();
    }
    for (int i = 0; i < scans.size(); i++) {
      while (!scans.get(i).isFinished()) {
        copies.get(i).loadChunk(scans.get(i).readChunk(1000));
      }
      shard
          .log
          .subList((int) scans.get(i).getHeader().index(), shard.log.size())
          .forEach(copies.get(i)::apply);
      assertThat(ShardFixture.listRows(copies.get(i)))
          .isEqualTo(ShardFixture.listRows(shard.state));
    }
  }

  @Test
  void queuedWriteFailsIfItsGenerationIsRetired() {
    shard.addSource(OTHER_SOURCE_ID, ShardFixture.createSource(null, "x", "added"), SOURCE_ID);
    Result write = shard.submit(Write.Kind.PUSH, 0, OTHER_SOURCE_ID, new Row(7, 1, 9.0));
    shard.changeImage(editor -> editor.sources.remove(OTHER_SOURCE_ID));
    shard.runUntilIdle();

    assertThat(shard.read(7)).isNull();
    assertThat(write.failure).isNotNull();
    assertThat(write.failure.getCode()).isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void costlyReplayReachesAFedGenerationThatLacksItsRows() {
    SourceDefinition wider = ShardFixture.createSource(null, "x", "added");
    shard.addSource(OTHER_SOURCE_ID, wider);
    shard.addStoredView();
    byte[] rows = shard.encodeRows(OTHER_SOURCE_ID, createRows(3, 1));
    shard.changeImage(
        editor -> editor.sources.put(editor.sources.find(OTHER_SOURCE_ID).withRestoring(true)));
    Result restore = shard.submit(Write.Kind.RESTORE, 0, rows);
    shard.runUntilIdle();
    assertThat(restore.failure).isNull();

    shard.addSource(OTHER_SOURCE_ID, wider, SOURCE_ID);
    shard.submit(Write.Kind.MERGE, 0, rows);
    shard.runUntilIdle();

    assertThat(IntStream.range(0, 3).mapToObj(shard::read)).containsExactly(0.0, 1.0, 2.0);
  }

  @Test
  void costlyRestoreThatOutlastsItsAttemptDoesNotBlockTheRepeat() {
    shard.addStoredView();
    Row[] rows =
        LongStream.range(0, 20_000).mapToObj(key -> new Row(key, 1, 1.0)).toArray(Row[]::new);
    shard.changeSource(source -> source.withRestoring(true));
    Result large = shard.submit(Write.Kind.RESTORE, 0, SOURCE_ID, rows);
    for (int millis = 0; millis < 6000; millis++) {
      shard.runStep();
    }

    Result repeat = shard.write(Write.Kind.RESTORE, 0, rows[19_999]);

    assertThat(large.failure).hasMessageContaining("waited for over 5 s");
    assertThat(repeat.failure).isNull();
    assertThat(shard.read(0)).isEqualTo(1.0);
    assertThat(shard.read(19_998)).isNull();
    assertThat(shard.read(19_999)).isEqualTo(1.0);
    assertThat(shard.write(Write.Kind.RESTORE, 0, rows).failure).isNull();
    assertThat(rows).allMatch(row -> row.x().equals(shard.read(row.key())));
  }

  @Test
  void costlyLoadThatOutlastsItsAttemptDoesNotBlockTheRepeat() {
    shard.addStoredView();
    int loadId = shard.beginLoad(900);
    Row[] rows =
        LongStream.range(0, 40_000).mapToObj(key -> new Row(key, 1, 1.0)).toArray(Row[]::new);
    Result large = shard.submit(Write.Kind.SNAPSHOT, loadId, SOURCE_ID, rows);
    for (int millis = 0; millis < 6000; millis++) {
      shard.runStep();
    }

    shard.runUntilIdle();

    assertThat(large.failure).hasMessageContaining("waited for over 5 s");
    assertThat(shard.write(Write.Kind.SNAPSHOT, loadId, rows[39_999]).failure).isNull();
  }

  @Test
  void repeatedCostlyWriteIsMergedWithoutAWorker() {
    shard.addSource(OTHER_SOURCE_ID, ShardFixture.createSource(null, "x", "added"), SOURCE_ID);
    shard.addStoredView();
    byte[] rows = shard.encodeRows(OTHER_SOURCE_ID, createRows(3, 20));
    shard.submit(Write.Kind.PUSH, 0, rows);
    shard.runUntilIdle();
    shard.beginLoad(10);
    shard.runUntilIdle();

    Result repetition = shard.submit(Write.Kind.PUSH, 0, rows);
    shard.runStep();

    assertThat(shard.state.findTable(SOURCE_ID).getStagedRowCount()).isEqualTo(3);
    assertThat(repetition.isDone).isTrue();
    assertThat(repetition.supersededRows.isEmpty()).isTrue();
    shard.seal();
    assertThat(IntStream.range(0, 3).mapToObj(shard::read)).containsExactly(0.0, 1.0, 2.0);
  }

  @Test
  void writeWithARowThatExpandsBeyondTheLimitIsSavedWhole() {
    shard.addSource(OTHER_SOURCE_ID, TEXT_SOURCE);
    shard.addView(
        OTHER_VIEW_ID,
        OTHER_SOURCE_ID,
        IntStream.range(0, 10)
            .mapToObj(i -> FeatureDefinition.of("t" + i, ValueType.STRING, "text + '" + i + "'"))
            .toList());
    RowBlockWriter block = new RowBlockWriter();
    for (int length : new int[] {500_000, 1_000_000}) {
      new SourceRowEncoder(TEXT_SOURCE)
          .appendTo(
              block,
              OTHER_SOURCE_ID,
              Map.of("id", length, "event_time", Instant.EPOCH, "text", "a".repeat(length)),
              0);
    }
    Result write = shard.submit(Write.Kind.PUSH, 0, block.toByteArray());
    shard.runUntilIdle();

    assertThat(write.failure).isNull();
    assertThat(shard.state.findRows(OTHER_SOURCE_ID).getRowCount()).isEqualTo(2);
  }

  @Test
  void loadedRowThatLosesOnlyByItsBytesIsReportedAsTied() {
    RowBlockWriter block = new RowBlockWriter();
    for (double x : new double[] {3.0, 3.0, 2.0}) {
      new SourceRowEncoder(ShardFixture.SOURCE)
          .appendTo(block, SOURCE_ID, Map.of("id", 1, "event_time", Instant.EPOCH, "x", x), 5);
    }
    new SourceRowEncoder(ShardFixture.SOURCE)
        .appendTo(block, SOURCE_ID, Map.of("id", 1, "event_time", Instant.EPOCH, "x", 2.0), 4);
    Result load = shard.submit(Write.Kind.MERGE, 0, block.toByteArray());
    shard.runUntilIdle();

    assertThat(load.supersededRows.stream()).containsExactly(2, 3, block.getRowCount() + 2);
  }

  @Test
  void loadedRowThatLosesToADeleteWithEqualTimesIsReportedAsTied() {
    shard.createdMicros = 5;
    shard.write(Write.Kind.MERGE, 0, new ShardFixture.Row(1, 900, null));
    shard.createdMicros = 5;

    Result load = shard.write(Write.Kind.MERGE, 0, new ShardFixture.Row(1, 900, 1.0));

    assertThat(load.supersededRows.stream()).containsExactly(0, 1);
  }

  private Result submitText(int length) {
    RowBlockWriter block = new RowBlockWriter();
    new SourceRowEncoder(TEXT_SOURCE)
        .appendTo(
            block,
            OTHER_SOURCE_ID,
            Map.of("id", 1, "event_time", Instant.EPOCH, "text", "a".repeat(length)),
            0);
    return shard.submit(Write.Kind.PUSH, 0, block.toByteArray());
  }

  private static LogEntry createDropEntry(int tableId) {
    EntryBuilder entry = new EntryBuilder();
    entry.addCommand(new TableCommand(TableCommand.Kind.DROP_TABLE, tableId, 0));
    return LogEntry.create(1, 1, 1, 0, entry.finish(0));
  }

  private static Row[] createRows(int count, long seconds) {
    return IntStream.range(0, count)
        .mapToObj(key -> new Row(key, seconds, (double) key))
        .toArray(Row[]::new);
  }

  private static List<FeatureDefinition> createOneHotFeatures(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                FeatureDefinition.of(
                    "c" + i, ValueType.FLOAT64, "string(int(x)) == '" + i + "' ? 1.0 : 0.0"))
        .toList();
  }
}
