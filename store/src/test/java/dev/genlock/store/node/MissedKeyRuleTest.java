package dev.genlock.store.node;

import static dev.genlock.store.node.StoredRow.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.StreamOrigin;
import dev.genlock.protocol.control.GenerationComparison;
import dev.genlock.protocol.control.GenerationComparison.Generation;
import dev.genlock.store.node.StoredRow.EventVersion;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times are in milliseconds. */
class MissedKeyRuleTest {
  private static final long NONE = Long.MIN_VALUE;

  private long targetAsOf = NONE;
  private long otherAsOf = NONE;
  private long declaredUntil = NONE;
  private long exemptUntil = NONE;
  private long staleBefore = NONE;
  private long otherExpiredBefore = NONE;
  private long origin = NONE;
  private Map<Integer, Long> declaredOffsets = Map.of();
  private Long historyUntil;
  private boolean mayLackKeys = true;

  private static long toMicros(long millis) {
    return millis == NONE ? NONE : millis * 1000;
  }

  private static StoredRow createRow(long time) {
    return new StoredRow(toMicros(time), toMicros(time), false);
  }

  private static StoredRow createTombstone(long time) {
    return new StoredRow(toMicros(time), NONE, false);
  }

  private static StoredRow createCorrection(long barrier, long eventTime) {
    return new StoredRow(toMicros(barrier), toMicros(eventTime), true);
  }

  private boolean isMissed(StoredRow target, StoredRow other) {
    GenerationComparison request =
        new GenerationComparison(
            1,
            new Generation(1, 1, toMicros(targetAsOf)),
            new Generation(2, 2, toMicros(otherAsOf)),
            Long.MAX_VALUE,
            toMicros(declaredUntil),
            declaredOffsets,
            toMicros(exemptUntil),
            historyUntil == null ? null : toMicros(historyUntil),
            mayLackKeys,
            toMicros(origin));
    return new MissedKeyRule(request, toMicros(staleBefore), toMicros(otherExpiredBefore))
        .isMissed(target, other);
  }

  @Test
  void laterRowOrDeleteIsMissed() {
    assertThat(isMissed(ABSENT, createRow(5))).isTrue();
    assertThat(isMissed(createRow(4), createRow(5))).isTrue();
    assertThat(isMissed(createTombstone(4), createRow(5))).isTrue();
    assertThat(isMissed(createRow(5), createTombstone(5))).isTrue();

    assertThat(isMissed(createRow(5), createRow(5))).isFalse();
    assertThat(isMissed(createRow(6), createRow(5))).isFalse();
    assertThat(isMissed(createRow(6), ABSENT)).isFalse();
    assertThat(isMissed(ABSENT, createTombstone(5))).isFalse();
  }

  @Test
  void rowsOfOneMillisecondAreEqual() {
    assertThat(isMissed(new StoredRow(5100, 5100, false), new StoredRow(5900, 5900, false)))
        .isFalse();
  }

  @Test
  void laterChangeUnderTheSameEventTimeIsMissed() {
    assertThat(isMissed(createRow(5), new StoredRow(9000, 5000, false))).isTrue();
  }

  @Test
  void snapshotDecidesEveryKeyUpToItsAsOfTime() {
    otherAsOf = 10;
    assertThat(isMissed(createRow(9), ABSENT)).isTrue();
    assertThat(isMissed(createRow(9), createRow(2))).isTrue();
    assertThat(isMissed(createRow(11), ABSENT)).isFalse();

    targetAsOf = 11;
    assertThat(isMissed(createRow(9), ABSENT)).isFalse();
    assertThat(isMissed(ABSENT, createRow(10))).isFalse();
    assertThat(isMissed(ABSENT, createRow(12))).isTrue();
  }

  @Test
  void baselineExemptsOnlyKeysThatOneGenerationHolds() {
    exemptUntil = 10;

    assertThat(isMissed(ABSENT, createRow(10))).isFalse();
    assertThat(isMissed(createRow(5), createTombstone(10))).isFalse();
    assertThat(isMissed(ABSENT, createRow(11))).isTrue();
    assertThat(isMissed(createRow(5), createRow(10))).isTrue();
  }

  @Test
  void firstSnapshotMayLackKeysAndAddOldOnes() {
    otherAsOf = 10;
    historyUntil = 5L;

    assertThat(isMissed(ABSENT, createRow(5))).isFalse();
    assertThat(isMissed(createRow(7), ABSENT)).isFalse();
    assertThat(isMissed(ABSENT, createRow(6))).isTrue();
    assertThat(isMissed(createRow(2), createRow(3))).isTrue();
    assertThat(isMissed(createRow(7), createTombstone(11))).isTrue();
  }

  @Test
  void backdatedKeyThatIsNotFromTheFirstSnapshotIsMissed() {
    otherAsOf = 3;
    historyUntil = 5L;

    assertThat(isMissed(ABSENT, createRow(4))).isTrue();
    assertThat(isMissed(ABSENT, createCorrection(3, 1))).isTrue();
  }

  @Test
  void correctionIsMissedOnlyIfItChangesPresenceOrEventTime() {
    assertThat(isMissed(createRow(5), createCorrection(5, 5))).isFalse();
    assertThat(isMissed(createRow(5), createCorrection(5, 2))).isTrue();
    assertThat(isMissed(createCorrection(5, 2), createRow(5))).isFalse();
    assertThat(isMissed(createCorrection(5, 2), createRow(6))).isTrue();
  }

  @Test
  void declarationCoversChangesUpToItsTime() {
    declaredUntil = 10;

    assertThat(isMissed(createRow(2), createRow(10))).isFalse();
    assertThat(isMissed(createRow(2), createRow(11))).isTrue();
  }

  @Test
  void differenceMattersWhileEitherRowIsFresh() {
    staleBefore = 10;

    assertThat(isMissed(createRow(2), createRow(9))).isFalse();
    assertThat(isMissed(createRow(9), createTombstone(20))).isFalse();
    assertThat(isMissed(createRow(2), createRow(10))).isTrue();
    assertThat(isMissed(createRow(10), createTombstone(20))).isTrue();
  }

  @Test
  void expiredRowIsNoDeleteOfTheSnapshot() {
    otherAsOf = 10;
    otherExpiredBefore = 5;

    assertThat(isMissed(createRow(4), ABSENT)).isFalse();
    assertThat(isMissed(createRow(5), ABSENT)).isTrue();
  }

  @Test
  void firstSnapshotThatFollowsOtherWritesMayOnlyAddKeys() {
    otherAsOf = 10;
    historyUntil = 5L;
    mayLackKeys = false;
    assertThat(isMissed(ABSENT, createRow(5))).isFalse();
    assertThat(isMissed(createRow(7), ABSENT)).isTrue();
  }

  private static StoredRow createEvent(long createdTime) {
    return new StoredRow(5000, 5000, false, new EventVersion(toMicros(createdTime), 0, -1));
  }

  private static StoredRow createRetraction(long createdTime) {
    return new StoredRow(5000, NONE, false, new EventVersion(toMicros(createdTime), 0, -1));
  }

  @Test
  void lateEventAndRetractionAreMissedWhateverTheTargetsSnapshot() {
    targetAsOf = 10;
    exemptUntil = 10;
    for (long createdTime : new long[] {0, 7, 12}) {
      assertThat(isMissed(ABSENT, createEvent(createdTime))).isTrue();
      assertThat(isMissed(createEvent(9), createRetraction(createdTime))).isTrue();
      assertThat(isMissed(ABSENT, createRetraction(createdTime))).isFalse();
    }
  }

  @Test
  void eventBeforeTheTargetsOriginIsNotMissed() {
    origin = 6;
    otherAsOf = 10;
    assertThat(isMissed(ABSENT, createEvent(12))).isFalse();
    assertThat(isMissed(createEvent(5), ABSENT)).isFalse();
    origin = 5;
    assertThat(isMissed(ABSENT, createEvent(12))).isTrue();
    assertThat(isMissed(createEvent(5), ABSENT)).isTrue();
  }

  @Test
  void ownRetractionStandsUnlessTheEventWasWrittenAgain() {
    assertThat(isMissed(createRetraction(8), createEvent(7))).isFalse();
    assertThat(isMissed(createRetraction(0), createEvent(7))).isFalse();
    assertThat(isMissed(createRetraction(8), createEvent(9))).isTrue();
  }

  @Test
  void declarationCoversARecordWithoutATimeByItsOffset() {
    declaredUntil = 10;
    StoredRow retraction = new StoredRow(5000, NONE, false, new EventVersion(0, 2, 40));
    assertThat(isMissed(createEvent(5), retraction)).isTrue();
    declaredOffsets = Map.of(2, 40L, 3, 90L);
    assertThat(isMissed(createEvent(5), retraction)).isTrue();
    declaredOffsets = Map.of(2, 41L);
    assertThat(isMissed(createEvent(5), retraction)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3})
  void recordOfTheOnlyPartitionIsCoveredByItsOffsetUnderAnyLeaderEpoch(long tieValue) {
    byte[] header = new byte[RowHeader.SOURCE_HEADER_SIZE];
    byte[] row = StreamOrigin.markRow(header, header.length, tieValue, 40);
    StoredRow event = new StoredRow(5000, 5000, false, EventVersion.read(row, row.length));
    declaredUntil = 10;
    declaredOffsets = Map.of(2, 40L);
    assertThat(isMissed(ABSENT, event)).isTrue();
    declaredOffsets = Map.of(2, 41L);
    assertThat(isMissed(ABSENT, event)).isFalse();
  }

  @Test
  void roundedAsOfTimeIsNoLaterThanItsMillisecond() {
    GenerationComparison request =
        new GenerationComparison(
            1,
            new Generation(2, 2, 10_000),
            new Generation(1, 1, 10_999),
            Long.MAX_VALUE,
            NONE,
            Map.of(),
            10_000,
            null,
            false,
            NONE);
    assertThat(new MissedKeyRule(request, NONE, NONE).isMissed(ABSENT, createRow(10))).isFalse();
  }
}
