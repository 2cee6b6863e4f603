package dev.genlock.store.materialization;

import static dev.genlock.store.materialization.ShardFixture.SOURCE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.StreamOrigin;
import dev.genlock.store.materialization.ShardFixture.Row;
import dev.genlock.store.materialization.row.Write;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores rows with the trailers that releases 0.2.0 and 0.3.0 stored. */
class LegacyTrailerTest {
  private static final long SECOND = 1_000_000;
  private static final long NO_BARRIER = Long.MIN_VALUE;
  private static final long NO_SUPERSEDED_TIME = Long.MAX_VALUE;
  private static final long REVOKED_TIME = Long.MAX_VALUE - 990 * SECOND;

  @AutoClose private final ShardFixture shard = new ShardFixture();

  @Test
  void correctionSurvivesAReplayOfStreamOriginAndYieldsToANewCorrection() {
    restore(new Row(1, 800, 1.0), 5000, 900 * SECOND, NO_SUPERSEDED_TIME);
    pushStreamRow(new Row(1, 900, -1.0), 1);
    assertThat(shard.read(1)).isEqualTo(1.0);

    shard.overwrite(new Row(1, 700, 2.0));
    assertThat(shard.read(1)).isEqualTo(2.0);
  }

  @Test
  void rowThatFollowedTheCorrectionOfAFutureRowBeatsBothInARollback() {
    shard.push(new Row(1, 990, -1.0));
    shard.replace(700);
    restore(new Row(1, 800, 1.0), 7, 810 * SECOND, REVOKED_TIME);
    restore(new Row(1, 820, 2.0), 7, NO_BARRIER, REVOKED_TIME);
    assertThat(shard.read(1)).isEqualTo(2.0);

    shard.rollBack(0);
    assertThat(shard.push(new Row(1, 990, -1.0)).cardinality()).isOne();
    assertThat(shard.read(1)).isEqualTo(2.0);
    assertThat(shard.push(new Row(1, 991, 3.0)).isEmpty()).isTrue();
  }

  /** Release 0.3.0 passed a revoked time on to the loaded row, or to a placeholder for it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackUndoesALoadedRowThatHoldsARevokedTime(boolean isKeyInSnapshot) {
    restore(new Row(1, 800, null), 7, 810 * SECOND, REVOKED_TIME);
    restore(new Row(2, 820, 1.0), 7, NO_BARRIER, REVOKED_TIME);
    shard.replace(900);
    restore(new Row(1, 890, -2.0), 7, NO_BARRIER, REVOKED_TIME);
    restore(new Row(2, 890, isKeyInSnapshot ? -2.0 : null), 7, NO_BARRIER, REVOKED_TIME);

    shard.rollBack(0);
    shard.push(new Row(1, 990, -1.0), new Row(2, 990, -1.0));

    assertThat(shard.read(1)).isNull();
    assertThat(shard.read(2)).isEqualTo(1.0);
  }

  @Test
  void loadReplacesALoadedRowThatHoldsARevokedTime() {
    shard.replace(900);
    restore(new Row(1, 890, -2.0), 7, NO_BARRIER, REVOKED_TIME);

    shard.replace(900, new Row(1, 890, 1.0));

    assertThat(shard.read(1)).isEqualTo(1.0);
  }

  @Test
  void rollbackServesAHiddenRowThatFollowedTheCorrectionOfAFutureRow() {
    restore(new Row(1, 800, 1.0), 7, 810 * SECOND, REVOKED_TIME);
    shard.replace(995);
    shard.push(new Row(1, 850, 2.0));

    shard.rollBack(0);

    assertThat(shard.read(1)).isEqualTo(2.0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loadBetweenACorrectionAndItsFutureRowStillRejectsTheReplay(boolean isKeyInSnapshot) {
    restore(new Row(1, 800, 1.0), 7, 810 * SECOND, REVOKED_TIME);
    for (int asOfSeconds : new int[] {900, 910}) {
      shard.replace(asOfSeconds, new Row(isKeyInSnapshot ? 1 : 2, 890, 2.0));
      shard.push(new Row(1, 990, -1.0));
      pushStreamRow(new Row(1, 990, -1.0), 1);
      assertThat(shard.read(1)).isEqualTo(isKeyInSnapshot ? 2.0 : null);
    }

    shard.push(new Row(1, 950, 3.0));
    shard.push(new Row(1, 990, -1.0));
    assertThat(shard.read(1)).isEqualTo(3.0);
  }

  @Test
  void loadedRowWithTheRevokedTimeIsServedUntilItsRollback() {
    restore(new Row(1, 800, 1.0), 7, 810 * SECOND, REVOKED_TIME);
    shard.replace(995, new Row(1, 990, 2.0));
    assertThat(shard.read(1)).isEqualTo(2.0);

    shard.push(new Row(1, 990, -1.0));
    shard.rollBack(0);
    assertThat(shard.read(1)).isEqualTo(1.0);
  }

  @Test
  void archivedRevokedRowDoesNotHideALaterWrite() {
    shard.push(new Row(1, 990, -1.0));
    shard.replace(700);
    restore(new Row(1, 800, 1.0), 7, 810 * SECOND, REVOKED_TIME);
    shard.replace(995);
    shard.push(new Row(1, 850, 2.0));

    shard.rollBack(0);

    assertThat(shard.read(1)).isEqualTo(2.0);
  }

  @Test
  void newCorrectionKeepsTheRevokedTimeAndYieldsToLaterRows() {
    restore(new Row(1, 800, 1.0), 7, 810 * SECOND, REVOKED_TIME);
    shard.overwrite(new Row(1, 700, 2.0));
    shard.push(new Row(1, 990, -1.0));
    assertThat(shard.read(1)).isEqualTo(2.0);

    shard.push(new Row(1, 850, 3.0));
    assertThat(shard.read(1)).isEqualTo(3.0);
    shard.overwrite(new Row(1, 990, 4.0));
    assertThat(shard.read(1)).isEqualTo(4.0);
  }

  /** {@code correctionField} is the third field of a trailer of 0.3.0, or of 0.2.0. */
  @ParameterizedTest
  @ValueSource(longs = {REVOKED_TIME, 810 * SECOND})
  void newestRowAfterTheCorrectionIsServedInAnyOrderOfArrival(long correctionField) {
    Random random = new Random(1);
    for (int key = 0; key < 100; key++) {
      restore(
          new Row(key, 800, 800.0),
          7,
          (correctionField == REVOKED_TIME ? 810 : 990) * SECOND,
          correctionField);
      int expected = 800;
      for (int offset = 0; offset < 6; offset++) {
        int seconds = new int[] {805, 820, 850, 900, 990, 990, 992}[random.nextInt(7)];
        Row row = new Row(key, seconds, (double) seconds);
        if (random.nextBoolean()) {
          shard.push(row);
        } else {
          pushStreamRow(row, offset);
        }
        expected = seconds > 810 && seconds != 990 ? Math.max(expected, seconds) : expected;
        assertThat(shard.read(key)).isEqualTo((double) expected);
      }
    }
  }

  @Test
  void arrivalEpochsAndUnrevokedTimesLeaveARowOrdinary() {
    restore(new Row(1, 800, 1.0), 7, Long.MIN_VALUE + 9, NO_SUPERSEDED_TIME);
    restore(new Row(2, 800, 1.0), 0, NO_BARRIER, REVOKED_TIME);

    assertThat(shard.push(new Row(1, 800, 2.0), new Row(2, 800, 2.0)).isEmpty()).isTrue();
  }

  @Test
  void rowsThatInheritedABarrierInRelease2KeepTheirOrder() {
    restore(new Row(1, 820, 2.0), 7, 990 * SECOND, 810 * SECOND);
    restore(new Row(1, 800, 1.0), 7, 990 * SECOND, 810 * SECOND);

    assertThat(shard.push(new Row(1, 990, -1.0)).cardinality()).isOne();
    assertThat(shard.read(1)).isEqualTo(2.0);
  }

  private void pushStreamRow(Row pushed, long recordOffset) {
    shard.submit(
        Write.Kind.PUSH,
        0,
        shard.editRows(
            shard.encodeRows(SOURCE_ID, pushed),
            row -> StreamOrigin.markRow(row, row.length, 0, recordOffset)));
    shard.runUntilIdle();
  }

  private void restore(Row stored, long epoch, long barrierMicros, long thirdField) {
    byte[] block =
        shard.editRows(
            shard.encodeRows(SOURCE_ID, stored),
            row -> {
              byte[] result = Arrays.copyOf(row, row.length + 4 * Long.BYTES);
              result[RowHeader.FLAGS_OFFSET] |= 4;
              LittleEndian.putLong(result, row.length, epoch);
              LittleEndian.putLong(result, row.length + Long.BYTES, barrierMicros);
              LittleEndian.putLong(result, row.length + 2 * Long.BYTES, thirdField);
              LittleEndian.putLong(
                  result, row.length + 3 * Long.BYTES, Long.reverseBytes(REVOKED_TIME));
              return result;
            });
    shard.changeSource(source -> source.withRestoring(true));
    ShardFixture.Result result = shard.submit(Write.Kind.RESTORE, 0, block);
    shard.runUntilIdle();
    assertThat(result.failure).isNull();
  }
}
