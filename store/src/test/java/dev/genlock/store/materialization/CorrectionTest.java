package dev.genlock.store.materialization;

import static dev.genlock.store.materialization.ShardFixture.SOURCE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.store.materialization.ShardFixture.Correction;
import dev.genlock.store.materialization.ShardFixture.Row;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CorrectionTest {
  @AutoClose private final ShardFixture shard = new ShardFixture();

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
  void correctionOfAFutureVersionsRowSurvivesARollbackAndAReplay() {
    shard.push(new Row(1, 1100, -1.0));
    shard.replace(1200, new Row(1, 1200, -2.0));
    shard.nowSeconds = 1200;
    shard.overwrite(new Row(1, 990, 1.0));
    shard.rollBack(0);
    shard.push(new Row(1, 1100, -1.0));
    assertThat(shard.read(1)).isEqualTo(1.0);
  }

  /** A client sends the correction once the time of the stored row has come. */
  @Test
  void newRowIsServedAfterTheCorrectionOfTwoFutureRows() {
    shard.push(new Row(1, 1008, -1.0));
    shard.push(new Row(1, 1280, -2.0));
    shard.nowSeconds = 1280;
    shard.overwrite(new Row(1, 990, 1.0));

    shard.nowSeconds = 1281;
    assertThat(shard.push(new Row(1, 1281, 2.0)).isEmpty()).isTrue();
    shard.push(new Row(1, 1008, -1.0), new Row(1, 1280, -2.0));

    assertThat(shard.read(1)).isEqualTo(2.0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotReplacesAnOlderRowThatFollowedTheCorrectionOfAFutureRow(boolean isKeyInSnapshot) {
    shard.push(new Row(1, 1240, -1.0));
    shard.nowSeconds = 1240;
    shard.overwrite(new Row(1, 990, 1.0));
    shard.nowSeconds = 1243;
    shard.push(new Row(1, 1241, 2.0));

    shard.replace(1243, new Row(isKeyInSnapshot ? 1 : 2, 1242, 3.0));

    assertThat(shard.read(1)).isEqualTo(isKeyInSnapshot ? 3.0 : null);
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
  void mergeRestoresNoReplacedRowAfterItsCorrectionWasErased() {
    shard.push(new Row(1, 1240, -1.0));
    shard.replace(900);
    shard.nowSeconds = 1240;
    shard.overwrite(new Row(1, 990, 1.0));
    shard.addErasure(1, 1_000_000_000, true);
    shard.runUntilIdle();

    shard.rollBack(0);
    assertThat(shard.read(1)).isNull();
  }

  @Test
  void correctionIsKeptUntilTheRowThatItReplacedHasExpired() {
    shard.changeSource(
        source -> source.withDefinition(ShardFixture.createSource(Duration.ofSeconds(100), "x")));
    shard.push(new Row(1, 1240, -1.0));
    shard.nowSeconds = 1240;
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

    shard.addErasureAfterStoredRows(1);
    shard.runUntilIdle();

    assertThat(ShardFixture.listRows(shard.state)).isEmpty();
  }

  @Test
  void delayedOrRepeatedCorrectionReplacesAReplayButNoLaterWrite() {
    shard.push(new Row(1, 850, -1.0));
    Correction correction = shard.prepareCorrection(SOURCE_ID, new Row(1, 800, 1.0));
    shard.push(new Row(1, 850, -1.0));
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(shard.send(correction).supersededRows.isEmpty()).isTrue();
      assertThat(shard.read(1)).isEqualTo(1.0);
    }
    shard.push(new Row(1, 900, 2.0));
    assertThat(shard.send(correction).supersededRows.cardinality()).isOne();
    assertThat(shard.read(1)).isEqualTo(2.0);
  }

  @Test
  void delayedCorrectionLosesToALaterOneOfTheSameRow() {
    shard.push(new Row(1, 900, -1.0));
    Correction earlier = shard.prepareCorrection(SOURCE_ID, new Row(1, 850, 1.0));
    shard.overwrite(new Row(1, 800, 2.0));
    shard.send(earlier);
    assertThat(shard.read(1)).isEqualTo(2.0);
  }

  @ParameterizedTest
  @ValueSource(ints = {SOURCE_ID, 3})
  void correctionIsRefusedOnceANewerSnapshotOfAnyFedGenerationCoversIt(int sourceId) {
    shard.addSource(3, ShardFixture.createSource(null, "x", "added"), SOURCE_ID);
    Correction covered = shard.prepareCorrection(sourceId, new Row(1, 990, 1.0));
    Correction later = shard.prepareCorrection(sourceId, new Row(1, 996, 3.0));
    shard.replace(995, new Row(1, 900, 2.0));

    assertThat(shard.send(covered).failure.getCode()).isEqualTo(ErrorCode.CONFLICT);
    assertThat(shard.read(1)).isEqualTo(2.0);
    assertThat(shard.send(later).failure).isNull();
    assertThat(shard.read(1)).isEqualTo(3.0);
  }

  @Test
  void repeatDoesNotUndoAnExpiredDeleteAfterTheRetentionIsRemoved() {
    shard.changeSource(
        source -> source.withDefinition(ShardFixture.createSource(Duration.ofSeconds(100), "x")));
    Correction correction = shard.prepareCorrection(SOURCE_ID, new Row(1, 990, 1.0));
    shard.send(correction);
    shard.push(new Row(1, 995, null));
    shard.nowSeconds = 1200;
    shard.sweepExpiredRows();
    assertThat(ShardFixture.listRows(shard.state)).isEmpty();
    shard.changeSource(
        source -> source.withDefinition(ShardFixture.SOURCE).withRowsExpiredBefore(1_100_000_000));

    assertThat(shard.send(correction).supersededRows.cardinality()).isOne();
    assertThat(shard.read(1)).isNull();
    shard.overwrite(new Row(1, 990, 1.0));
    assertThat(shard.read(1)).as("a correction that follows the change").isEqualTo(1.0);
  }
}
