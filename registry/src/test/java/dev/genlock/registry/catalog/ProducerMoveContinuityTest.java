package dev.genlock.registry.catalog;

import static dev.genlock.core.error.ErrorCode.GENERATION_NOT_MAINTAINED;
import static dev.genlock.core.error.ErrorCode.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.ClusterVersion;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest.RetireSource;
import dev.genlock.protocol.admin.RolloutReply;
import dev.genlock.protocol.control.GenerationComparison;
import dev.genlock.protocol.control.SourceComparison;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Continuity after a producer moves to a newer source generation. */
class ProducerMoveContinuityTest extends ContinuityFixture {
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
    reportDifference(2, missedMicros, unconfirmedSinceMicros, matchedMicros, true);
  }

  private void reportDifference(
      int otherGeneration,
      long missedMicros,
      long inFlightSinceMicros,
      long matchedMicros,
      boolean complete) {
    long oldestMicros = missedMicros == Long.MIN_VALUE ? Long.MAX_VALUE : missedMicros;
    host.differences.put(
        findSource(1).id(),
        new GenerationComparison.Result(
            List.of(
                new GenerationComparison.Difference(
                    findSource(otherGeneration).id(),
                    oldestMicros,
                    missedMicros,
                    missedMicros,
                    matchedMicros,
                    complete)),
            inFlightSinceMicros));
  }

  @Test
  void laterRowOfAnotherKeyDoesNotHideAMissedRow() {
    long missedMicros = moveProducer("never");
    push(1);
    reportComparison(missedMicros, Long.MAX_VALUE, Long.MIN_VALUE, false);

    assertNotMaintained("lagging", "newer generation 2");
  }

  @Test
  void cleanSampleDoesNotEndALagBelowClusterVersion3() {
    host.resetImage(ClusterVersion.INITIAL);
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
  void keyThatOnlyTheOlderGenerationDeletedKeepsTheGateClosedBelowClusterVersion3() {
    host.resetImage(ClusterVersion.INITIAL);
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

    assertThat(host.lastStatusRequest.generations())
        .filteredOn(comparison -> comparison.sourceId() != findSource(1).id())
        .extracting(GenerationComparison::historyMicros)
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
  void unrelatedSessionWithPositionsDoesNotProveThatPushesWereReplayed() {
    deploy("never", "never");
    push(1);
    long token = openWriter(1, "side");
    checkpoint("side", token, 0L);
    apply(formatSource("initial_load: none, max_lag: never").replace("int64", "string"));
    repeatEveryMinute(3, () -> push(2));
    push(1);
    checkpoint("side", token, 1L);
    assertNotMaintained("gap", "newer generation 2");
  }

  @Test
  void partitionThatCatchesUpEndsTheLagBehindAGenerationWithOtherKeys() {
    deploy("never", "never");
    long token = openWriter(1, "kafka");
    checkpoint("kafka", token, 0L);
    apply(formatSource("initial_load: none, max_lag: never").replace("int64", "string"));
    repeatEveryMinute(3, () -> push(2));
    assertNotMaintained("lagging");
    saveRow(1, getNow());
    checkpoint("kafka", token, 3L);
    assertCanRollBack();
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
  void generationLagsOnceItsProducerReturnsToAnOlderOne() {
    moveProducer("never");
    apply(formatSource("initial_load: none, max_lag: never"));
    repeatEveryMinute(2, () -> push(1));

    assertThat(getStatus().sources().getLast().lagging()).isTrue();
  }

  @Test
  void narrowDefinitionThatIsAppliedAgainIsFedOrLags() {
    addColumns();
    addColumns("added");
    call(new RetireSource("stats", 1, false));
    addColumns();
    push(3);
    repeatEveryMinute(2, () -> push(2));

    assertThat(getStatus().sources().getLast())
        .matches(source -> source.lagging() || source.rowCount() == 3, "lags or is fed");
  }

  @Test
  void rowsMissedFromARetiredGenerationOutlastTheReplayOfALaterOne() {
    moveProducer("never");
    apply(formatSource("initial_load: none, max_lag: never, revision: v3"));
    advanceTime(MINUTE);
    push(3);
    call(new RetireSource("stats", 2, false));
    push(1);
    reportMatchAtCurrentTime(3);

    assertNotMaintained("generation 2");
  }

  @Test
  void rowInBothGenerationsDoesNotReplaceMissedRowsThatHaveExpired() {
    moveProducer("never");
    apply(formatSource("initial_load: none, max_lag: never, revision: v2, retention: 1h"));
    advanceTime(DAY);
    push(1);
    push(2);
    reportMatchAtCurrentTime(2);

    assertNotMaintained("generation 2");
  }

  @Test
  void oneStatusRequestDoesNotCompareEveryPairOfGenerations() {
    int generationCount = 50;
    for (int number = 1; number <= generationCount; number++) {
      apply(formatSource("initial_load: none, max_lag: never, revision: v" + number));
    }

    getStatus();

    assertThat(host.lastStatusRequest.comparisons()).isEmpty();
    assertThat(host.lastStatusRequest.generations()).hasSize(generationCount);
  }

  private void reportMatchAtCurrentTime(int newerGeneration) {
    reportDifference(
        newerGeneration, Long.MIN_VALUE, Long.MAX_VALUE, host.getClusterTimeMicros(), true);
  }

  private void reportIncompleteScan() {
    reportDifference(2, Long.MIN_VALUE, Long.MAX_VALUE, host.getClusterTimeMicros(), false);
  }

  @Test
  void onlyACompleteComparisonEndsALag() {
    moveProducer("never");
    assertNotMaintained("lagging");
    push(1);

    reportIncompleteScan();
    assertNotMaintained("lagging", "write them to it");

    reportMatchAtCurrentTime(2);
    assertCanRollBack();
  }

  @Test
  void lagBehindARetiredGenerationBecomesAGap() {
    moveProducer("never");
    call(new RetireSource("stats", 2, false));
    assertNotMaintained("lagging");

    push(1);
    assertNotMaintained("gap", "newer generation 2");
  }

  @Test
  void rollbackWaitsForTheScanAndIsUnavailableIfThatLastsTooLong() {
    moveProducer("never");
    push(1);
    reportIncompleteScan();
    assertRefused(UNAVAILABLE, createRollback("eta")).contains("still being compared");

    PendingReply<RolloutReply> reply = send(createRollback("eta"), AdminOptions.DEFAULT);
    host.loop.runForMillis(10_000);
    reportMatchAtCurrentTime(2);
    assertThat(reply.await().deployments().getFirst().activeManifest()).isEqualTo(oldManifest);
  }

  @Test
  void retirementDuringTheScanNeedsForceAndCountsAllRowsAsMissed() {
    moveProducer("never");
    push(1);
    reportIncompleteScan();
    assertRefused(UNAVAILABLE, new RetireSource("stats", 2, false)).contains("being compared");

    call(new RetireSource("stats", 2, true));

    assertNotMaintained("newer generation 2");
  }

  @Test
  void firstPromotionDoesNotNeedTheLatestRowsOfAnOlderGeneration() {
    moveProducer("never");
    applyAndBackfill(formatView("prep", 2, "never"));
    repeatEveryMinute(2, () -> push(1));

    promote("eta", createManifest("prep@3:time"));

    assertThat(getStatus().sources().getLast().lagging()).isFalse();
    repeatEveryMinute(1, () -> push(1));
    assertThat(getStatus().sources().getLast().lagging()).isTrue();
  }

  @Test
  void generationWithAnAddedColumnNeedsTheRowsOfTheFedOneOnlyAfterARevert() {
    deploy("10m", "never");
    addColumns("added");
    applyAndBackfill(formatView("prep", 2, "never"));
    push(2);
    promote("eta", createManifest("prep@3:time"));
    repeatEveryMinute(2, () -> push(1));
    assertThat(getStatus().sources().getLast().lagging()).isFalse();

    addColumns();

    assertThat(getStatus().sources().getLast().lagging()).isTrue();
  }

  @Test
  void completeComparisonOverridesTheTimeOfANewestRowThatWasErased() {
    moveProducer("never");
    assertNotMaintained("lagging");

    reportDifference(2, Long.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE, true);

    assertCanRollBack();
  }
}
