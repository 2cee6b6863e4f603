package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.AdminRequest.CheckpointWriter;
import dev.genlock.protocol.admin.AdminRequest.OpenWriter;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tests the period between a load and the start of the first stream. */
class StreamStartContinuityTest extends DataVersionFixture {
  @BeforeEach
  void applySource() {
    applyAndBackfill(
        formatSource("initial_load: none, max_lag: 10m") + formatView("prep", 1, "never"));
  }

  @Test
  @ExpectedToFail("replay-keeps-gap-between-loads")
  void streamThatReplaysThePeriodBetweenTwoLoadsEndsItsGap() {
    Instant firstAsOf = getNow();
    replace(1, firstAsOf);
    advanceTime(HOUR);
    replace(1, getNow());
    sendCheckpoint(0, firstAsOf, Map.of("0", 0L));
    sendCheckpoint(60, getNow(), Map.of("0", 0L));

    rollBackSource(1, null);

    assertThat(listRefusals()).isEmpty();
  }

  @Test
  void streamThatWasCreatedAfterTheSecondLoadDoesNotEndTheGapBeforeIt() {
    replace(1, getNow());
    advanceTime(HOUR);
    replace(1, getNow());
    sendCheckpoint(0, getNow(), Map.of("0", 0L));
    sendCheckpoint(60, getNow(), Map.of("0", 0L));
    assertThat(listRefusals()).isEmpty();

    rollBackSource(1, null);

    assertThat(listRefusals()).asString().contains("gap");
  }

  @Test
  @ExpectedToFail("unstated-start-is-trusted")
  void firstSessionThatStatesNoStartLongAfterTheSnapshotLeavesAGap() {
    replace(1, getNow().minus(HOUR));

    sendCheckpoint(60, getNow(), null);

    assertThat(listRefusals()).asString().contains("gap");
  }

  @Test
  @ExpectedToFail("pushes-after-undated-load-are-trusted")
  void firstPushLongAfterAnExportWithoutAsOfLeavesAGap() {
    load(1, getNow().minus(HOUR), null, true);

    push(1);

    assertThat(listRefusals()).asString().contains("gap");
  }

  private void sendCheckpoint(long position, Instant watermark, Map<String, Long> startPositions) {
    long token = call(new OpenWriter("stats", 1, "task")).token();
    call(
        new CheckpointWriter(
            "stats",
            1,
            "task",
            token,
            Map.of("0", position),
            watermark,
            List.of(),
            0,
            null,
            null,
            null,
            startPositions));
  }

  private List<?> listRefusals() {
    return getStatus().views().getFirst().refusals();
  }
}
