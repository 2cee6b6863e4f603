package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.ClusterVersion;
import dev.genlock.protocol.admin.AdminRequest.CheckpointWriter;
import dev.genlock.protocol.admin.AdminRequest.CloseWriter;
import dev.genlock.protocol.admin.AdminRequest.OpenWriter;
import dev.genlock.protocol.admin.AdminRequest.UpgradeCluster;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the period between a load and the start of the first stream. */
class StreamStartContinuityTest extends DataVersionFixture {
  private static final int MAX_WRITER_COUNT = 256;

  private void applySource(String initialLoad) {
    applyAndBackfill(
        formatSource("initial_load: " + initialLoad + ", max_lag: 10m")
            + formatView("prep", 1, "never"));
  }

  @Test
  void streamThatReplaysThePeriodBetweenTwoLoadsEndsItsGap() {
    applySource("none");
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
  void streamDoesNotEndTheGapBetweenTwoMergeLoads() {
    applySource("none");
    Instant firstAsOf = getNow();
    load(1, firstAsOf, null, false);
    advanceTime(HOUR);
    load(1, getNow(), null, false);

    sendCheckpoint(0, firstAsOf, Map.of("0", 0L));
    sendCheckpoint(60, getNow(), Map.of("0", 0L));

    assertThat(listRefusals()).asString().contains("gap");
  }

  @Test
  void streamThatWasCreatedAfterTheSecondLoadDoesNotEndTheGapBeforeIt() {
    applySource("none");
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
  void firstSessionThatStatesNoStartLongAfterTheSnapshotLeavesAGap() {
    applySource("none");
    replace(1, getNow().minus(HOUR));

    sendCheckpoint(60, getNow(), null);

    assertThat(listRefusals()).asString().contains("gap");
  }

  @Test
  void firstPushLongAfterAnExportWithoutAsOfLeavesAGap() {
    applySource("none");
    load(1, getNow().minus(HOUR), null, true);

    push(1);

    assertThat(listRefusals()).asString().contains("gap");
  }

  @ParameterizedTest
  @CsvSource({"none, true", "required, true", "required, false"})
  void oldMergeLoadAfterACurrentInitialLoadLeavesNoGap(String initialLoad, boolean statesAsOf) {

    applySource(initialLoad);
    sendCheckpoint(60, getNow(), Map.of("0", 50L));
    load(1, getNow(), statesAsOf ? getNow() : null, false);
    assertThat(listRefusals()).isEmpty();

    load(1, getNow().minus(DAY), null, false);

    assertThat(listRefusals()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void mergeLoadBeforeTheFirstStreamDoesNotHideItsLateStart(
      boolean isFirstLoadFull, boolean hasPositions) {
    applySource("none");
    load(1, getNow().minus(HOUR), getNow().minus(HOUR), isFirstLoadFull);
    load(1, getNow(), null, false);

    startStream(hasPositions);

    assertThat(listRefusals()).asString().contains("gap");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackOfAnOldSnapshotEndsItsStartGap(boolean hasPositions) {
    applySource("none");
    startStream(hasPositions);
    replace(1, getNow().minus(DAY));
    assertThat(listRefusals()).asString().contains("gap");

    rollBackSource(1, null);

    assertThat(listRefusals()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "none, false, true",
    "none, true, true",
    "required, true, true",
    "none, false, false"
  })
  void currentMergeLoadDoesNotHideTheStartGapOfAnOlderExport(
      String initialLoad, boolean startsFirst, boolean isExportFull) {
    applySource(initialLoad);
    if (startsFirst) {
      startStream(true);
    }
    load(1, getNow(), startsFirst ? getNow() : null, false);

    load(1, getNow().minus(HOUR), getNow().minus(HOUR), isExportFull);
    startStream(true);

    assertThat(listRefusals()).asString().contains("first read at position 50");
  }

  @Test
  void rollbackOfASnapshotUndoesItsStatementOfAnAsOfTime() {
    applySource("none");
    Instant eventTime = getNow().minus(DAY);
    load(1, eventTime, null, false);
    push(1);
    replace(1, getNow());
    assertThat(listRefusals()).isEmpty();

    rollBackSource(1, null);

    assertThat(listRefusals()).asString().contains("repeat it with --as-of");
    load(1, eventTime, getNow(), false);
    assertThat(listRefusals()).isEmpty();
  }

  @Test
  void rollbackOfACurrentSnapshotRestoresTheStartGapOfAMergeLoad() {
    applySource("none");
    load(1, getNow().minus(HOUR), getNow().minus(HOUR), false);
    push(1);
    replace(1, getNow());
    assertThat(listRefusals()).isEmpty();

    rollBackSource(1, null);

    assertThat(listRefusals()).asString().contains("first writes had no positions");
  }

  @Test
  void laterSessionEndsNoStartGapWhenItIsClosedOrEvicted() {
    applySource("none");
    replace(1, getNow().minus(HOUR));
    startStream(true);

    sendCheckpoint("job", 1, null, null);
    call(new CloseWriter("stats", 1, "job", 0));

    assertThat(listRefusals()).asString().contains("first read at position 50");
    for (int index = 0; index < MAX_WRITER_COUNT; index++) {
      String name = "job" + index;
      call(new CloseWriter("stats", 1, name, call(new OpenWriter("stats", 1, name)).token()));
    }
    assertThat(listRefusals()).asString().contains("first read at position 50");
  }

  @Test
  void unrelatedSessionBeforeALateStartEndsNoGapWhenItIsClosed() {
    applySource("none");
    replace(1, getNow().minus(HOUR));
    sendCheckpoint("job", 1, null, null);
    call(new CloseWriter("stats", 1, "job", 0));
    advanceTime(MINUTE);

    startStream(true);

    assertThat(listRefusals()).asString().contains("first read at position 50");
  }

  @ParameterizedTest
  @CsvSource({"required, 60, true", "none, 60, true", "required, 1, false"})
  void upgradeKeepsTheAsOfTimeOfAMergeLoad(String initialLoad, int ageMinutes, boolean expectsGap) {
    host.resetImage(ClusterVersion.INITIAL);
    applySource(initialLoad);
    Instant asOf = getNow().minus(MINUTE.multipliedBy(ageMinutes));
    load(1, asOf, asOf, false);
    call(new UpgradeCluster());

    startStream(true);

    assertStartGap(expectsGap);
  }

  /** A Kafka node of release 0.2.0 states no start, and its successor then states position 0. */
  @Test
  void upgradeKeepsALateStartUntilTheInitialLoad() {
    host.resetImage(ClusterVersion.INITIAL);
    applySource("required");
    sendCheckpoint(60, getNow(), null);
    call(new UpgradeCluster());
    sendCheckpoint(70, getNow(), Map.of("0", 0L));

    load(1, getNow().minus(HOUR), getNow().minus(HOUR), false);

    assertThat(listRefusals()).asString().contains("gap");
  }

  private void assertStartGap(boolean expectsGap) {
    assertThat(getStatus().sources().getFirst().gaps())
        .hasSize(expectsGap ? 1 : 0)
        .allSatisfy(gap -> assertThat(gap).asString().contains("first read at position 50"));
  }

  private void startStream(boolean hasPositions) {
    if (hasPositions) {
      sendCheckpoint(60, getNow(), Map.of("0", 50L));
    } else {
      push(1);
    }
    // The registry learns of pushes when it asks the shards.
    getStatus();
  }

  private void sendCheckpoint(long position, Instant watermark, Map<String, Long> startPositions) {
    sendCheckpoint("task", position, watermark, startPositions);
  }

  private void sendCheckpoint(
      String writer, long position, Instant watermark, Map<String, Long> startPositions) {
    long token = call(new OpenWriter("stats", 1, writer)).token();
    call(
        new CheckpointWriter(
            "stats",
            1,
            writer,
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
