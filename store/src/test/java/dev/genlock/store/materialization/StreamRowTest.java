package dev.genlock.store.materialization;

import static dev.genlock.store.materialization.ShardFixture.SOURCE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.DataVersion;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.PartitionTags;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.core.row.StreamOrigin;
import dev.genlock.store.materialization.ShardFixture.Row;
import dev.genlock.store.materialization.dataversion.VersionMerge;
import dev.genlock.store.materialization.row.LatestRowOperator;
import dev.genlock.store.materialization.row.MergeOperator;
import dev.genlock.store.materialization.row.RowSlice;
import dev.genlock.store.materialization.row.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All rows are dated within the first millisecond of second 900, unless a test says otherwise. */
class StreamRowTest {
  private static final long START_MICROS = 900_000_000;

  @AutoClose private final ShardFixture shard = new ShardFixture();

  @Test
  void laterOffsetWinsOverLaterMicrosecondsAndOverAPush() {
    assertThat(write(encodeRecord(700, 1, 1.0))).isTrue();
    assertThat(write(encodeRecord(100, 2, 2.0))).isTrue();
    assertThat(write(encodeRecord(700, 1, 1.0))).isFalse();
    assertThat(write(encodePush(999, 3.0))).isFalse();
    assertThat(write(encodeRecord(100, 2, 2.0))).as("a repeat of the winner").isTrue();
    assertThat(shard.read(1)).isEqualTo(2.0);

    assertThat(write(encodePush(1000, 4.0))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void asOfTimeHidesNoRowThatIsDatedLaterInItsMillisecond(boolean hasStreamOrigin) {
    shard.replace(900, new Row(1, 900, 1.0));
    assertThat(write(hasStreamOrigin ? encodeRecord(-1, 1, 2.0) : encodePush(0, 2.0))).isFalse();
    assertThat(write(hasStreamOrigin ? encodeRecord(1, 2, 3.0) : encodePush(1, 3.0))).isTrue();
    assertThat(shard.read(1)).isEqualTo(3.0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void deleteAtTheAsOfTimeRemovesTheLaterDatedRowThatItFollows(int recordsBeforeTheLoad) {
    List<byte[]> records = List.of(encodeRecord(300, 1, 2.0), encodeRecord(0, 2, null));
    records.subList(0, recordsBeforeTheLoad).forEach(this::write);
    shard.replace(900, new Row(1, 900, 1.0));
    records.subList(recordsBeforeTheLoad, 2).forEach(this::write);
    assertThat(shard.read(1)).isNull();

    assertThat(write(records.getFirst())).isFalse();
    shard.rollBack(0);
    assertThat(shard.read(1)).isNull();
  }

  @Test
  void stagedVersionGetsTheLastRecordOfTheMillisecondOfItsAsOfTime() {
    write(encodeRecord(0, 2, null));
    shard.write(Write.Kind.SNAPSHOT, shard.beginLoad(900), new Row(1, 800, 1.0));
    shard.setStagedState(DataVersion.State.MERGING);
    shard.runUntilIdle();
    assertThat(write(encodeRecord(300, 1, 2.0))).isFalse();
    shard.seal();

    assertThat(write(encodeRecord(300, 1, 2.0))).isFalse();
    assertThat(shard.read(1)).isNull();
  }

  @Test
  void recordThatArrivesAfterItsSuccessorAtTheAsOfTimeIsNotServed() {
    shard.replace(900);
    write(encodeRecord(0, 2, null));
    write(encodeRecord(300, 1, 2.0));

    assertThat(shard.read(1)).isNull();
  }

  @Test
  void rollbackServesNoRecordWhoseSuccessorIsDatedAtItsAsOfTime() {
    shard.replace(900);
    shard.replace(950);
    write(encodeRecord(300, 1, 2.0));
    write(encodeRecord(0, 2, null));

    shard.rollBack(1);

    assertThat(shard.read(1)).isNull();
  }

  @Test
  void erasureCoversTheStreamRowsOfItsMillisecondButNoLaterPush() {
    write(encodeRecord(700, 1, 1.0));
    shard.addErasure(1, START_MICROS, true);
    shard.runUntilIdle();

    assertThat(write(encodeRecord(999, 2, 2.0))).isFalse();
    assertThat(ShardFixture.listRows(shard.state)).isEmpty();
    assertThat(write(encodePush(1, 3.0))).isTrue();
  }

  @Test
  void statedOrderTimeDecidesOverTheEventTime() {
    shard.replace(950, new Row(1, 950, 1.0));
    assertThat(write(encodeChange(990, 940, 1, 2.0))).isFalse();
    assertThat(write(encodeChange(990, 960, 2, 3.0))).isTrue();
    assertThat(write(encodeChange(800, 970, 3, 4.0))).isTrue();
    assertThat(shard.read(1)).isEqualTo(4.0);

    shard.addErasure(1, START_MICROS, true);
    shard.runUntilIdle();
    assertThat(shard.projectRecord(1)).isZero();
    assertThat(write(encodeChange(990, 970, 2, 3.0))).as("an earlier offset").isFalse();
  }

  @Test
  void fedGenerationOrdersRecordsAndCorrectionsAlike() {
    shard.addSource(3, ShardFixture.createSource(null, "x", "added"), SOURCE_ID);
    for (int offset : new int[] {2, 1}) {
      write(
          shard.editRows(
              shard.encodeRows(3, new Row(1, 900, (double) offset)),
              row -> StreamOrigin.markRow(row, row.length, 7, offset)));
    }
    assertThat(shard.read(1)).isEqualTo(2.0);

    shard.send(shard.prepareCorrection(3, new Row(1, 800, 3.0)));
    assertThat(shard.read(1)).isEqualTo(3.0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9})
  void recordOfAnotherPartitionIsRefusedUntilItHasNoTag(int offset) {
    write(encodeTaggedRecord(SOURCE_ID, 0, 5, 1.0));

    for (int attempt = 0; attempt < 2; attempt++) {
      assertRefused(encodeTaggedRecord(SOURCE_ID, 4095, offset, 2.0), "in partition 4095");
    }
    assertThat(shard.read(1)).isEqualTo(1.0);
    assertThat(write(encodeTaggedRecord(SOURCE_ID, 0, 6, 3.0))).isTrue();
    assertThat(write(encodeRecord(0, 7, 4.0))).isTrue();
  }

  @Test
  void fedGenerationRefusesARecordOfAnotherPartition() {
    write(encodeTaggedRecord(SOURCE_ID, 0, 5, 1.0));
    shard.addSource(3, ShardFixture.createSource(null, "x", "added"), SOURCE_ID);

    assertRefused(encodeTaggedRecord(3, 1, 9, 2.0), "in partition 1");
    assertThat(shard.read(1)).isEqualTo(1.0);
  }

  @Test
  void stagedVersionRefusesARecordOfAnotherPartition() {
    shard.replace(950);
    shard.beginLoad(800);
    write(encodeTaggedRecord(SOURCE_ID, 0, 5, 1.0));

    assertRefused(encodeTaggedRecord(SOURCE_ID, 1, 9, 2.0), "in partition 1");
  }

  @Test
  void rollbackIsRefusedIfALoadHidTiedRecordsOfTwoPartitions() {
    shard.replace(950);
    write(encodeTaggedRecord(SOURCE_ID, 0, 5, 1.0));
    write(encodeTaggedRecord(SOURCE_ID, 1, 9, 2.0));

    shard.beginRollback(0);
    shard.setStagedState(DataVersion.State.MERGING);
    shard.runUntilIdle();

    VersionMerge merge = shard.producer.background.getMerges().getFirst();
    assertThat(merge.isCommitted()).isFalse();
    assertThat(merge.findFailure())
        .hasMessageContainingAll("in partition 0 and in partition 1", "--mode replace");
  }

  @Test
  void rollbackServesTheLastHiddenRecordOfOnePartition() {
    shard.replace(950);
    write(encodeTaggedRecord(SOURCE_ID, 1, 9, 2.0));
    write(encodeTaggedRecord(SOURCE_ID, 1, 5, 1.0));

    shard.rollBack(0);

    assertThat(shard.read(1)).isEqualTo(2.0);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "3, true"})
  void checkedDeleteIsContestedIfItWouldReplaceALaterRecord(long rowTie, boolean isContested) {
    write(
        shard.editRows(
            encodePush(0, 1.0), row -> StreamOrigin.markRow(row, row.length, rowTie, 0)));
    byte[] delete =
        shard.editRows(
            encodePush(5000, null),
            row ->
                StreamOrigin.replaceTag(
                    StreamOrigin.markRow(row, row.length, 2, 0), PartitionTags.CHECKED));

    ShardFixture.Result result = shard.submit(Write.Kind.MERGE, 0, delete);
    shard.runUntilIdle();

    assertThat(result.supersededRows.get(2)).isEqualTo(isContested);
    assertThat(shard.read(1)).isEqualTo(isContested ? Double.valueOf(1.0) : null);
  }

  private byte[] encodeTaggedRecord(int sourceId, int partition, long offset, double x) {
    int tag = PartitionTags.encodePartition(partition);
    return shard.editRows(
        shard.encodeRows(sourceId, new Row(1, 900, x)),
        row -> StreamOrigin.markRow(row, row.length, START_MICROS, 0, offset, tag));
  }

  private void assertRefused(byte[] block, String expectedPartition) {
    ShardFixture.Result result = shard.submit(Write.Kind.MERGE, 0, block);
    shard.runUntilIdle();
    assertThat(result.failure)
        .isNotNull()
        .hasMessageContainingAll("in partition 0 and " + expectedPartition, "tie_order: timestamp");
  }

  @Test
  void operatorGivesOneResultForEveryOrderAndRepetition() {
    MergeOperator operator = new LatestRowOperator();
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      List<byte[]> rows = new ArrayList<>();
      for (int index = 0; index < 4; index++) {
        byte[] row = new byte[RowHeader.SOURCE_HEADER_SIZE + 1];
        row[RowHeader.FLAGS_OFFSET] = RowHeader.SOURCE_FLAG;
        row[RowHeader.SOURCE_HEADER_SIZE] = (byte) index;
        LittleEndian.putLong(row, RowHeader.EVENT_TIME_OFFSET, 400L * random.nextInt(4));
        rows.add(
            switch (random.nextInt(3)) {
              case 0 -> StreamOrigin.markRow(row, row.length, random.nextInt(2), random.nextInt(3));
              case 1 -> RowTrailer.setTrailer(row, 0, row.length, 1200, 1 + random.nextInt(2));
              default -> row;
            });
      }
      RowSlice expected = mergeRows(operator, rows);
      rows.addAll(List.copyOf(rows));
      Collections.shuffle(rows, random);
      RowSlice left = mergeRows(operator, rows.subList(0, 3));
      RowSlice right = mergeRows(operator, rows.subList(3, 8));

      RowSlice merged = mergeRows(operator, List.of(left.bytes, right.bytes));

      assertThat(merged.readPosition()).as("seed %d", seed).isEqualTo(expected.readPosition());
      assertThat(merged.compareRow(expected)).isZero();
    }
  }

  private static RowSlice mergeRows(MergeOperator operator, List<byte[]> rows) {
    RowSlice stored = new RowSlice().setRow(rows.getFirst());
    for (byte[] bytes : rows) {
      RowSlice row = new RowSlice().setRow(bytes);
      stored = operator.merge(row, stored) == MergeOperator.Outcome.REPLACES ? row : stored;
    }
    return stored;
  }

  private byte[] encodePush(long micros, @Nullable Double x) {
    return shard.editRows(
        shard.encodeRows(SOURCE_ID, new Row(1, 0, x)),
        row -> {
          LittleEndian.putLong(row, RowHeader.EVENT_TIME_OFFSET, START_MICROS + micros);
          return row;
        });
  }

  private byte[] encodeRecord(long micros, long offset, @Nullable Double x) {
    return shard.editRows(
        encodePush(micros, x), row -> StreamOrigin.markRow(row, row.length, 0, offset));
  }

  private byte[] encodeChange(long eventSeconds, long orderSeconds, long offset, double x) {
    return shard.editRows(
        shard.encodeRows(SOURCE_ID, new Row(1, eventSeconds, x)),
        row -> StreamOrigin.markRow(row, row.length, orderSeconds * 1_000_000, 0, offset));
  }

  /** Returns whether the row is served. */
  private boolean write(byte[] block) {
    ShardFixture.Result result = shard.submit(Write.Kind.PUSH, 0, block);
    shard.runUntilIdle();
    assertThat(result.failure).isNull();
    return result.supersededRows.isEmpty();
  }
}
