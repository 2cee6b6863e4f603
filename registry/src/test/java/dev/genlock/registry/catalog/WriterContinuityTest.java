package dev.genlock.registry.catalog;

import static dev.genlock.core.error.ErrorCode.WRITER_FENCED;
import static dev.genlock.core.error.RefusalReason.INPUT_GAP;
import static dev.genlock.core.error.RefusalReason.INPUT_LAGGING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.AdminRequest.CheckpointWriter;
import dev.genlock.protocol.admin.AdminRequest.CloseWriter;
import dev.genlock.protocol.admin.AdminRequest.OpenWriter;
import dev.genlock.protocol.admin.AdminRequest.SkippedPositions;
import dev.genlock.protocol.admin.StatusReply;
import dev.genlock.protocol.admin.WriterReply;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Continuity of sources that writer sessions feed. */
@Tag("slow")
class WriterContinuityTest extends ContinuityFixture {
  @Test
  void writerThatResumesFromItsPositionsLeavesNoGap() {
    deploy("10m", "never");
    checkpoint("kafka", openWriter(1, "kafka"), 10L);
    Instant stopped = getNow();
    advanceTime(DAY);
    assertNotMaintained(INPUT_LAGGING);

    WriterReply session = call(new OpenWriter("stats", 1, "kafka"));
    assertThat(session.positions()).isEqualTo(Map.of(PARTITION, 10L));
    call(createCheckpoint(1, "kafka", session.token(), 500L, stopped.plus(HOUR)));
    assertNotMaintained(INPUT_LAGGING);
    checkpoint("kafka", session.token(), 900L);

    assertCanRollBack();
  }

  @Test
  void delayedCopyOfACheckpointDoesNotReplaceALaterOne() {
    deploy("10m", "never");
    for (long base : new long[] {10, 20}) {
      long token = openWriter(1, "kafka");
      for (long sequence : new long[] {1, 2, 1}) {
        Map<String, Long> positions = Map.of(PARTITION, base + sequence);
        call(createCheckpoint(1, "kafka", token, positions, null, null, List.of(), sequence));
      }
      assertThat(call(new OpenWriter("stats", 1, "kafka")).positions())
          .isEqualTo(Map.of(PARTITION, base + 2));
    }
  }

  @Test
  void restartedWriterProvesNothingUntilItNamesItsPositions() {
    deploy("10m", "never");
    checkpoint("flink", openWriter(1, "flink"), 10L);
    advanceTime(HOUR);
    long token = openWriter(1, "flink");

    checkpoint("flink", token, null);
    assertNotMaintained(INPUT_LAGGING);

    checkpoint("flink", token, 10L);
    repeatEveryMinute(11, () -> checkpoint("flink", token, null));
    assertCanRollBack();
  }

  @Test
  void restartedWriterThatNamesOnlyOtherPartitionsStartsAgain() {
    deploy("10m", "never");
    checkpoint("task", openWriter(1, "task"), 10L);
    advanceTime(MINUTE);

    deliver(1, "task", "task", null);

    assertNotMaintained(INPUT_GAP);
  }

  @Test
  void differentWriterCannotVouchForASilence() {
    deploy("10m", "never");
    checkpoint("first", openWriter(1, "first"), 10L);
    closeInput(1, "first");
    advanceTime(HOUR);

    checkpoint("second", openWriter(1, "second"), 900L);

    assertNotMaintained(INPUT_GAP, "input second");
  }

  @Test
  void oneSilentWriterAmongSeveralMakesTheSourceLagUntilItIsClosed() {
    deploy("10m", "never");
    long token = openWriter(1, "east");
    checkpoint("west", openWriter(1, "west"), 1L);
    checkpoint("east", token, 1L);
    repeatEveryMinute(11, () -> checkpoint("east", token, 1L));
    assertNotMaintained(INPUT_LAGGING, "genlock writer close stats@1 west");
    call(new CloseWriter("stats", 1, "west", 0));
    assertCanRollBack();
  }

  @Test
  void oneWriterAmongSeveralThatResumesWithoutPositionsLeavesAGap() {
    deploy("10m", "never");
    checkpoint("west", openWriter(1, "west"), null);
    repeatEveryMinute(12, () -> push(1));
    checkpoint("west", openWriter(1, "west"), null);
    assertNotMaintained(INPUT_GAP, "writer west stopped");
  }

  @Test
  void fullLoadStandsInForASilentWriterSession() {
    deploy("10m", "never");
    checkpoint("flink", openWriter(1, "flink"), 1L);
    advanceTime(DAY);
    load(1, getNow(), null, true);
    assertCanRollBack();
  }

  @Test
  void skippedPositionsAreOneGapHoweverOftenTheCheckpointIsRetried() {
    deploy("never", "never");
    long token = openWriter(1, "kafka");
    Instant beforeSkip = getNow();
    advanceTime(MINUTE);
    call(createSkip(1, token));
    advanceTime(SECOND);
    call(createSkip(1, token));
    advanceTime(SECOND);
    assertThat(getStatus().sources().getFirst().gaps()).hasSize(1);
    load(1, beforeSkip, beforeSkip, true);
    assertNotMaintained(INPUT_GAP, "skipped positions 10 to 25 of partition \"" + PARTITION);

    load(1, getNow(), getNow(), true);
    assertCanRollBack();
  }

  @Test
  void laterStatementDoesNotEraseALoss() {
    deploy("10m", "never");
    deliver(1, "task", "orders", BEGINNING, new SkippedPositions("orders/0", 3, 5));
    advanceTime(MINUTE);

    deliver(1, "task", "orders", BEGINNING);
    assertNotMaintained(INPUT_GAP, "positions 3 to 5");

    deliver(1, "replay", "orders", BEGINNING);
    assertCanRollBack();
  }

  @Test
  void secondLossOutlastsASnapshotThatEndsTheFirst() {
    deploy("10m", "never");
    SkippedPositions loss = new SkippedPositions("orders/0", 5, 5);
    deliver(1, "kafka", "orders", BEGINNING, loss);
    Instant asOf = getNow().plus(MINUTE);
    advanceTime(MINUTE.multipliedBy(2));
    deliver(1, "kafka", "orders", BEGINNING, loss);

    replace(1, asOf);

    assertNotMaintained(INPUT_GAP);
  }

  @Test
  void secondOutageOutlastsASnapshotFromItsStart() {
    deploy("10m", "never");
    checkpoint("task", openWriter(1, "task"), null);
    advanceTime(HOUR);
    checkpoint("task", openWriter(1, "task"), null);
    Instant asOf = getNow().plus(MINUTE);
    advanceTime(HOUR);
    checkpoint("task", openWriter(1, "task"), null);

    replace(1, asOf);
    assertNotMaintained(INPUT_GAP);

    replace(1, getNow());
    assertCanRollBack();
  }

  @Test
  void repeatedWatermarkAfterARestartDoesNotHideTheOutage() {
    deploy("10m", "never");
    Instant watermark = getNow();
    call(createCheckpoint(1, "task", openWriter(1, "task"), null, watermark));
    advanceTime(HOUR);
    long token = openWriter(1, "task");

    call(createCheckpoint(1, "task", token, null, watermark));
    call(createCheckpoint(1, "task", token, null, getNow()));

    assertNotMaintained(INPUT_GAP, "writer task stopped");
  }

  @Test
  void backlogOfTheFirstStreamLags() {
    deploy("10m", "never");
    long token = openWriter(1, "kafka");

    call(
        createCheckpoint(
            1,
            "kafka",
            token,
            Map.of(PARTITION, 5L),
            BEGINNING,
            getNow().minus(HOUR),
            List.of(),
            null));

    assertNotMaintained(INPUT_LAGGING);
  }

  @Test
  void delayedCheckpointWithoutASequenceMovesNoPositionBack() {
    deploy("10m", "never");
    long token = openWriter(1, "kafka");

    checkpoint("kafka", token, 200L);
    checkpoint("kafka", token, 100L);

    assertThat(call(new OpenWriter("stats", 1, "kafka")).positions())
        .isEqualTo(Map.of(PARTITION, 200L));
  }

  @Test
  void nextSessionReceivesTheStateAndTheStartOfItsOwnWriter() {
    deploy("10m", "never");
    byte[] state = {1, 2, 3};
    long token = call(new OpenWriter("stats", 1, "kafka", "topic")).token();
    call(
        new CheckpointWriter(
            "stats",
            1,
            "kafka",
            token,
            Map.of(PARTITION, 7L),
            null,
            List.of(),
            0,
            null,
            1L,
            HISTORICAL,
            null,
            state));
    checkpoint("kafka", token, 8L);
    addColumns("added");

    WriterReply resumed = call(new OpenWriter("stats", 1, "kafka", "topic"));
    WriterReply feeder = call(new OpenWriter("stats", 2, "kafka", "topic"));

    assertThat(resumed.resumeState()).isEqualTo(state);
    assertThat(resumed.completeSince()).isEqualTo(HISTORICAL);
    assertThat(feeder.resumeState()).isNull();
    assertThat(feeder.completeSince()).isNull();
    assertThat(feeder.knownPartitions()).containsExactly(PARTITION);
    assertThat(call(new OpenWriter("stats", 1, "kafka", "other")).completeSince()).isNull();
  }

  @Test
  void replacedAndClosedSessionsAreFenced() {
    deploy("10m", "never");
    long replaced = openWriter(1, "kafka");
    long token = openWriter(1, "kafka");
    assertThat(findSource(1).writerTokens()).containsEntry("kafka", token);
    assertRefused(WRITER_FENCED, createCheckpoint(1, "kafka", replaced, 5L, null));
    assertRefused(WRITER_FENCED, new CloseWriter("stats", 1, "kafka", replaced));

    call(new CloseWriter("stats", 1, "kafka", token));

    assertThat(findSource(1).writerTokens().get("kafka")).isGreaterThan(token);
    assertRefused(WRITER_FENCED, createCheckpoint(1, "kafka", token, 5L, null));
  }

  @Test
  void rejectedRecordsAreCountedOnceOverRetriesAndSessions() {
    deploy("10m", "never");
    for (int session = 0; session < 2; session++) {
      long token = openWriter(1, "kafka");
      for (int attempt = 0; attempt < 2; attempt++) {
        call(new CheckpointWriter("stats", 1, "kafka", token, Map.of(), null, List.of(), 3, "bad"));
      }
    }
    StatusReply.Writer writer = getStatus().sources().getFirst().writers().getFirst();
    assertThat(writer.rejectedRecordCount()).isEqualTo(6);
    assertThat(writer.lastRejection()).isEqualTo("bad");
  }
}
