package dev.genlock.store.materialization;

import static dev.genlock.store.materialization.ShardFixture.SOURCE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.DataVersion.State;
import dev.genlock.core.row.KeyHash;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.store.materialization.ShardFixture.Result;
import dev.genlock.store.materialization.ShardFixture.Row;
import dev.genlock.store.materialization.row.Write;
import dev.genlock.store.materialization.write.ShardRole;
import dev.genlock.store.state.PendingKeys;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DataVersionTest {
  @AutoClose private final ShardFixture shard = new ShardFixture();

  @Test
  void loadIsInvisibleUntilItsSwitchWhichMakesEveryKeyPending() {
    shard.push(new Row(1, 10, 1.0), new Row(2, 10, 2.0));
    shard.write(Write.Kind.SNAPSHOT, shard.beginLoad(20), new Row(1, 5, 10.0), new Row(3, 5, 30.0));
    assertThat(PendingKeys.collect(List.of(shard.log.getLast()))).isSameAs(PendingKeys.NONE);
    shard.setStagedState(State.MERGING);
    shard.runUntilIdle();
    assertValues(1.0, 2.0, null);

    shard.setStagedState(State.SWITCHING);
    shard.runStep();
    assertValues(10.0, null, 30.0);
    assertThat(
            PendingKeys.collect(List.of(shard.log.getLast()))
                .contains(SOURCE_ID, KeyHash.computeInt64(99)))
        .isTrue();
  }

  @Test
  void newVersionKeepsTheRowsWrittenBeforeAndDuringItsLoad() {
    shard.push(new Row(1, 30, 1.0), new Row(3, 10, 3.0), new Row(4, 10, 4.0));
    int token = shard.beginLoad(20);
    shard.push(new Row(2, 30, 2.0));
    shard.write(
        Write.Kind.SNAPSHOT,
        token,
        new Row(1, 20, 10.0),
        new Row(2, 20, 20.0),
        new Row(4, 20, 40.0));
    NodeMessage.DataVersionReady report = shard.seal();

    assertValues(1.0, 2.0, null, 40.0);
    assertThat(
            List.of(report.freshRowCount(), report.deletedFreshRowCount(), report.keptRowCount()))
        .containsExactly(4L, 1L, 2L);
  }

  @Test
  void abandonedLoadLeavesNoRowsAndItsWritesAreFenced() {
    shard.push(new Row(1, 10, 1.0));
    Set<String> before = ShardFixture.listRows(shard.state);
    int token = shard.beginLoad(20);
    shard.write(Write.Kind.SNAPSHOT, token, new Row(2, 20, 2.0));
    Result late = shard.submit(Write.Kind.SNAPSHOT, token, SOURCE_ID, new Row(3, 20, 3.0));
    shard.beginLoad(20);
    shard.runUntilIdle();

    assertThat(late.failure.getCode()).isEqualTo(ErrorCode.WRITER_FENCED);
    assertThat(ShardFixture.listRows(shard.state)).isEqualTo(before);
  }

  @Test
  void rollbackRestoresTheWritesThatTheBadVersionIgnored() {
    shard.replace(10, new Row(1, 10, 1.0), new Row(2, 10, 2.0), new Row(3, 10, 3.0));
    shard.replace(100, new Row(1, 100, -1.0), new Row(4, 100, -4.0));
    assertThat(shard.push(new Row(2, 50, 20.0), new Row(3, 200, 30.0), new Row(1, 5, 0.5)).stream())
        .containsExactly(0, 2);
    assertValues(-1.0, null, 30.0, -4.0);

    shard.rollBack(1);
    assertValues(1.0, 20.0, 30.0, null);
    shard.rollBack(2);
    assertValues(-1.0, null, 30.0, -4.0);
  }

  @Test
  void rollbackOverTwoVersionsKeepsTheWritesOfEach() {
    shard.replace(10, new Row(1, 10, 1.0));
    shard.replace(20, new Row(4, 20, -4.0));
    shard.push(new Row(2, 25, 2.0));
    shard.replace(30, new Row(4, 30, -4.0));
    shard.push(new Row(3, 15, 3.0));
    shard.rollBack(1);
    assertValues(1.0, 2.0, 3.0, null);
  }

  @Test
  void olderSnapshotReplacesANewerOneAndRecoversTheWritesThatItHid() {
    shard.push(new Row(2, 50, 2.0));
    shard.replace(100, new Row(1, 100, -1.0), new Row(3, 100, -3.0));
    shard.replace(10, new Row(1, 10, 1.0));
    assertValues(1.0, 2.0, null);
  }

  @Test
  void viewThatStartsDuringALoadIsCompleteInBothVersions() {
    shard.push(new Row(1, 10, 1.0));
    shard.write(Write.Kind.SNAPSHOT, shard.beginLoad(20), new Row(2, 20, 2.0));
    shard.addView(9, SOURCE_ID, List.of(FeatureDefinition.of("x", ValueType.FLOAT64, null)));
    shard.runUntilIdle();
    assertThat(shard.readFeature(shard.cache, 9, 1)).isEqualTo(1.0);
    shard.seal();
    assertThat(shard.readFeature(shard.cache, 9, 2)).isEqualTo(2.0);
  }

  /** The registry does not wait for the new shards of a reshard before it seals a version. */
  @Test
  void idleShardThatMissesASwitchArchivesTheRowsOfThatVersion() {
    shard.role = ShardRole.IDLE;
    shard.write(Write.Kind.SNAPSHOT, shard.beginLoad(10), new Row(1, 10, 1.0));
    shard.finishSwitch();
    shard.beginLoad(20);
    shard.finishSwitch();
    shard.runUntilIdle();
    assertThat(shard.read(1)).isNull();

    shard.role = ShardRole.STABLE;
    shard.rollBack(1);
    assertValues(1.0);
  }

  @Test
  void archiveThatLeavesTheImageIsDropped() {
    shard.push(new Row(1, 10, 1.0));
    shard.replace(20);
    assertThat(shard.state.getArchiveIds()).containsExactly(SOURCE_ID);
    shard.changeVersions(version -> version.state() == State.ARCHIVED ? null : version);
    shard.runUntilIdle();
    assertThat(ShardFixture.listRows(shard.state)).isEmpty();
  }

  @Test
  void rollbackRestoresCostlyWritesThatEqualLoadedRows() {
    shard.addStoredView();
    loadAndPush(new Row(1, 50, 1.0), new Row(2, 50, 2.0));

    shard.rollBack(0);

    assertValues(1.0, 2.0);
  }

  @Test
  void exactRepeatOfALoadedRowIsNotCountedAsSuperseded() {
    assertThat(loadAndPush(new Row(1, 50, 1.0)).supersededRows.cardinality()).isZero();
  }

  @Test
  void futureRowOfAReplacedLoadIsNotCopiedByAWriteThatLosesToIt() {
    shard.replace(1240, new Row(1, 1240, -1.0));
    shard.write(Write.Kind.SNAPSHOT, shard.beginLoad(900), new Row(1, 900, 1.0));
    shard.push(new Row(1, 1020, 2.0));
    shard.seal();

    assertValues(2.0);
  }

  @Test
  void futureRowThatLosesDuringABackfillLeavesNoStagedRecordWithoutTheColumn() {
    shard.push(new Row(1, 1240, 1.0));
    shard.addView(ShardFixture.STORED_VIEW_ID, SOURCE_ID, ShardFixture.createStoredFeatures(2));
    // The backfill begins, and waits for memory.
    shard.isMemoryFull = true;
    shard.runUntilIdle();
    shard.beginLoad(900);
    shard.push(new Row(1, 1100, -1.0));
    shard.isMemoryFull = false;
    shard.runUntilIdle();
    shard.seal();

    assertThat(shard.readFeature(shard.state, ShardFixture.STORED_VIEW_ID, 1)).isEqualTo(2.0);
  }

  /** Loads {@code rows} as of second 100, and then pushes them with the same created times. */
  private Result loadAndPush(Row... rows) {
    byte[] block = shard.encodeRows(SOURCE_ID, rows);
    shard.submit(Write.Kind.SNAPSHOT, shard.beginLoad(100), block);
    shard.runUntilIdle();
    shard.seal();
    Result push = shard.submit(Write.Kind.PUSH, 0, block);
    shard.runUntilIdle();
    assertThat(push.isDone).isTrue();
    return push;
  }

  private void assertValues(Double... expected) {
    assertThat(IntStream.rangeClosed(1, expected.length).mapToObj(shard::read))
        .containsExactly(expected);
  }
}
