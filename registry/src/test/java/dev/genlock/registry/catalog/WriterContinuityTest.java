package dev.genlock.registry.catalog;

import static dev.genlock.core.error.ErrorCode.WRITER_FENCED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.AdminRequest.CheckpointWriter;
import dev.genlock.protocol.admin.AdminRequest.CloseWriter;
import dev.genlock.protocol.admin.AdminRequest.OpenWriter;
import dev.genlock.protocol.admin.StatusReply;
import dev.genlock.protocol.admin.WriterReply;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Continuity of sources that writer sessions feed. */
class WriterContinuityTest extends ContinuityFixture {
  @Test
  void writerThatResumesFromItsPositionsLeavesNoGap() {
    deploy("10m", "never");
    checkpoint("kafka", openWriter(1, "kafka"), 10L);
    Instant stopped = getNow();
    advanceTime(DAY);
    assertNotMaintained("lagging");

    WriterReply session = call(new OpenWriter("stats", 1, "kafka"));
    assertThat(session.positions()).isEqualTo(Map.of(PARTITION, 10L));
    call(createCheckpoint(1, "kafka", session.token(), 500L, stopped.plus(HOUR)));
    assertNotMaintained("lagging");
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
        call(
            new CheckpointWriter(
                "stats", 1, "kafka", token, positions, null, List.of(), 0, null, null, sequence,
                null));
      }
      assertThat(call(new OpenWriter("stats", 1, "kafka")).positions())
          .isEqualTo(Map.of(PARTITION, base + 2));
    }
  }

  @Test
  void writerThatResumesWithoutPositionsLeavesAGap() {
    deploy("10m", "never");
    checkpoint("flink", openWriter(1, "flink"), 10L);
    advanceTime(HOUR);
    checkpoint("flink", openWriter(1, "flink"), null);
    assertNotMaintained("gap");
  }

  @Test
  void differentWriterCannotVouchForASilence() {
    deploy("10m", "never");
    long token = openWriter(1, "first");
    checkpoint("first", token, 10L);
    call(new CloseWriter("stats", 1, "first", token));
    advanceTime(HOUR);
    checkpoint("second", openWriter(1, "second"), 900L);
    assertNotMaintained("gap");
  }

  @Test
  void firstStreamMayStartLongAfterTheInitialLoad() {
    deploy("10m", "never");
    load(1, getNow(), null, false);
    advanceTime(DAY);
    long token = openWriter(1, "kafka");
    call(createCheckpoint(1, "kafka", token, 5L, getNow().minus(DAY.multipliedBy(7))));
    checkpoint("kafka", token, 900L);
    assertCanRollBack();
  }

  @Test
  void oneSilentWriterAmongSeveralMakesTheSourceLagUntilItIsClosed() {
    deploy("10m", "never");
    long token = openWriter(1, "east");
    checkpointRange(1, "west", "0", 0, 1);
    repeatEveryMinute(11, () -> checkpoint("east", token, 1L));
    assertNotMaintained("writer session west");
    call(new CloseWriter("stats", 1, "west", 0));
    assertCanRollBack();
  }

  @Test
  void oneWriterAmongSeveralThatResumesWithoutPositionsLeavesAGap() {
    deploy("10m", "never");
    checkpoint("west", openWriter(1, "west"), null);
    repeatEveryMinute(12, () -> push(1));
    checkpoint("west", openWriter(1, "west"), null);
    assertNotMaintained("gap", "writer west");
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
    assertThat(getStatus().sources().getFirst().gaps()).hasSize(1);
    load(1, beforeSkip, beforeSkip, true);
    assertNotMaintained("skipped positions 10 to 25 of partition \"" + PARTITION);

    load(1, getNow(), getNow(), true);
    assertCanRollBack();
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
