package dev.genlock.registry.catalog;

import static dev.genlock.core.error.ErrorCode.GENERATION_NOT_MAINTAINED;
import static dev.genlock.core.error.ErrorCode.WRITER_FENCED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.AdminRequest.Admit;
import dev.genlock.protocol.admin.AdminRequest.BeginLoad;
import dev.genlock.protocol.admin.AdminRequest.CheckpointWriter;
import dev.genlock.protocol.admin.AdminRequest.CloseWriter;
import dev.genlock.protocol.admin.AdminRequest.OpenWriter;
import dev.genlock.protocol.admin.AdminRequest.PromoteDeployments;
import dev.genlock.protocol.admin.AdminRequest.PromoteView;
import dev.genlock.protocol.admin.AdminRequest.RecoverShard;
import dev.genlock.protocol.admin.AdminRequest.RetireSource;
import dev.genlock.protocol.admin.AdminRequest.SealLoad;
import dev.genlock.protocol.admin.AdminRequest.SkippedPositions;
import dev.genlock.protocol.admin.DefinitionsReply;
import dev.genlock.protocol.admin.RolloutReply;
import dev.genlock.protocol.admin.StatusReply;
import dev.genlock.protocol.admin.WriterReply;
import dev.genlock.protocol.control.SourceComparison;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code eta} serves prep@2, and its rollback target is prep@1 over the source stats@1. */
class ContinuityTest extends CatalogFixture {
  private static final Instant HISTORICAL = Instant.parse("2020-04-30T00:00:00Z");

  private String oldManifest;

  private void deploy(String maxLag, String maxStaleness) {
    apply(formatSource("initial_load: none, max_lag: " + maxLag));
    applyAndBackfill(formatView("prep", 1, maxStaleness));
    applyAndBackfill(formatView("prep", 60, maxStaleness));
    oldManifest = createManifest("prep@1:time");
    promote("eta", oldManifest);
    promote("eta", createManifest("prep@2:time"));
  }

  /** Asserts the same refusal under every command that could route to prep@1. */
  private void assertNotMaintained(String... reasons) {
    for (AdminRequest<?> request :
        List.of(
            createRollback("eta"),
            new PromoteDeployments(Map.of("eta", oldManifest), 0.0),
            createPromotion("new", oldManifest),
            new Admit(Map.of("eta", oldManifest), null),
            new PromoteView("prep", 1, null, 0.0))) {
      assertRefused(GENERATION_NOT_MAINTAINED, request).contains("prep@1").contains(reasons);
    }
    assertThat(getStatus().deployments().getFirst().canRollBack()).isFalse();
  }

  private void assertCanRollBack() {
    assertThat(getStatus().deployments().getFirst().rollbackRefusals()).isEmpty();
    assertThat(rollBack("eta")).isEqualTo(oldManifest);
    promote("eta", createManifest("prep@2:time"));
  }

  private long openWriter(int generation, String writer) {
    return call(new OpenWriter("stats", generation, writer)).token();
  }

  private static CheckpointWriter createCheckpoint(
      int generation, String writer, long token, Long position, Instant watermark) {
    Map<String, Long> positions = position == null ? Map.of() : Map.of("topic-0", position);
    return new CheckpointWriter(
        "stats", generation, writer, token, positions, watermark, List.of(), 0, null);
  }

  private void checkpoint(String writer, long token, Long position) {
    call(createCheckpoint(1, writer, token, position, null));
  }

  private static CheckpointWriter createSkip(int generation, long token) {
    List<SkippedPositions> skipped = List.of(new SkippedPositions("topic-0", 10, 25));
    return new CheckpointWriter(
        "stats", generation, "kafka", token, Map.of("topic-0", 30L), null, skipped, 0, null);
  }

  private void repeatEveryMinute(int count, Runnable action) {
    for (int i = 0; i < count; i++) {
      advanceTime(MINUTE);
      action.run();
    }
  }

  @Test
  void sourceWithMaxLagNeverMayBeSilentForever() {
    deploy("never", "never");
    push(1);
    advanceTime(DAY.multipliedBy(400));
    assertCanRollBack();
    push(1);
    assertCanRollBack();
  }

  @Test
  void newSourceIsNotLaggingAndItsFirstWriteOpensNoGap() {
    deploy("10m", "never");
    advanceTime(DAY);
    assertCanRollBack();
    push(1);
    assertCanRollBack();
  }

  @Test
  void steadyPushesRaiseNoEpoch() {
    deploy("10m", "never");
    long epoch = host.getImage().epoch();
    repeatEveryMinute(30, () -> push(1));
    assertThat(host.getImage().epoch()).isEqualTo(epoch);
    assertCanRollBack();
  }

  @Test
  void idleSourcesAddNothingToTheLog() {
    deploy("10m", "never");
    push(1);
    advanceTime(MINUTE);
    int entryCount = host.log.size();
    host.loop.runForMillis(HOUR.toMillis());
    assertThat(host.log).hasSize(entryCount);
  }

  @Test
  void silentWriterLagsThenLeavesAGapThatOnlyALaterFullLoadEnds() {
    deploy("10m", "never");
    push(1);
    advanceTime(MINUTE.multipliedBy(10));
    assertCanRollBack();
    advanceTime(HOUR);
    assertNotMaintained("lagging", "max_lag 10m");

    Instant duringSilence = getNow().minus(MINUTE);
    push(1);
    assertNotMaintained("gap", "resumed without positions");
    advanceTime(MINUTE);
    assertThat(load(1, getNow(), null, false).warnings())
        .singleElement()
        .asString()
        .contains("gap");
    load(1, duringSilence, duringSilence, true);
    load(1, duringSilence, null, true);
    assertNotMaintained("gap");

    assertThat(load(1, getNow(), null, true).warnings()).isEmpty();
    assertCanRollBack();
  }

  @Test
  void currentFullLoadEndsASilenceWithoutAGap() {
    deploy("10m", "never");
    push(1);
    advanceTime(DAY);
    assertThat(load(1, getNow().minus(MINUTE), null, true).progress()).isTrue();
    assertCanRollBack();
  }

  @Test
  void reloadingOldDataIsNotProgress() {
    deploy("10m", "never");
    Instant pushed = getNow();
    push(1, pushed);
    advanceTime(DAY);
    for (boolean full : List.of(false, true)) {
      assertThat(load(1, pushed, null, full).progress()).isFalse();
      assertThat(load(1, pushed, pushed, full).progress()).isFalse();
    }
    assertThat(load(1, pushed.plus(HOUR), null, true).progress()).as("newer, but old").isFalse();
    assertThat(load(1, pushed.plus(HOUR), pushed.plus(HOUR), true).progress()).isFalse();
    assertNotMaintained("lagging");
  }

  @Test
  void reloadingWhatASessionWroteDoesNotEndItsGap() {
    deploy("10m", "never");
    long token = openWriter(1, "kafka");
    Instant written = getNow();
    saveRow(1, written);
    checkpoint("kafka", token, 10L);
    advanceTime(MINUTE);
    call(createSkip(1, token));
    repeatEveryMinute(2, () -> checkpoint("kafka", token, 30L));

    load(1, written, null, true);

    assertNotMaintained("gap");
  }

  @Test
  void dailyLoadsOfDayOldDataStayContinuousUntilOneIsMissed() {
    deploy("26h", "never");
    for (int day = 0; day < 5; day++) {
      load(1, getNow().minus(HOUR.multipliedBy(30)), null, false);
      advanceTime(DAY);
      assertCanRollBack();
    }
    advanceTime(DAY);
    assertNotMaintained("lagging");
    load(1, getNow().minus(HOUR.multipliedBy(30)), null, true);
    assertCanRollBack();
  }

  @Test
  void hourlySnapshotsThatAlwaysArriveLaterThanMaxLagStayContinuous() {
    deploy("90m", "never");
    for (int hour = 0; hour < 5; hour++) {
      load(1, HISTORICAL, getNow().minus(HOUR.multipliedBy(3)), hour % 2 == 0);
      advanceTime(HOUR);
      assertCanRollBack();
    }
  }

  @Test
  void initialLoadOfHistoricalDataIsProgressAndEndsEarlierGaps() {
    applyAndBackfill(formatSource("max_lag: 10m") + formatView("prep", 1, "never"));
    push(1, HISTORICAL);
    advanceTime(DAY);
    assertThat(load(1, HISTORICAL, null, false).progress()).isTrue();
    repeatEveryMinute(15, () -> push(1));
    assertThat(getStatus().views().getFirst().refusals()).isEmpty();
  }

  @Test
  void retryOfAnInterruptedLoadIsProgress() {
    deploy("10m", "never");
    push(1);
    advanceTime(DAY);
    Instant newest = getNow();
    call(new BeginLoad("stats", 1, 1, 0));
    saveRow(1, newest);
    advanceTime(MINUTE);
    assertNotMaintained("lagging");

    assertThat(load(1, newest, null, true).progress()).isTrue();
    assertCanRollBack();
  }

  @Test
  void gapStopsMatteringOnceItIsOlderThanMaxStaleness() {
    deploy("10m", "30m");
    push(1);
    advanceTime(HOUR);
    push(1);
    repeatEveryMinute(30, () -> push(1));
    assertNotMaintained("gap");
    repeatEveryMinute(1, () -> push(1));
    assertCanRollBack();
  }

  @Test
  void gapIsRememberedAfterTheShardsForgetItAndTheLeaderChanges() {
    deploy("10m", "never");
    push(1);
    advanceTime(HOUR);
    push(1);
    repeatEveryMinute(20, () -> push(1));
    host.catalog.onLeadershipChanged(false);
    host.catalog.decodeSnapshot(host.catalog.captureSnapshot().get()).run();
    host.catalog.onLeadershipChanged(true);
    assertNotMaintained("gap");
  }

  @Test
  void manyGapsAreKeptInBoundedSpace() {
    deploy("10s", "never");
    repeatEveryMinute(100, () -> push(1));
    assertThat(getStatus().sources().getFirst().gaps()).hasSizeBetween(1, 32);
    assertNotMaintained("gap");
  }

  @Test
  void declaringALongerMaxLagMakesAPastSilenceNormal() {
    deploy("10m", "never");
    push(1);
    advanceTime(HOUR);
    push(1);
    apply(formatSource("initial_load: none, max_lag: 12h"));
    assertCanRollBack();
  }

  @Test
  void laggingSourceThatBothManifestsReadDoesNotBlockARollback() {
    deploy("never", "never");
    applyAndBackfill(
        (formatSource("initial_load: none, max_lag: 1m") + formatView("shared", 1, "never"))
            .replace("stats", "orders"));
    String before = createManifest("prep@1:time", "shared@1:time");
    promote("ranker", before);
    promote("ranker", createManifest("prep@2:time", "shared@1:time"));
    call(new SealLoad("orders", 1, 0, 0, null, null, false));
    advanceTime(HOUR);

    assertRefused(GENERATION_NOT_MAINTAINED, createPromotion("new", before));
    assertThat(rollBack("ranker")).isEqualTo(before);
  }

  @Test
  void sourceGenerationThatItsProducerLeftLagsDespiteHeartbeats() {
    deploy("never", "never");
    long token = openWriter(1, "flink");
    push(1);
    apply(formatSource("initial_load: none, max_lag: never, revision: v2"));
    advanceTime(SECOND.multipliedBy(5));
    push(2);
    assertCanRollBack();

    advanceTime(SECOND);
    push(2);
    checkpoint("flink", token, null);
    assertNotMaintained("newer generation 2");
    call(new RetireSource("stats", 2, false));
    assertNotMaintained("newer generation 2");

    load(1, getNow(), null, true);
    assertCanRollBack();
  }

  /** Moves the producer to stats@2, and returns the event time of the row that stats@1 missed. */
  private long moveProducer(String maxStaleness) {
    deploy("never", maxStaleness);
    push(1);
    apply(formatSource("initial_load: none, max_lag: never, revision: v2"));
    advanceTime(MINUTE);
    push(2);
    return host.getClusterTimeMicros();
  }

  private void reportComparison(
      long missedMicros, long unconfirmedSinceMicros, long matchedMicros, boolean undecided) {
    host.comparisonResults.put(
        findSource(1).id(),
        new SourceComparison.Result(
            missedMicros, findSource(2).id(), unconfirmedSinceMicros, matchedMicros, undecided));
  }

  @Test
  void laterRowOfAnotherKeyDoesNotHideAMissedRow() {
    long missedMicros = moveProducer("never");
    push(1);
    reportComparison(missedMicros, Long.MAX_VALUE, Long.MIN_VALUE, false);

    assertNotMaintained("lagging", "newer generation 2");
  }

  @Test
  void lagOutlastsTheRemovalOfTheMissedRows() {
    moveProducer("never");
    assertNotMaintained("lagging");

    push(1);
    reportComparison(Long.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE, false);
    assertNotMaintained("lagging");

    call(new RetireSource("stats", 2, false));
    push(1);
    assertNotMaintained("gap", "newer generation 2");
  }

  @Test
  void keyThatOnlyTheOlderGenerationDeletedKeepsTheGateClosed() {
    long missedMicros = moveProducer("never");
    assertNotMaintained("lagging");
    push(1);

    reportComparison(Long.MIN_VALUE, Long.MAX_VALUE, missedMicros, true);
    assertNotMaintained("gap", "newer generation 2");

    reportComparison(Long.MIN_VALUE, Long.MAX_VALUE, missedMicros, false);
    assertCanRollBack();
  }

  @Test
  void rowThatStaysMissedAfterTheProducerReturnsMattersUntilItIsStale() {
    long missedMicros = moveProducer("30m");
    advanceTime(MINUTE);
    push(1);
    reportComparison(missedMicros, Long.MAX_VALUE, host.getClusterTimeMicros(), false);
    assertNotMaintained("gap", "newer generation 2");

    advanceTime(HOUR);
    assertCanRollBack();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackWaitsForARowThatMayBeInFlight(boolean arrives) {
    long eventMicros = moveProducer("never");
    push(1);
    reportComparison(Long.MIN_VALUE, eventMicros, Long.MIN_VALUE, false);
    String active = getActiveManifest("eta");

    PendingReply<RolloutReply> reply = send(createRollback("eta"), AdminOptions.DEFAULT);
    host.loop.runForMillis(3_000);
    assertThat(getActiveManifest("eta")).isEqualTo(active);

    // Rows that are found after the request arrived do not delay it.
    reportComparison(
        arrives ? Long.MIN_VALUE : eventMicros, host.getClusterTimeMicros(), Long.MIN_VALUE, false);
    if (arrives) {
      assertThat(reply.await().deployments().getFirst().activeManifest()).isEqualTo(oldManifest);
    } else {
      assertRefused(GENERATION_NOT_MAINTAINED, reply::await);
    }
  }

  @Test
  void onlyAGenerationWithAnInitialLoadMayHoldKeysThatTheOlderNeverHad() {
    deploy("never", "never");
    push(1);
    long newestMicros = host.getClusterTimeMicros();
    advanceTime(MINUTE);
    apply(formatSource("initial_load: none, max_lag: never, revision: v2"));
    apply(formatSource("max_lag: never, revision: v3"));

    getStatus();

    assertThat(host.lastStatusRequest.comparisons())
        .filteredOn(comparison -> comparison.olderId() == findSource(1).id())
        .extracting(SourceComparison::historyMicros)
        .containsExactly(Long.MIN_VALUE, newestMicros);
  }

  @Test
  void pushAfterALagBehindAGenerationWithOtherKeysLeavesAGap() {
    deploy("never", "never");
    apply(formatSource("initial_load: none, max_lag: never").replace("int64", "string"));
    push(2);
    advanceTime(SECOND.multipliedBy(2));
    push(1);
    assertCanRollBack();

    advanceTime(MINUTE);
    push(2);
    repeatEveryMinute(2, () -> {});
    push(1);
    assertNotMaintained("gap", "newer generation 2");
  }

  @Test
  void newerGenerationWithOtherKeysAlsoMakesTheOldOneLag() {
    deploy("never", "never");
    apply(formatSource("initial_load: none, max_lag: never").replace("int64", "string"));
    push(2);
    assertNotMaintained("newer generation 2", "it has no rows");
  }

  @Test
  void producerThatWritesBothGenerationsKeepsBothContinuous() {
    deploy("10m", "never");
    apply(formatSource("initial_load: none, max_lag: 10m, revision: v2"));
    repeatEveryMinute(20, () -> List.of(2, 1).forEach(this::push));
    assertCanRollBack();
  }

  @Test
  void producerThatReturnsAfterMaxLagLeavesAGapDespiteHeartbeats() {
    deploy("10m", "never");
    long token = openWriter(1, "flink");
    push(1);
    apply(formatSource("initial_load: none, max_lag: 10m, revision: v2"));
    repeatEveryMinute(
        20,
        () -> {
          push(2);
          checkpoint("flink", token, null);
        });
    push(1);
    assertNotMaintained("gap", "generation 2");
  }

  @Test
  void generationFedByAddedColumnsInheritsProgressAndGaps() {
    deploy("10m", "never");
    checkpoint("old-job", openWriter(1, "old-job"), 5L);
    advanceTime(MINUTE);
    DefinitionsReply wider = apply(formatSource("initial_load: none, max_lag: 10m", "added"));
    assertThat(wider.sources().getFirst().affectedWriters()).containsExactly("old-job on stats@1");
    repeatEveryMinute(15, () -> push(2));
    assertCanRollBack();
    long token = openWriter(2, "kafka");
    repeatEveryMinute(15, () -> call(createCheckpoint(2, "kafka", token, 10L, null)));
    assertCanRollBack();

    call(createSkip(2, token));
    assertNotMaintained("stats@1 has a gap", "skipped positions");

    load(2, getNow(), getNow(), true);
    assertCanRollBack();
  }

  @Test
  void writerThatResumesFromItsPositionsLeavesNoGap() {
    deploy("10m", "never");
    checkpoint("kafka", openWriter(1, "kafka"), 10L);
    Instant stopped = getNow();
    advanceTime(DAY);
    assertNotMaintained("lagging");

    WriterReply session = call(new OpenWriter("stats", 1, "kafka"));
    assertThat(session.positions()).isEqualTo(Map.of("topic-0", 10L));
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
        Map<String, Long> positions = Map.of("topic-0", base + sequence);
        call(
            new CheckpointWriter(
                "stats", 1, "kafka", token, positions, null, List.of(), 0, null, null, sequence));
      }
      assertThat(call(new OpenWriter("stats", 1, "kafka")).positions())
          .isEqualTo(Map.of("topic-0", base + 2));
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
    checkpoint("west", openWriter(1, "west"), 1L);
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
    assertNotMaintained("skipped positions 10 to 25 of partition \"topic-0\"");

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

  @Test
  void recoveryThatAcceptsDataLossIsAGap() {
    deploy("never", "never");
    push(1);
    advanceTime(MINUTE);
    call(new RecoverShard(2));
    assertNotMaintained("gap", "shard 2");
  }
}
