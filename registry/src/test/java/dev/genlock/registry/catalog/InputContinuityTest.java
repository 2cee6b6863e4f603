package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.AdminRequest.CloseWriter;
import dev.genlock.protocol.admin.AdminRequest.OpenWriter;
import dev.genlock.protocol.admin.AdminRequest.RetireSource;
import dev.genlock.protocol.admin.AdminRequest.SkippedPositions;
import dev.genlock.protocol.admin.CreatedTimeBase;
import dev.genlock.protocol.admin.WriterReply;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No writer proves the delivery of another input's records. */
class InputContinuityTest extends ContinuityFixture {
  private static final String OTHER_PARTITION = "other/BBBBBBBBBBBBBBBBBBBBBB/0";

  @BeforeEach
  void deploySource() {
    deploy("10m", "2h");
  }

  @Test
  void feederPushesDoNotHideADeadSession() {
    checkpoint("america", openWriter(1, "america"), 1L);
    addColumns("added");
    repeatEveryMinute(11, () -> push(2));
    assertNotMaintained(PARTITION, "america on stats@1", "token 0");

    call(new CloseWriter("stats", 1, "america", 0));
    assertCanRollBack();
  }

  @Test
  void feederOfOneTopicDoesNotHideAnotherTopic() {
    checkpointRange(1, "kafka", OTHER_PARTITION, 0, 10);
    addColumns("added");
    repeatEveryMinute(11, () -> checkpointRange(2, "kafka", PARTITION, 0, 10));
    assertNotMaintained("lagging", OTHER_PARTITION);

    checkpointRange(2, "second", OTHER_PARTITION, 5, 20);
    assertCanRollBack();
  }

  @Test
  void feederSkipIsAGapUntilTheOldWriterDeliversTheRange() {
    checkpointRange(1, "stream", "0", 0, 10);
    addColumns("added");
    checkpointRange(2, "stream", "0", 0, 20, new SkippedPositions("0", 10, 20));
    assertNotMaintained("positions 10 to 20");

    checkpointRange(1, "stream", "0", 0, 15);
    assertNotMaintained("positions 15 to 20");
    checkpointRange(1, "stream", "0", 0, 20);
    assertCanRollBack();
  }

  @Test
  void feederThatLeavesAnEmptyTopicForThatOfTheOldWriterLeavesNoGap() {
    checkpointRange(1, "kafka", PARTITION, 0, 10);
    changeTopicOfFeeder(0);
    assertCanRollBack();
  }

  @Test
  void feederThatLeavesATopicWithDeliveredRecordsLeavesAGap() {
    checkpointRange(1, "kafka", PARTITION, 0, 10);
    changeTopicOfFeeder(5);
    assertNotMaintained("gap");
  }

  private void changeTopicOfFeeder(long position) {
    addColumns("added");
    checkpointRange(2, "kafka", OTHER_PARTITION, 0, position);
    repeatEveryMinute(11, () -> checkpointRange(1, "kafka", PARTITION, 0, 10));
    checkpointRange(
        2, "kafka", PARTITION, 0, 10, new SkippedPositions(OTHER_PARTITION, position, position));
  }

  @Test
  void feederSkipIsAGapWithMaxLagNever() {
    apply(formatSource("initial_load: none, max_lag: never"));
    checkpointRange(1, "kafka", PARTITION, 0, 10);
    addColumns("added");
    advanceTime(DAY);
    call(createSkip(2, openWriter(2, "kafka")));
    assertNotMaintained("positions 10 to 25");
  }

  @Test
  void positionsOfOneWriterDoNotEndTheGapOfAnother() {
    checkpoint("positioned", openWriter(1, "positioned"), 1L);
    checkpoint("plain", openWriter(1, "plain"), null);
    advanceTime(HOUR);
    checkpoint("plain", openWriter(1, "plain"), null);
    checkpoint("positioned", openWriter(1, "positioned"), 2L);
    assertNotMaintained("gap", "writer plain");

    apply(formatSource("initial_load: none, max_lag: 90m"));
    assertCanRollBack();
  }

  @Test
  void secondOutageOutlastsASnapshotFromItsStart() {
    checkpoint("task", openWriter(1, "task"), null);
    repeatEveryMinute(12, () -> push(1));
    checkpoint("task", openWriter(1, "task"), null);
    Instant asOf = getNow().plus(MINUTE);
    repeatEveryMinute(20, () -> push(1));
    checkpoint("task", openWriter(1, "task"), null);
    load(1, asOf, asOf, true);
    assertNotMaintained("gap", "writer task");
  }

  @Test
  void secondLossWithTheSameDescriptionExtendsTheGap() {
    SkippedPositions loss = new SkippedPositions(OTHER_PARTITION, 5, 5);
    checkpointRange(1, "kafka", PARTITION, 0, 10, loss);
    Instant asOf = getNow().plus(MINUTE);
    advanceTime(MINUTE.multipliedBy(2));
    checkpointRange(1, "kafka", PARTITION, 0, 10, loss);
    load(1, asOf, asOf, true);
    assertNotMaintained("gap");
  }

  @Test
  void reopeningDoesNotResetTheLagOfAWatermark() {
    repeatEveryMinute(2, () -> push(1));
    for (int session = 0; session < 2; session++) {
      long token = openWriter(1, "task");
      call(createCheckpoint(1, "task", token, 1L, getNow().minus(HOUR)));
      assertNotMaintained("lagging", "task");
      call(new CloseWriter("stats", 1, "task", token));
      assertNotMaintained("lagging", "task");
    }
    call(new CloseWriter("stats", 1, "task", 0));
    assertCanRollBack();
  }

  @Test
  void lateSessionWithoutACheckpointStillLagsAfterItsOwnClose() {
    long token = openWriter(1, "task");
    repeatEveryMinute(11, () -> push(1));
    call(new CloseWriter("stats", 1, "task", token));
    assertNotMaintained("lagging", "task");

    checkpointRange(1, "task", PARTITION, 0, 10);
    assertCanRollBack();
  }

  @Test
  void closedWriterThatResumesWithoutPositionsLeavesAGap() {
    checkpoint("task", openWriter(1, "task"), null);
    repeatEveryMinute(12, () -> push(1));
    call(new CloseWriter("stats", 1, "task", 0));
    checkpoint("task", openWriter(1, "task"), null);
    assertNotMaintained("gap", "writer task");
  }

  @Test
  void repeatedWatermarkAfterARestartDoesNotHideTheOutage() {
    Instant watermark = getNow();
    call(createCheckpoint(1, "task", openWriter(1, "task"), null, watermark));
    advanceTime(HOUR);
    long token = openWriter(1, "task");
    call(createCheckpoint(1, "task", token, null, watermark));
    call(createCheckpoint(1, "task", token, null, getNow()));
    assertNotMaintained("gap", "writer task");
  }

  @Test
  void partitionThatIsNotResumedIsAGapUntilItIs() {
    checkpointRange(1, "task", "old-0", 0, 10);
    repeatEveryMinute(12, () -> push(1));
    checkpointRange(1, "task", "new-0", 0, 10);
    assertNotMaintained("gap", "old-0", "was not resumed");

    checkpointRange(1, "task", "old-0", 0, 20);
    assertCanRollBack();
  }

  @Test
  void passedOverRecordsAreDatedWhenTheyAreMissed() {
    checkpointRange(1, "kafka", PARTITION, 0, 10);
    addColumns("added");
    repeatEveryMinute(130, () -> checkpointRange(2, "kafka", PARTITION, 10, 10));
    call(new CloseWriter("stats", 1, "kafka", 0));
    checkpointRange(2, "kafka", PARTITION, 20, 20);
    assertNotMaintained("positions 10 to 20");
    assertThat(getStatus().sources().getLast().gaps()).isEmpty();
  }

  @Test
  void replayThatPassesOverAMissedRecordKeepsTheGap() {
    checkpointRange(1, "kafka", PARTITION, 0, 1);
    call(new CloseWriter("stats", 1, "kafka", 0));
    Instant stopTime = getNow();
    advanceTime(HOUR);
    checkpointRange(1, "resumed", PARTITION, 2, 3);
    addColumns("added");
    call(createCheckpoint(2, "kafka", openWriter(2, "kafka"), 0L, stopTime));
    checkpointRange(2, "kafka", PARTITION, 3, 1);
    checkpointRange(2, "kafka", PARTITION, 2, 3);
    assertNotMaintained("positions 1 to 2");
  }

  @Test
  void backlogOfANewInputDoesNotEndTheSilenceOfPushes() {
    push(1);
    Instant stopTime = getNow();
    advanceTime(HOUR);
    long token = openWriter(1, "kafka");
    call(createCheckpoint(1, "kafka", token, 0L, stopTime));
    checkpoint("kafka", token, 10L);
    assertNotMaintained("gap");
  }

  @Test
  void chainOfAddedColumnsStaysContinuous() {
    checkpointRange(1, "kafka", PARTITION, 0, 2);
    addColumns("second");
    checkpointRange(2, "kafka", PARTITION, 1, 4);
    addColumns("second", "third");
    repeatEveryMinute(15, () -> checkpointRange(3, "kafka", PARTITION, 3, 5));
    assertCanRollBack();
  }

  @Test
  void newWriterNameThatStartsAfterTheDeliveredPositionsLeavesAGap() {
    checkpointRange(1, "kafka", PARTITION, 0, 2);
    call(new CloseWriter("stats", 1, "kafka", 0));
    checkpointRange(1, "renamed", PARTITION, 3, 4);
    assertNotMaintained("positions 2 to 3", PARTITION);
  }

  @Test
  void inputOfARetiredFeederLagsUntilItsWriterNameIsClosed() {
    addColumns("added");
    checkpointRange(2, "kafka", PARTITION, 0, 2);
    call(new RetireSource("stats", 2, true));
    repeatEveryMinute(11, () -> push(1));
    assertNotMaintained("kafka on stats@1");

    call(new CloseWriter("stats", 1, "kafka", 0));
    assertCanRollBack();
  }

  @Test
  void positionsThatATruncatedLogAssignsAgainAreNotDelivered() {
    checkpointRange(1, "kafka", PARTITION, 0, 100);
    checkpointRange(1, "kafka", PARTITION, 0, 10, new SkippedPositions(PARTITION, 100, 100));
    advanceTime(MINUTE);
    load(1, getNow(), getNow(), true);
    checkpointRange(1, "renamed", PARTITION, 20, 30);
    assertNotMaintained("positions 10 to 20");
  }

  @Test
  void delayedCheckpointWithoutASequenceMovesNoPositionBack() {
    long token = openWriter(1, "kafka");
    checkpoint("kafka", token, 200L);
    checkpoint("kafka", token, 100L);
    assertThat(call(new OpenWriter("stats", 1, "kafka")).positions())
        .isEqualTo(Map.of(PARTITION, 200L));
  }

  @Test
  void firstStreamThatStartsLateDoesNotCoverTheTimeSinceALoad() {
    load(1, getNow(), null, false);
    advanceTime(HOUR);
    checkpointRange(1, "kafka", PARTITION, 5, 10);
    assertNotMaintained("gap");
  }

  @Test
  void rejectionsOfTheSecondNodeAreAGapOnlyWhereTheFirstHasNotDelivered() {
    checkpointRange(1, "kafka", PARTITION, 0, 100);
    addColumns("added");
    checkpointRange(2, "kafka", PARTITION, 50, 150);
    checkpointRange(1, "kafka", PARTITION, 0, 140);

    checkpointRange(2, "kafka", PARTITION, 50, 200, new SkippedPositions(PARTITION, 60, 200));
    assertNotMaintained("positions 150 to 200");

    checkpointRange(1, "kafka", PARTITION, 0, 200);
    assertCanRollBack();
    assertThat(getStatus().sources().getLast().gaps()).isNotEmpty();
  }

  @Test
  void recordsThatBothNodesRejectAreAGap() {
    checkpointRange(1, "kafka", PARTITION, 0, 100);
    addColumns("added");
    checkpointRange(2, "kafka", PARTITION, 0, 100);

    checkpointRange(2, "kafka", PARTITION, 0, 110, new SkippedPositions(PARTITION, 60, 90));
    checkpointRange(1, "kafka", PARTITION, 0, 110, new SkippedPositions(PARTITION, 60, 90));

    assertNotMaintained("positions 60 to 90");
  }

  private void loseCompactedRecordsAtSecondNode() {
    checkpointRange(1, "kafka", PARTITION, 0, 100);
    addColumns("added");
    checkpointRange(2, "kafka", PARTITION, 50, 100);
    checkpointRange(2, "kafka", PARTITION, 50, 200, new SkippedPositions(PARTITION, 120, 120));
  }

  @Test
  void lossInAnOutageOfTheSecondNodeEndsWhenTheFirstHasReadBeyondIt() {
    loseCompactedRecordsAtSecondNode();
    checkpointRange(1, "kafka", PARTITION, 0, 190);
    checkpointRange(1, "later", PARTITION, 0, 200);
    assertNotMaintained("writer kafka on generation 1", "position 200");

    checkpointRange(1, "kafka", PARTITION, 0, 200);
    assertCanRollBack();
    assertThat(getStatus().sources().getLast().gaps()).isNotEmpty();
  }

  @Test
  void lossThatBothNodesReportIsAGap() {
    loseCompactedRecordsAtSecondNode();

    checkpointRange(1, "kafka", PARTITION, 0, 200, new SkippedPositions(PARTITION, 120, 120));
    checkpointRange(2, "kafka", PARTITION, 50, 300);
    checkpointRange(1, "kafka", PARTITION, 0, 300);

    assertNotMaintained("gap");
  }

  @Test
  void writerThatResumesWithoutPositionsLongAfterASnapshotLeavesAGap() {
    checkpointRange(1, "positioned", "0", 0, 10);
    checkpoint("plain", openWriter(1, "plain"), null);
    repeatEveryMinute(12, () -> push(1));
    load(1, getNow(), getNow(), true);
    assertCanRollBack();

    repeatEveryMinute(12, () -> push(1));
    checkpoint("positioned", openWriter(1, "positioned"), null);
    checkpoint("plain", openWriter(1, "plain"), null);
    assertThat(getStatus().sources().getFirst().gaps()).hasSize(2);
  }

  private void closeAndEvictWriter(String name) {
    call(new CloseWriter("stats", 1, name, 0));
    for (int index = 0; index < 257; index++) {
      call(new CloseWriter("stats", 1, "job" + index, openWriter(1, "job" + index)));
    }
  }

  @Test
  void evictedKafkaWriterThatResumesAfterItsPositionLeavesAGap() {
    checkpointRange(1, "kafka", PARTITION, 0, 10);
    closeAndEvictWriter("kafka");
    repeatEveryMinute(12, () -> push(1));
    assertCanRollBack();

    checkpointRange(1, "kafka", PARTITION, 20, 30);
    assertNotMaintained("positions 10 to 20");
  }

  @Test
  void evictedKafkaWriterThatReplaysItsOutageLeavesNoGap() {
    checkpointRange(1, "kafka", PARTITION, 0, 10);
    closeAndEvictWriter("kafka");
    advanceTime(HOUR);

    checkpointRange(1, "kafka", PARTITION, 5, 30);
    assertCanRollBack();
  }

  @Test
  void evictedSessionThatResumesAfterItsOwnPositionLeavesAGap() {
    checkpointRange(1, "task", "0", 0, 10);
    closeAndEvictWriter("task");
    repeatEveryMinute(12, () -> push(1));

    checkpointRange(1, "task", "0", 20, 30);
    assertNotMaintained("gap");
  }

  @Test
  void firstStreamThatStartsAtTheSealLeavesAGapSinceTheSnapshot() {
    load(1, getNow().minus(HOUR), getNow().minus(HOUR), true);

    checkpointRange(1, "kafka", PARTITION, 5, 10);

    assertNotMaintained("gap");
  }

  @Test
  void pushDoesNotAdvanceTheDateOfLoadedRows() {
    Instant asOf = getNow();
    load(1, asOf, asOf, true);
    repeatEveryMinute(2, () -> push(1));
    getStatus();

    assertThat(call(new OpenWriter("stats", 1, "kafka")).storedDataTime()).isEqualTo(asOf);
  }

  @Test
  void secondTopicThatStartsLateLeavesAGapSinceTheLoad() {
    load(1, getNow(), getNow(), true);
    advanceTime(HOUR);
    checkpointRange(1, "intact", OTHER_PARTITION, 0, 10);
    checkpointRange(1, "kafka", PARTITION, 5, 10);

    assertNotMaintained("gap");
  }

  @Test
  void lateStartIsNoGapOnceTheInputThatItReplacesIsClosed() {
    load(1, getNow(), getNow(), true);
    repeatEveryMinute(20, () -> checkpointRange(1, "old", "0", 0, 10));
    checkpointRange(1, "kafka", PARTITION, 5, 10);
    assertNotMaintained("first read at position 5");

    call(new CloseWriter("stats", 1, "old", 0));
    assertCanRollBack();
    closeAndEvictWriter("old");
    assertCanRollBack();
  }

  @Test
  void lateStartThatContinuesPushesIsNoGap() {
    load(1, getNow(), getNow(), true);
    repeatEveryMinute(20, () -> push(1));
    checkpointRange(1, "kafka", PARTITION, 5, 10);
    assertCanRollBack();
  }

  @Test
  void lateStartThatContinuesMergeLoadsIsNoGap() {
    load(1, getNow(), getNow(), true);
    repeatEveryMinute(20, () -> load(1, getNow(), null, false));
    checkpointRange(1, "kafka", PARTITION, 5, 10);
    assertCanRollBack();
  }

  @Test
  void singleMergeLoadOrPushDoesNotEndTheGapOfALateStart() {
    load(1, getNow().minus(HOUR), null, true);
    checkpointRange(1, "kafka", PARTITION, 5, 10);
    load(1, getNow(), null, false);
    push(1);
    assertNotMaintained("first read at position 5");
  }

  @Test
  void lateStartOfAFeederOnAnotherTopicIsNoGapInTheOldGeneration() {
    load(1, getNow(), getNow(), true);
    repeatEveryMinute(20, () -> checkpointRange(1, "kafka", PARTITION, 0, 10));
    addColumns("added");
    checkpointRange(2, "kafka", OTHER_PARTITION, 5, 10);
    assertCanRollBack();
  }

  @Test
  void firstPushLongAfterAStatedAsOfTimeIsAGapUntilAStreamReplaysThatPeriod() {
    load(1, getNow().minus(HOUR), getNow().minus(HOUR), true);
    push(1);
    assertNotMaintained("first writes had no positions");

    checkpointRange(1, "kafka", PARTITION, 0, 10);
    assertCanRollBack();
  }

  @Test
  void snapshotFromLongBeforeTheFirstSessionWithoutPositionsIsAGap() {
    checkpoint("task", openWriter(1, "task"), null);
    load(1, getNow().minus(HOUR), getNow().minus(HOUR), true);
    assertNotMaintained("first writes had no positions");

    load(1, getNow(), getNow(), true);
    assertCanRollBack();
  }

  @Test
  void tokenZeroEndsTheLagOfASessionThatClosedWithoutACheckpoint() {
    long token = openWriter(1, "task");
    repeatEveryMinute(11, () -> push(1));
    call(new CloseWriter("stats", 1, "task", token));
    call(new CloseWriter("stats", 1, "task", openWriter(1, "task")));
    assertNotMaintained("lagging", "task");

    call(new CloseWriter("stats", 1, "task", 0));
    checkpoint("task", openWriter(1, "task"), null);
    assertCanRollBack();
  }

  @Test
  void evictedSessionThatStatesNoStartLeavesAGapUntilItReplaysItsOutage() {
    checkpointRange(1, "task", "0", 0, 10);
    closeAndEvictWriter("task");
    repeatEveryMinute(12, () -> push(1));
    for (long position : List.of(30L, 10L, 40L)) {
      long token = openWriter(1, "task");
      call(
          new AdminRequest.CheckpointWriter(
              "stats", 1, "task", token, Map.of("0", position), null, List.of(), 0, null));
      if (position < 40) {
        assertNotMaintained("positions 10 to 30");
      }
    }
    checkpointRange(1, "unseen", "0", 20, 30);
    assertCanRollBack();
  }

  @Test
  void evictedSessionThatResumesWithoutPositionsLeavesAGap() {
    checkpoint("task", openWriter(1, "task"), null);
    closeAndEvictWriter("task");
    repeatEveryMinute(12, () -> push(1));
    checkpoint("task", openWriter(1, "task"), null);
    assertNotMaintained("gap", "writer task");
  }

  @Test
  void evictionKeepsTheGapOfALateStart() {
    load(1, getNow().minus(HOUR), getNow().minus(HOUR), true);
    checkpointRange(1, "task", "0", 5, 10);
    closeAndEvictWriter("task");
    assertNotMaintained("first read at position 5");
  }

  @Test
  void gapOfAForgottenInputNamesOnlyTheSnapshotAsItsRemedy() {
    for (int index = 0; index <= 256; index++) {
      String partition = "p" + index;
      checkpointRange(1, "task", partition, 0, 10, new SkippedPositions(partition, 3, 5));
    }
    closeAndEvictWriter("task");

    assertNotMaintained("of writer task); load a later snapshot");
  }

  @Test
  void evictedSessionThatReplaysItsSkippedPositionsEndsTheirGap() {
    checkpointRange(1, "task", "0", 0, 10, new SkippedPositions("0", 3, 5));
    closeAndEvictWriter("task");
    checkpointRange(1, "task", "1", 0, 10);
    assertNotMaintained("positions 3 to 5");

    checkpointRange(1, "task", "0", 0, 10);

    assertCanRollBack();
  }

  @Test
  void markerOfAFirstStartReachesOnlyItsOwnWriter() {
    CreatedTimeBase base = new CreatedTimeBase(PARTITION, 20, 7);
    CreatedTimeBase marker =
        new CreatedTimeBase(PARTITION, 90, -CreatedTimeBase.FIRST_START_MARKER_NUMBER);
    call(
        new AdminRequest.CheckpointWriter(
            "stats",
            1,
            "kafka",
            openWriter(1, "kafka"),
            Map.of(PARTITION, 10L),
            null,
            List.of(),
            0,
            null,
            List.of(base, marker),
            null,
            null));

    WriterReply other = call(new OpenWriter("stats", 1, "other"));

    assertThat(other.createdTimeBases()).containsExactly(base);
    assertThat(other.deliveredPositions()).isEqualTo(Map.of(PARTITION, 20L));
    assertThat(call(new OpenWriter("stats", 1, "kafka")).createdTimeBases()).contains(marker);
  }
}
