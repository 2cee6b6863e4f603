package dev.genlock.store.materialization;

import static dev.genlock.store.materialization.ShardFixture.SOURCE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.ClusterVersion;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.store.materialization.ShardFixture.Row;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CorrectionTest {
  @AutoClose private final ShardFixture shard = new ShardFixture();

  @BeforeEach
  void raiseClusterVersion() {
    shard.changeImage(editor -> editor.raiseClusterVersion(ClusterVersion.RELEASE_0_3));
  }

  @Test
  void correctionReplacesANewerRowAndSurvivesItsReplay() {
    shard.push(new Row(1, 900, -1.0));
    assertThat(shard.overwrite(new Row(1, 800, 1.0)).isEmpty()).isTrue();
    assertThat(shard.push(new Row(1, 900, -1.0), new Row(1, 850, -2.0)).cardinality()).isEqualTo(2);
    assertThat(shard.read(1)).isEqualTo(1.0);
    shard.push(new Row(1, 901, 2.0));
    assertThat(shard.read(1)).isEqualTo(2.0);
  }

  @Test
  void streamContinuesBelowAReplacedRowFromTheFuture() {
    shard.push(new Row(1, 1240, -1.0));
    shard.overwrite(new Row(1, 990, 1.0));
    shard.push(new Row(1, 1010, 2.0));
    assertThat(shard.push(new Row(1, 1240, -1.0), new Row(1, 1005, -2.0)).cardinality())
        .isEqualTo(2);
    assertThat(shard.read(1)).isEqualTo(2.0);
  }

  @ParameterizedTest
  @CsvSource({"1100, 1240", "1240, 1100"})
  void correctionSurvivesTheReplayOfEveryRowFromTheFuture(long firstSeconds, long secondSeconds) {
    Row[] badRows = {
      new Row(1, firstSeconds, -1.0), new Row(1, secondSeconds, -2.0), new Row(1, 1200, -3.0)
    };
    Arrays.stream(badRows).forEach(shard::push);
    shard.replace(900);
    correctFrom(1100, new Row(1, 990, 1.0));
    assertThat(shard.push(badRows).cardinality()).isEqualTo(3);
    assertThat(shard.read(1)).isEqualTo(1.0);

    assertThat(shard.push(new Row(1, 1110, 2.0)).isEmpty()).isTrue();
    for (long nowSeconds : new long[] {1100, 1111, 1201, 2000}) {
      shard.nowSeconds = nowSeconds;
      assertThat(shard.push(badRows).cardinality()).isEqualTo(3);
      assertThat(shard.read(1)).isEqualTo(2.0);
    }
  }

  @Test
  void correctionSurvivesTheReplayOfAFutureRowThatADataVersionHides() {
    shard.push(new Row(1, 1100, -1.0));
    shard.replace(1200, new Row(1, 1200, -2.0));
    shard.push(new Row(1, 1240, -3.0));
    correctFrom(1201, new Row(1, 990, 1.0));
    assertThat(shard.push(new Row(1, 1100, -1.0)).cardinality()).isEqualTo(1);
    assertThat(shard.read(1)).isEqualTo(1.0);
  }

  @Test
  void correctionOfAFutureVersionsRowSurvivesARollbackAndAReplay() {
    shard.push(new Row(1, 1100, -1.0));
    shard.replace(1200, new Row(1, 1200, -2.0));
    correctFrom(1200, new Row(1, 990, 1.0));
    shard.rollBack(0);
    shard.push(new Row(1, 1100, -1.0));
    assertThat(shard.read(1)).isEqualTo(1.0);
  }

  @Test
  void correctionSurvivesAWriteOfAFutureVersionsRow() {
    shard.push(new Row(1, 1240, -1.0));
    shard.replace(1200, new Row(1, 1150, -2.0));
    correctFrom(1201, new Row(1, 990, 1.0));
    shard.push(new Row(1, 1150, -2.0));
    assertThat(shard.read(1)).isEqualTo(1.0);
  }

  @Test
  void futureRowThatLosesDuringALoadIsRememberedAfterTheSwitch() {
    shard.beginLoad(900);
    shard.push(new Row(1, 1240, -1.0), new Row(1, 1100, -2.0));
    shard.seal();
    shard.overwrite(new Row(1, 990, 1.0));
    shard.push(new Row(1, 1100, -2.0));
    assertThat(shard.read(1)).isEqualTo(1.0);
  }

  @Test
  void secondCorrectionSurvivesTheReplayOfFutureRowsThatReplacedTheFirst() {
    shard.push(new Row(1, 1240, -1.0));
    shard.overwrite(new Row(1, 990, 1.0));
    shard.push(new Row(1, 1100, -2.0), new Row(1, 1150, -3.0));
    correctFrom(1100, new Row(1, 995, 2.0));
    shard.push(new Row(1, 1240, -1.0), new Row(1, 1100, -2.0), new Row(1, 1150, -3.0));
    assertThat(shard.read(1)).isEqualTo(2.0);
  }

  @Test
  void repeatedWriteOfARowThatSupersededAFutureOneIsNotCounted() {
    byte[] newerRow = shard.encodeRows(SOURCE_ID, new Row(1, 1240, 2.0));
    shard.push(new Row(1, 1100, 1.0));
    for (int attempt = 0; attempt < 2; attempt++) {
      ShardFixture.Result result = shard.submit(Write.Kind.PUSH, 0, newerRow);
      shard.runUntilIdle();
      assertThat(result.supersededRows.isEmpty()).isTrue();
    }
  }

  @Test
  void secondCorrectionKeepsTheFirstOnesBarrier() {
    shard.push(new Row(1, 900, -1.0));
    shard.overwrite(new Row(1, 600, 1.0));
    shard.overwrite(new Row(1, 500, null));
    shard.push(new Row(1, 900, -1.0));
    assertThat(shard.read(1)).isNull();
  }

  @Test
  void repeatedCorrectionDoesNotReplaceALaterWrite() {
    long epoch = shard.openCorrection();
    shard.write(Write.Kind.CORRECTION, epoch, new Row(1, 800, 1.0));
    shard.push(new Row(1, 900, 2.0));
    shard.write(Write.Kind.CORRECTION, epoch, new Row(1, 800, 1.0));
    assertThat(shard.read(1)).isEqualTo(2.0);

    shard.replace(950, new Row(1, 950, 3.0));
    assertThat(shard.write(Write.Kind.CORRECTION, epoch, new Row(1, 800, 1.0)).failure.getCode())
        .isEqualTo(ErrorCode.CONFLICT);
    assertThat(shard.read(1)).isEqualTo(3.0);
  }

  @Test
  void delayedCorrectionLosesToALaterOne() {
    long earlierEpoch = shard.openCorrection();
    shard.overwrite(new Row(1, 800, 2.0));
    shard.write(Write.Kind.CORRECTION, earlierEpoch, new Row(1, 900, 1.0));
    assertThat(shard.read(1)).isEqualTo(2.0);
  }

  @Test
  void correctionAppliesBelowTheFloorAndIsNoProgress() {
    shard.replace(900, new Row(1, 900, -1.0));
    shard.overwrite(new Row(1, 800, 1.0));
    assertThat(shard.read(1)).isEqualTo(1.0);
    assertThat(shard.state.findTable(SOURCE_ID).getActivity()).isEmpty();
  }

  @Test
  void rollbackPrefersALaterWriteToAnArchivedCorrection() {
    shard.overwrite(new Row(1, 100, 1.0));
    shard.replace(200, new Row(1, 200, -1.0));
    shard.push(new Row(1, 300, 3.0));
    shard.rollBack(0);
    assertThat(shard.read(1)).isEqualTo(3.0);
  }

  @Test
  void futureRowThatLosesBetweenAMergesReadAndCopyIsRememberedAfterTheSwitch() {
    shard.addStoredView();
    shard.push(new Row(1, 1240, -1.0));
    shard.beginLoad(900);
    shard.setStagedState(DataVersion.State.MERGING);
    // The merge reads its page, and waits for a worker.
    while (shard.workerJobs.isEmpty()) {
      shard.runStep();
    }
    Runnable copyJob = shard.workerJobs.remove();
    ShardFixture.Result push = shard.submit(Write.Kind.PUSH, 0, SOURCE_ID, new Row(1, 1100, -2.0));
    while (!push.isDone) {
      shard.runStep();
      shard.runWorkers();
    }
    copyJob.run();
    shard.seal();
    shard.overwrite(new Row(1, 990, 1.0));
    shard.push(new Row(1, 1100, -2.0));
    assertThat(shard.read(1)).isEqualTo(1.0);
  }

  @Test
  void newRowIsServedAfterTheCorrectionOfTwoFutureRows() {
    shard.push(new Row(1, 1008, -1.0), new Row(1, 1280, -2.0));
    shard.overwrite(new Row(1, 1000, 1.0));
    shard.nowSeconds = 1010;
    shard.push(new Row(1, 1010, 2.0));
    assertThat(shard.read(1)).isEqualTo(2.0);
  }

  @Test
  void snapshotReplacesAnOlderRowThatFollowedTheCorrectionOfAFutureRow() {
    shard.push(new Row(1, 1240, -1.0));
    shard.overwrite(new Row(1, 1000, 1.0));
    shard.nowSeconds = 1012;
    shard.push(new Row(1, 1010, 2.0));
    shard.replace(1012, new Row(1, 1011, 3.0));
    assertThat(shard.read(1)).isEqualTo(3.0);
    shard.push(new Row(1, 1240, -1.0));
    assertThat(shard.read(1)).isEqualTo(3.0);
  }

  @Test
  void revokedRowStaysIgnoredAfterASnapshotHasDeletedItsKey() {
    shard.push(new Row(1, 1240, -1.0));
    shard.overwrite(new Row(1, 1000, 1.0));
    shard.nowSeconds = 1012;
    shard.replace(1012);
    shard.replace(1013);
    assertThat(shard.push(new Row(1, 1240, -1.0)).cardinality()).isOne();
    assertThat(shard.read(1)).isNull();
    assertThat(shard.projectRecord(1)).isZero();

    shard.addSurveyedErasure(1);
    shard.runUntilIdle();
    assertThat(ShardFixture.listRows(shard.state)).isEmpty();
  }

  @Test
  void mergeRestoresNoRevokedRowFromAnArchive() {
    shard.push(new Row(1, 1240, -1.0));
    shard.replace(900);
    shard.overwrite(new Row(1, 1000, 1.0));
    shard.nowSeconds = 2000;
    shard.replace(1500);
    shard.push(new Row(1, 1010, 2.0));

    shard.replace(1100, new Row(1, 1050, 3.0));
    assertThat(shard.read(1)).isEqualTo(3.0);
    shard.rollBack(0);
    assertThat(shard.read(1)).isEqualTo(2.0);
  }

  /** All rows are written between the survey that dates the erasure and its commit. */
  @Test
  void mergeRestoresNoRevokedRowAfterItsCorrectionWasErased() {
    shard.push(new Row(1, 1240, -1.0));
    shard.replace(900);
    shard.overwrite(new Row(1, 990, 1.0));
    shard.addErasure(1, 1_000_000_000, true);
    shard.runUntilIdle();

    shard.rollBack(0);
    assertThat(shard.read(1)).isNull();
  }

  @Test
  void correctionIsKeptUntilTheRowThatItRevokedHasExpired() {
    shard.changeSource(
        source -> source.withDefinition(ShardFixture.createSource(Duration.ofSeconds(100), "x")));
    shard.push(new Row(1, 1240, -1.0));
    shard.overwrite(new Row(1, 1000, 1.0));
    shard.nowSeconds = 1300;
    shard.sweepExpiredRows();
    assertThat(shard.push(new Row(1, 1240, -1.0)).cardinality()).isOne();

    shard.nowSeconds = 1350;
    shard.sweepExpiredRows();
    assertThat(shard.read(1)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void importedErasureLeavesACorrectedRowSuperseded(boolean isArchived) {
    shard.push(new Row(1, 990, -1.0));
    shard.overwrite(new Row(1, 800, 1.0));
    if (isArchived) {
      shard.replace(995);
    }
    shard.addErasure(1, 900_000_000, true);
    shard.runUntilIdle();

    assertThat(shard.push(new Row(1, 990, -1.0)).cardinality()).isOne();
    if (isArchived) {
      shard.rollBack(0);
    }

    assertThat(shard.projectRecord(1)).isZero();
    shard.push(new Row(1, 991, 2.0));
    assertThat(shard.read(1)).isEqualTo(2.0);
  }

  @Test
  void laterErasureRemovesThePlaceholderOfAnErasedCorrection() {
    shard.push(new Row(1, 990, -1.0));
    shard.overwrite(new Row(1, 800, 1.0));
    shard.addErasure(1, 900_000_000, true);
    shard.runUntilIdle();

    shard.addSurveyedErasure(1);
    shard.runUntilIdle();

    assertThat(ShardFixture.listRows(shard.state)).isEmpty();
  }

  @Test
  void correctionOfRelease2YieldsToNewRowsAndSurvivesReplays() {
    RowBlockReader row = new RowBlockReader(shard.encodeRows(SOURCE_ID, new Row(1, 990, 1.0)));
    row.next();
    byte[] corrected =
        RowTrailer.addTrailer(
            row.getBuffer(),
            row.getRowOffset(),
            row.getRowLength(),
            1,
            1_240_000_000,
            1_000_000_000);
    RowBlockWriter block = new RowBlockWriter();
    block.append(SOURCE_ID, row, corrected, 0, corrected.length);
    shard.state.loadChunk(block.toByteArray());
    shard.cache.loadChunk(block.toByteArray());

    for (int seconds : new int[] {1010, 1020}) {
      assertThat(shard.push(new Row(1, seconds, (double) seconds)).isEmpty()).isTrue();
      assertThat(
              shard
                  .push(new Row(1, 1240, -1.0), new Row(1, 995, -2.0), new Row(1, 1005, -3.0))
                  .cardinality())
          .isEqualTo(3);
      assertThat(shard.read(1)).isEqualTo(seconds);
    }
    correctFrom(1240, new Row(1, 990, 2.0));
  }

  @Test
  void correctionOfAFutureRowWaitsBelowClusterVersion3() {
    try (ShardFixture mixed = new ShardFixture()) {
      mixed.push(new Row(1, 1240, -1.0));
      long epoch = mixed.changeImage(_ -> {});
      assertThat(mixed.write(Write.Kind.CORRECTION, epoch, new Row(1, 990, 1.0)).failure)
          .hasMessageContaining("after 1970-01-01T00:20:40Z");
    }
  }

  /**
   * Checks that the correction is refused without effect until {@code seconds}, and then makes it.
   */
  private void correctFrom(long seconds, Row row) {
    long epoch = shard.openCorrection();
    Double before = shard.read(row.key());
    shard.nowSeconds = seconds - 1;
    assertThat(shard.write(Write.Kind.CORRECTION, epoch, row).failure.getCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(shard.read(row.key())).isEqualTo(before);
    shard.nowSeconds = seconds;
    assertThat(shard.write(Write.Kind.CORRECTION, epoch, row).failure).isNull();
  }
}
