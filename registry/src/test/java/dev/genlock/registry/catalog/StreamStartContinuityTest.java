package dev.genlock.registry.catalog;

import static dev.genlock.core.error.RefusalReason.DATA_LOST;
import static dev.genlock.core.error.RefusalReason.INPUT_GAP;

import dev.genlock.protocol.admin.AdminRequest.CloseWriter;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the period between a load and the start of a stream. */
@Tag("slow")
class StreamStartContinuityTest extends ContinuityFixture {
  @BeforeEach
  void deploySource() {
    deploy("10m", "never");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statedStartEndsTheGapOnlyIfItReachesTheLoad(boolean isStatedAtStart) {
    Instant asOf = loadOldSnapshot();
    if (!isStatedAtStart) {
      deliver(1, "task", "task", null);
      assertNotMaintained(INPUT_GAP, "writer task states no earlier start");
    }
    deliver(1, "task", "task", asOf.plusNanos(1000));
    assertNotMaintained(INPUT_GAP);

    deliver(1, "task", "task", asOf);
    deliver(1, "task", "task", null);
    deliver(1, "task", "task", getNow());
    assertCanRollBack();
  }

  /** The bug unstated-start-is-trusted. */
  @Test
  void secondProducerThatStatesNoStartLeavesAGap() {
    deliver(1, "orders", "orders", loadOldSnapshot());
    advanceTime(MINUTE);

    deliver(1, "refunds", "refunds", null);

    assertNotMaintained(INPUT_GAP, "input refunds");
  }

  /** The bug late-record-hides-expired-records. */
  @Test
  void oldWatermarkDoesNotDateTheStart() {
    Instant asOf = loadOldSnapshot();
    long token = openWriter(1, "kafka");

    call(createCheckpoint(1, "kafka", token, 50L, asOf.minus(DAY)));
    checkpoint("kafka", token, 60L);

    assertNotMaintained(INPUT_GAP);
  }

  /** The bug evicted-job-hides-late-start. */
  @Test
  void evictionOfAnUnrelatedSessionBeforeTheFirstLoadKeepsALateStart() {
    deliver(1, "unrelated", "unrelated", BEGINNING);
    call(new CloseWriter("stats", 1, "unrelated", openWriter(1, "unrelated")));
    deliver(1, "task", "task", getNow());
    evictClosedWriters();

    loadOldSnapshot();

    assertNotMaintained(INPUT_GAP, "input task");
  }

  /** The bug first-heartbeat-makes-false-gap. */
  @Test
  void sessionThatStatesItsStartAfterAHeartbeatLeavesNoGap() {
    loadOldSnapshot();
    checkpoint("task", openWriter(1, "task"), null);

    deliver(1, "task", "task", BEGINNING);

    assertCanRollBack();
  }

  /** The bug gate-differs-from-start-oracle. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackOfDataLeavesAGapOnlyIfTheStreamLacksThePeriodBetweenTheLoads(boolean hasPeriod) {
    Instant firstAsOf = getNow();
    for (int i = 0; i < 3; i++) {
      replace(1, getNow());
      advanceTime(HOUR);
    }
    deliver(1, "task", "task", hasPeriod ? firstAsOf : getNow().minus(HOUR));
    assertCanRollBack();

    rollBackSource(1, 1);

    if (hasPeriod) {
      assertCanRollBack();
    } else {
      assertNotMaintained(INPUT_GAP);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void exportThatIsMergedInPartsBeforeAStreamIsNoInput(int partCount) {
    for (int ageDays = partCount - 1; ageDays > 0; ageDays--) {
      load(1, getNow().minus(DAY.multipliedBy(ageDays)), null, false);
    }
    Instant lastTime = partCount == 1 ? getNow() : getNow().minus(HOUR);
    load(1, lastTime, null, false);
    load(1, lastTime.plus(SECOND), null, false);

    repeatEveryMinute(11, () -> deliver(1, "task", "task", BEGINNING));

    assertCanRollBack();
  }

  @Test
  void streamDoesNotEndTheGapBetweenTwoMergeLoads() {
    load(1, getNow(), null, false);
    advanceTime(HOUR);
    load(1, getNow(), null, false);

    deliver(1, "task", "task", BEGINNING);

    assertNotMaintained(INPUT_GAP, "input push");
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void mergeLoadBeforeTheFirstStreamDoesNotHideItsLateStart(
      boolean isFirstLoadFull, boolean isSession) {
    load(1, getNow().minus(HOUR), getNow().minus(HOUR), isFirstLoadFull);
    load(1, getNow(), null, false);

    startStream(isSession);

    assertNotMaintained(INPUT_GAP);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void exportFromBeforeTheStartOfTheStreamLeavesAGap(boolean isFull, boolean isSession) {
    startStream(isSession);
    load(1, getNow(), getNow(), false);

    load(1, getNow().minus(HOUR), getNow().minus(HOUR), isFull);

    assertNotMaintained(INPUT_GAP);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackOfAnOldSnapshotEndsItsStartGap(boolean isSession) {
    startStream(isSession);
    loadOldSnapshot();
    assertNotMaintained(INPUT_GAP);

    rollBackSource(1, null);

    assertCanRollBack();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldFileThatIsMergedIntoAStreamLeavesNoGap(boolean isSession) {
    startStream(isSession);

    load(1, getNow().minus(DAY), null, false);

    assertCanRollBack();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldMergeLoadAfterACurrentSnapshotLeavesNoGap(boolean isSession) {
    startStream(isSession);
    replace(1, getNow());

    load(1, getNow().minus(DAY), getNow().minus(DAY), false);

    assertCanRollBack();
  }

  @Test
  void rollbackOfACurrentSnapshotRestoresTheStartGapOfAMergeLoad() {
    load(1, getNow().minus(HOUR), null, false);
    push(1);
    replace(1, getNow());
    assertCanRollBack();

    rollBackSource(1, null);

    assertNotMaintained(INPUT_GAP, "input push");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unrelatedSessionEndsNoStartGapWhenItIsClosedOrEvicted(boolean isSession) {
    loadOldSnapshot();
    startStream(isSession);

    deliver(1, "job", "job", BEGINNING);
    assertNotMaintained(INPUT_GAP);

    closeInput(1, "job");
    evictClosedWriters();
    assertNotMaintained(INPUT_GAP);
  }

  @Test
  void closedInputKeepsItsLateStartForAnOlderSnapshot() {
    loadOldSnapshot();
    deliver(1, "intact", "intact", BEGINNING);
    startStream(true);
    replace(1, getNow());
    closeInput(1, "task");
    assertCanRollBack();

    rollBackSource(1, null);

    assertNotMaintained(DATA_LOST, "input task was closed with a gap");
  }

  private Instant loadOldSnapshot() {
    Instant asOf = getNow().minus(HOUR);
    replace(1, asOf);
    return asOf;
  }

  private void startStream(boolean isSession) {
    if (isSession) {
      deliver(1, "task", "task", null);
    } else {
      push(1);
    }
    advanceTime(SECOND.multipliedBy(3));
  }
}
