package dev.genlock.store.materialization;

import static dev.genlock.store.materialization.ShardFixture.SOURCE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.row.KeyHash;
import dev.genlock.store.materialization.ShardFixture.Result;
import dev.genlock.store.materialization.ShardFixture.Row;
import dev.genlock.store.materialization.dataversion.VersionMerge;
import dev.genlock.store.materialization.row.Write;
import dev.genlock.store.materialization.write.ShardRole;
import dev.genlock.store.state.BatchLimits;
import dev.genlock.store.state.PendingKeys;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.StateScan;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SweeperTest {
  @AutoClose private final ShardFixture shard = new ShardFixture();

  @Test
  void expiredRowsAndTombstonesLeaveEveryTableAndStayOut() {
    shard.changeSource(
        source -> source.withDefinition(ShardFixture.createSource(Duration.ofSeconds(100), "x")));
    shard.push(new Row(1, 950, 1.0), new Row(2, 950, null), new Row(3, 1000, 3.0));
    shard.nowSeconds = 1100;
    shard.sweepExpiredRows();
    assertThat(ShardFixture.listRows(shard.state))
        .hasSize(1)
        .allMatch(row -> row.startsWith("key 3 "));
    assertThat(ShardFixture.listRows(shard.cache)).hasSize(1);
    assertThat(
            PendingKeys.collect(List.of(shard.log.getLast()))
                .contains(SOURCE_ID, KeyHash.computeInt64(1)))
        .isTrue();

    // The next primary's clock is behind.
    shard.nowSeconds = 1000;
    assertThat(shard.push(new Row(2, 940, 2.0)).cardinality()).isOne();
    assertThat(shard.read(2)).isNull();
  }

  /** The registry may have lengthened the retention up to a lease ago. */
  @Test
  void rowsThatExpiredWithinALeaseAreNeitherRemovedNorOmittedByARollback() {
    shard.changeSource(
        source -> source.withDefinition(ShardFixture.createSource(Duration.ofSeconds(100), "x")));
    shard.push(new Row(1, 946, 1.0), new Row(2, 947, 2.0));
    shard.replace(950, new Row(3, 946, 3.0), new Row(4, 947, 4.0));
    shard.nowSeconds = 1050;
    shard.sweepExpiredRows();
    assertThat(shard.read(3)).isNull();
    assertThat(shard.read(4)).isEqualTo(4.0);
    shard.rollBack(0);
    assertThat(shard.read(1)).isNull();
    assertThat(shard.read(2)).isEqualTo(2.0);
  }

  @Test
  void writeThatAnErasureDropsRemovesTheOlderRowBeforeTheSweep() {
    shard.push(new Row(1, 940, 1.0), new Row(2, 940, 2.0));
    shard.hasLease = false;
    shard.addErasure(1);
    shard.runUntilIdle();
    assertThat(shard.read(1)).isEqualTo(1.0);

    assertThat(shard.push(new Row(1, 950, 3.0)).cardinality()).isOne();

    assertThat(shard.read(1)).isNull();
    assertThat(shard.read(2)).isEqualTo(2.0);
  }

  @Test
  void nodeWithoutALeaseNeitherRemovesNorMergesRows() {
    shard.changeSource(
        source -> source.withDefinition(ShardFixture.createSource(Duration.ofSeconds(100), "x")));
    shard.push(new Row(1, 940, 1.0));
    shard.replace(950, new Row(2, 950, 2.0));
    shard.beginRollback(0);
    shard.hasLease = false;
    shard.nowSeconds = 1100;
    shard.sweepExpiredRows();
    shard.push(new Row(3, 1100, 3.0));
    assertThat(shard.read(2)).isEqualTo(2.0);

    shard.changeSource(
        source -> source.withDefinition(ShardFixture.SOURCE).withRowsExpiredBefore(900_000_000));
    shard.hasLease = true;
    shard.seal();
    assertThat(shard.read(1)).isEqualTo(1.0);
  }

  @Test
  void pageThatAMergeReadBeforeALongerRetentionRestoresNoRemovedRow() {
    shard.addView(
        3,
        SOURCE_ID,
        List.of(FeatureDefinition.of("y", ValueType.BOOL, "string(x).matches('^[0-9]')")));
    shard.changeSource(
        source -> source.withDefinition(ShardFixture.createSource(Duration.ofSeconds(100), "x")));
    shard.push(new Row(1, 950, 1.0));
    shard.beginLoad(900);
    shard.setStagedState(DataVersion.State.MERGING);
    while (shard.workerJobs.isEmpty()) {
      shard.runStep();
    }
    Runnable delayedJob = shard.workerJobs.removeFirst();
    shard.nowSeconds = 1100;
    shard.sweepExpiredRows();
    assertThat(shard.read(1)).isNull();

    shard.changeSource(
        source -> source.withDefinition(ShardFixture.SOURCE).withRowsExpiredBefore(1_000_000_000));
    delayedJob.run();
    shard.runUntilIdle();
    shard.seal();

    assertThat(shard.read(1)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergeThatOmitsAnExpiredRowRemovesTheReplayThatItHadSuperseded(boolean isLengthened) {
    shard.push(new Row(1, 920, null));
    shard.replace(950);
    shard.beginLoad(900);
    shard.push(new Row(1, 910, 1.0));
    shard.nowSeconds = 1100;
    shard.changeSource(
        source ->
            isLengthened
                ? source.withRowsExpiredBefore(1_000_000_000)
                : source.withDefinition(ShardFixture.createSource(Duration.ofSeconds(100), "x")));
    shard.seal();

    assertThat(shard.read(1)).isNull();
  }

  @Test
  void writesThatAnEarlierRetentionExpiredStayIgnored() {
    shard.changeSource(source -> source.withRowsExpiredBefore(900_000_000));
    assertThat(shard.push(new Row(1, 899, 1.0), new Row(2, 900, 2.0)).stream()).containsExactly(0);
    shard.replace(900, new Row(1, 899, 1.0));
    assertThat(shard.read(1)).isEqualTo(1.0);
  }

  @Test
  void rowThatExpiresDuringALoadLeavesTheStagedVersionToo() {
    shard.changeSource(
        source -> source.withDefinition(ShardFixture.createSource(Duration.ofSeconds(100), "x")));
    shard.beginLoad(900);
    shard.push(new Row(1, 950, 1.0));
    shard.nowSeconds = 1100;
    shard.sweepExpiredRows();
    assertThat(ShardFixture.listRows(shard.state)).isEmpty();
  }

  @Test
  void rollbackSkipsTheWrittenRowsThatAnEarlierRetentionExpired() {
    shard.push(new Row(1, 899, 1.0), new Row(2, 900, 2.0));
    shard.replace(950);
    shard.changeSource(source -> source.withRowsExpiredBefore(900_000_000));
    shard.rollBack(0);
    assertThat(shard.read(1)).isNull();
    assertThat(shard.read(2)).isEqualTo(2.0);
  }

  @Test
  void rollbackAfterALongerRetentionRestoresNoLoadedRowWhoseTombstoneExpired() {
    shard.replace(800, new Row(1, 800, 1.0));
    shard.replace(810, new Row(1, 810, 2.0));
    shard.push(new Row(1, 820, null));
    shard.changeSource(
        source -> source.withDefinition(ShardFixture.createSource(Duration.ofSeconds(100), "x")));
    shard.sweepExpiredRows();
    shard.changeSource(
        source -> source.withDefinition(ShardFixture.SOURCE).withRowsExpiredBefore(900_000_000));

    shard.rollBack(1);
    assertThat(shard.read(1)).isNull();
  }

  @Test
  void rollbackRestoresOldRowsThatWereLoadedAfterTheRetentionEnded() {
    shard.changeSource(source -> source.withRowsExpiredBefore(900_000_000));
    shard.replace(800, new Row(1, 800, 1.0));
    shard.replace(950);

    shard.rollBack(1);
    assertThat(shard.read(1)).isEqualTo(1.0);
  }

  @Test
  void rowsExpireOnlyOnceAReshardHasEnded() {
    shard.role = ShardRole.RESHARDING;
    shard.changeSource(
        source -> source.withDefinition(ShardFixture.createSource(Duration.ofSeconds(100), "x")));
    shard.push(new Row(1, 950, 1.0));
    shard.nowSeconds = 1100;
    shard.sweepExpiredRows();
    assertThat(shard.read(1)).isEqualTo(1.0);

    shard.role = ShardRole.STABLE;
    shard.changeSource(source -> source);
    shard.runUntilIdle();
    shard.sweepExpiredRows();
    assertThat(shard.read(1)).isNull();
  }

  @Test
  void switchServesNoRowThatAnExpiredOneHadSuperseded() {
    shard.changeSource(
        source -> source.withDefinition(ShardFixture.createSource(Duration.ofSeconds(100), "x")));
    shard.push(new Row(1, 990, 2.0));
    shard.beginLoad(900);
    shard.push(new Row(1, 980, 1.0));
    shard.nowSeconds = 1100;
    shard.seal();
    assertThat(shard.read(1)).isNull();
  }

  @Test
  void olderSnapshotRecoversNoWriteThatAnEarlierRetentionExpired() {
    shard.push(new Row(1, 800, 1.0));
    shard.changeSource(source -> source.withRowsExpiredBefore(900_000_000));
    shard.replace(950);
    shard.replace(700);
    assertThat(shard.read(1)).isNull();
  }

  @Test
  void erasureReachesTheServedStagedAndArchivedRows() {
    shard.push(new Row(1, 10, 1.0), new Row(2, 10, 2.0));
    shard.replace(20, new Row(1, 20, 1.0), new Row(2, 20, 2.0));
    shard.push(new Row(1, 1200, 1.0));
    shard.write(Write.Kind.SNAPSHOT, shard.beginLoad(30), new Row(1, 30, 1.0), new Row(2, 30, 2.0));
    shard.addErasure(1);
    assertThat(shard.producer.hasExecutedImage()).isFalse();
    shard.runUntilIdle();

    assertThat(shard.producer.hasExecutedImage()).isTrue();
    assertThat(ShardFixture.listRows(shard.state))
        .hasSize(3)
        .allMatch(row -> row.startsWith("key 2 "));
    assertThat(ShardFixture.listRows(shard.cache))
        .hasSize(2)
        .allMatch(row -> row.startsWith("key 2 "));
  }

  /** The merge skips an erased row, so the older one in the staged version must be gone too. */
  @Test
  void mergeEndsOnlyAfterTheErasuresThatFilteredIt() {
    shard.limits = new BatchLimits(1000, 100, 1000, 1000);
    shard.push(new Row(1, 40, 2.0));
    Row[] rows = IntStream.range(0, 500).mapToObj(key -> new Row(key, 30, 1.0)).toArray(Row[]::new);
    shard.write(Write.Kind.SNAPSHOT, shard.beginLoad(30), rows);
    shard.addErasure(1);
    shard.setStagedState(DataVersion.State.MERGING);
    do {
      shard.runStep();
    } while (shard.producer.background.getMerges().stream().noneMatch(VersionMerge::isCommitted));

    assertThat(shard.producer.hasExecutedImage()).isTrue();
  }

  @Test
  void erasureReadsAllArchivesFromDiskInOneStep() {
    for (int version = 1; version <= 8; version++) {
      long seconds = 10L * version;
      shard.replace(
          seconds,
          IntStream.range(0, 50).mapToObj(key -> new Row(key, seconds, 1.0)).toArray(Row[]::new));
    }
    ArrayDeque<Runnable> diskReads = new ArrayDeque<>();
    shard.archiveExecutor = diskReads::add;
    shard.addErasure(1);
    shard.runStep();
    assertThat(shard.producer.hasExecutedImage()).isFalse();

    while (!diskReads.isEmpty()) {
      diskReads.removeFirst().run();
    }
    shard.runStep();
    assertThat(shard.producer.hasExecutedImage()).isTrue();
  }

  @Test
  void longRoundScansMorePagesOfAMergeThatCopiesNoRow() {
    shard.limits = new BatchLimits(1000, 100, 1000, 1000);
    Row[] rows = IntStream.range(0, 500).mapToObj(key -> new Row(key, 30, 1.0)).toArray(Row[]::new);
    shard.push(rows);
    shard.write(Write.Kind.SNAPSHOT, shard.beginLoad(40), rows);
    shard.setStagedState(DataVersion.State.MERGING);
    int shortRoundStepCount = countMergeSteps();

    shard.restartProducer();
    shard.setEntryScale(5);
    assertThat(countMergeSteps()).isLessThan(shortRoundStepCount / 3);
  }

  private int countMergeSteps() {
    int stepCount = 0;
    do {
      shard.runStep();
      stepCount++;
    } while (shard.producer.background.getMerges().stream().noneMatch(VersionMerge::isCommitted));
    return stepCount;
  }

  @Test
  void replaysAndLoadsOfAnErasedKeyAreIgnored() {
    shard.addErasure(1);
    assertThat(shard.push(new Row(1, 1000, 1.0)).cardinality()).isOne();
    assertThat(shard.overwrite(new Row(1, 900, 1.0)).cardinality()).isOne();
    shard.replace(1000, new Row(1, 900, 1.0));
    assertThat(ShardFixture.listRows(shard.state)).isEmpty();
  }

  @Test
  void rowWrittenAfterAnErasureReplacesAFutureRowAndSurvivesTheSweep() {
    shard.limits = new BatchLimits(1000, 100, 1000, 1000);
    shard.push(
        IntStream.range(0, 500).mapToObj(key -> new Row(key, 1200, -1.0)).toArray(Row[]::new));
    IntStream.range(0, 10).forEach(shard::addErasure);
    shard.nowSeconds++;
    Result write =
        shard.submit(
            Write.Kind.PUSH,
            0,
            SOURCE_ID,
            IntStream.range(0, 10).mapToObj(key -> new Row(key, 1001, 1.0)).toArray(Row[]::new));
    shard.runStep();
    assertThat(write.isDone).isTrue();
    assertThat(shard.producer.hasExecutedImage()).isFalse();
    shard.runUntilIdle();
    assertThat(IntStream.range(0, 10).mapToObj(shard::read)).containsOnly(1.0);
  }

  @Test
  void replayOfAnErasedFutureRowIsIgnored() {
    eraseAndReplay(new Row(1, 1120, 1.0), () -> shard.addErasureAfterStoredRows(1));
    assertThat(shard.read(1)).isNull();
  }

  @Test
  void importedErasureKeepsARowThatWasDatedAndWrittenAfterIt() {
    shard.nowSeconds = 1060;
    shard.push(new Row(1, 1060, 1.0));
    // An import gives the record a new epoch, and keeps its time.
    shard.addErasure(1, 1_000_000_000, true);
    shard.nowSeconds = 2000;
    shard.runUntilIdle();
    assertThat(shard.read(1)).isEqualTo(1.0);
  }

  @Test
  void rollbackRestoresARowThatWasReplayedAfterItsErasureWasDropped() {
    eraseAndReplay(new Row(1, 10, 1.0), this::eraseArchivedRowAndDropErasure);
    shard.rollBack(0);
    assertThat(shard.read(1)).isEqualTo(1.0);
  }

  @Test
  void secondErasureReachesAReplicaThatRestartedAfterTheFirst() {
    ShardState restarted = shard.createState(true);
    eraseAndReplay(
        new Row(1, 10, 1.0),
        () -> {
          eraseArchivedRowAndDropErasure();
          StateScan checkpoint = new StateScan(shard.state, shard.log.size(), 1, true);
          restarted.restore(checkpoint.getHeader());
          while (!checkpoint.isFinished()) {
            restarted.loadChunk(checkpoint.readChunk(1000));
          }
          shard.log.clear();
        });
    shard.addErasure(1);
    shard.runUntilIdle();

    shard.log.forEach(restarted::apply);
    assertThat(ShardFixture.listRows(restarted)).isEmpty();
  }

  @Test
  void rollbackRestoresARowThatWasServedAfterTheRetentionWasLengthened() {
    shard.push(new Row(1, 800, 1.0));
    shard.changeSource(source -> source.withRowsExpiredBefore(900_000_000));
    shard.replace(950);
    shard.rollBack(0);
    assertThat(shard.read(1)).isEqualTo(1.0);
  }

  @Test
  void rollbackRestoresACorrectionBelowTheFloorOfAnEarlierRetention() {
    shard.changeSource(source -> source.withRowsExpiredBefore(900_000_000));
    shard.overwrite(new Row(1, 800, 1.0));
    shard.replace(950);
    shard.rollBack(0);
    assertThat(shard.read(1)).isEqualTo(1.0);
  }

  @Test
  void otherSpellingOfAnErasedKeyMatchesOnlyItsType() {
    shard.push(new Row(1, 10, 1.0), new Row(2, 10, 2.0));
    shard.addErasure(Erasure.qualifyName("restaurant", ValueType.INT64), 1, 20_000_000, true);
    shard.addErasure(Erasure.qualifyName("restaurant", ValueType.STRING), 2, 20_000_000, true);
    shard.runUntilIdle();
    assertThat(shard.read(1)).isNull();
    assertThat(shard.read(2)).isEqualTo(2.0);
  }

  /** Pushes {@code row} before and after {@code erasure}, with the same created time. */
  private void eraseAndReplay(Row row, Runnable erasure) {
    byte[] block = shard.encodeRows(SOURCE_ID, row);
    shard.submit(Write.Kind.PUSH, 0, block);
    shard.runUntilIdle();
    erasure.run();
    shard.runUntilIdle();
    shard.submit(Write.Kind.PUSH, 0, block);
    shard.runUntilIdle();
  }

  private void eraseArchivedRowAndDropErasure() {
    shard.replace(20);
    shard.addErasure(1);
    shard.runUntilIdle();
    shard.changeImage(
        editor -> List.copyOf(editor.erasures.getAll().keySet()).forEach(editor.erasures::remove));
  }
}
