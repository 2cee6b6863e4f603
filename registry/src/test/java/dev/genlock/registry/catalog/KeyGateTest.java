package dev.genlock.registry.catalog;

import static dev.genlock.core.error.ErrorCode.CONFLICT;
import static dev.genlock.core.error.ErrorCode.GENERATION_NOT_MAINTAINED;
import static dev.genlock.core.error.ErrorCode.GENERATION_NOT_READY;
import static dev.genlock.core.error.RefusalReason.COMPARISON_PENDING;
import static dev.genlock.core.error.RefusalReason.DATA_LOST;
import static dev.genlock.core.error.RefusalReason.KEYS_MISSED;
import static dev.genlock.core.error.RefusalReason.KEYS_NOT_COMPARABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.AdminRequest.RetireSource;
import dev.genlock.protocol.admin.GarbageReply;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.protocol.admin.RolloutReply;
import dev.genlock.protocol.control.GenerationComparison;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The registry's part of rule 4. The primaries' results are scripted. */
class KeyGateTest extends ContinuityFixture {
  private static final String SETTINGS = "initial_load: none, max_lag: never";
  private static final GenerationComparison.Result SCANNING =
      new GenerationComparison.Result(Long.MIN_VALUE, true, null);

  private void applyRevision(int number) {
    apply(formatSource(SETTINGS + ", revision: v" + number));
  }

  private void applyOtherEntities() {
    apply(formatSource(SETTINGS).replace("int64", "string"));
  }

  private void deployAndRevise() {
    deploy("never", "never");
    push(1);
    applyRevision(2);
    advanceTime(MINUTE);
    push(2);
  }

  private void reportResult(GenerationComparison.Result result) {
    host.comparisonResults.put(findSource(1).id(), result);
  }

  /** Reports a row that stats@2 gets now, and that stats@1 does not have. */
  private void reportMissedRow() {
    long nowMicros = host.getClusterTimeMicros();
    reportResult(
        new GenerationComparison.Result(
            nowMicros - 1,
            false,
            new GenerationComparison.MissedRow(findSource(2).id(), nowMicros, true)));
  }

  private void declareComplete() {
    call(new AdminRequest.DeclareComplete(List.of("stats@1"), null, "checked"));
  }

  private List<GenerationComparison> listRequests() {
    getStatus();
    return host.lastStatusRequest.comparisons();
  }

  @Test
  void missedRowRefusesEveryCommandAndLeavesNoRecord() {
    deployAndRevise();
    reportMissedRow();
    advanceTime(MINUTE);

    assertNotMaintained(
        KEYS_MISSED,
        "has missed updates (rule 4)",
        "newer generation 2",
        "declare-complete stats@1");

    reportResult(GenerationComparison.Result.MATCHED);
    assertCanRollBack();
  }

  @Test
  void rowsFromAfterTheStartOfTheCommandDoNotProlongItsWait() {
    deployAndRevise();
    reportMissedRow();
    PendingReply<RolloutReply> reply = send(createRollback("eta"), AdminOptions.DEFAULT);
    host.loop.runForMillis(8_000);
    assertThat(getActiveManifest("eta")).isNotEqualTo(oldManifest);

    reportMissedRow();

    assertThat(reply.await().deployments().getFirst().activeManifest()).isEqualTo(oldManifest);
  }

  @Test
  void repeatedCommandGetsItsRefusalWithoutWaitingAgain() {
    deployAndRevise();
    reportMissedRow();
    AdminOptions options = AdminOptions.DEFAULT.withIdempotencyKey("first");
    Instant start = getNow();

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(assertThrows(GenlockException.class, () -> call(createRollback("eta"), options)))
          .returns(KEYS_MISSED, GenlockException::getReason);
    }

    assertThat(Duration.between(start, getNow()).toSeconds()).isEqualTo(20);
  }

  @Test
  void waitingRollbackDoesNotFollowAnotherOneByASecondStep() {
    deployAndRevise();
    promote("eta", oldManifest);
    promote("eta", createManifest("prep@2:time"));
    reportMissedRow();
    PendingReply<RolloutReply> waiting = send(createRollback("eta"), AdminOptions.DEFAULT);
    host.loop.runForMillis(3_000);

    call(new AdminRequest.Rollback(List.of("eta"), null, null, false, true, "an incident"));

    assertRefused(CONFLICT, waiting::await).contains("while this command waited");
  }

  @Test
  void commandThatAnotherRuleRefusesDoesNotWait() {
    deployAndRevise();
    reportMissedRow();
    call(new AdminRequest.StopView("prep", 1, true));
    Instant start = getNow();

    assertRefused(GENERATION_NOT_MAINTAINED, createRollback("eta")).contains("was stopped");

    assertThat(Duration.between(start, getNow())).isLessThan(SECOND);
  }

  @Test
  void unfinishedScanRefusesAtTheTimeout() {
    deployAndRevise();
    reportResult(SCANNING);

    assertRefused(GENERATION_NOT_READY, createRollback("eta")).contains("--timeout");
    assertThat(getStatus().deployments().getFirst().rollbackRefusals())
        .extracting(Refusal::reason)
        .containsExactly(COMPARISON_PENDING);
  }

  @Test
  void generationThatAppearsAfterTheSurveyIsNotOverlooked() {
    deploy("never", "never");
    host.holdCommits = true;
    PendingReply<?> applied =
        send(createApply(formatSource(SETTINGS + ", revision: v2")), AdminOptions.DEFAULT);
    PendingReply<?> rollback = send(createRollback("eta"), AdminOptions.DEFAULT);

    host.holdCommits = false;
    host.heldCommits.forEach(Runnable::run);

    applied.await();
    assertThat(assertThrows(GenlockException.class, rollback::await).getCode().isRetryable())
        .isTrue();
  }

  @Test
  void resultForOtherExemptionsThanTheCurrentOnesIsNotTrusted() {
    deployAndRevise();
    declareComplete();
    host.holdCommits = true;
    Instant earlier = getNow().minusSeconds(30);
    PendingReply<?> narrowed =
        send(
            new AdminRequest.DeclareComplete(List.of("stats@1"), earlier, "corrected"),
            AdminOptions.DEFAULT);
    PendingReply<?> rollback = send(createRollback("eta"), AdminOptions.DEFAULT);

    host.holdCommits = false;
    host.heldCommits.forEach(Runnable::run);

    narrowed.await();
    assertThat(assertThrows(GenlockException.class, rollback::await))
        .returns(COMPARISON_PENDING, GenlockException::getReason);
  }

  @Test
  void onlyGenerationsThatARolloutCouldUseAreCompared() {
    deploy("never", "never");
    assertThat(listRequests()).isEmpty();
    for (int number = 2; number <= 50; number++) {
      applyRevision(number);
    }

    assertThat(listRequests())
        .hasSize(49)
        .allMatch(request -> request.target().sourceId() == findSource(1).id());
    advanceTime(MINUTE);
    assertThat(host.lastStatusRequest.comparisons()).hasSize(49);
  }

  @Test
  void generationThatFeedsTheTargetIsNotCompared() {
    deploy("10m", "never");
    addColumns("added");

    assertThat(listRequests()).isEmpty();
  }

  @Test
  void onlyTheFirstSnapshotIsExemptAndOnlyOnceTheTargetHasReachedIt() {
    deployAndRevise();
    replace(2, getNow());
    assertThat(listRequests().getFirst().historyUntilMicros()).isNull();

    push(1);
    advanceTime(MINUTE);
    assertThat(listRequests().getFirst().historyUntilMicros()).isNotNull();

    replace(2, getNow());
    push(1);
    advanceTime(MINUTE);
    assertThat(listRequests().getFirst().historyUntilMicros()).isNull();
  }

  @Test
  void retirementTurnsMissedRowsIntoALossThatReturnsWithADataRollback() {
    deployAndRevise();
    reportMissedRow();

    call(new RetireSource("stats", 2, false));
    assertNotMaintained(DATA_LOST, "generation 2, which is retired");

    replace(1, getNow());
    assertCanRollBack();
    rollBackSource(1, null);
    assertNotMaintained(DATA_LOST);
  }

  @Test
  void loadThatHidMissedRowsAtTheRetirementCannotBeUndoneUnnoticed() {
    deployAndRevise();
    replace(1, getNow());
    call(new RetireSource("stats", 2, false));
    assertCanRollBack();

    rollBackSource(1, null);

    assertNotMaintained(DATA_LOST);
  }

  @Test
  void retirementDuringTheScanNeedsForceAndCountsAsFailed() {
    deployAndRevise();
    reportResult(SCANNING);
    assertRefused(GENERATION_NOT_READY, new RetireSource("stats", 2, false));

    call(new RetireSource("stats", 2, true));

    assertNotMaintained(DATA_LOST);
  }

  @Test
  void collectionWaitsForTheComparisonAndKeepsItsVerdict() {
    deployAndRevise();
    applyRevision(3);
    advanceTime(DAY.multipliedBy(8));
    reportResult(SCANNING);
    assertThat(call(new AdminRequest.CollectGarbage()).generations())
        .noneMatch(GarbageReply.Generation::retired);

    reportMissedRow();
    assertThat(call(new AdminRequest.CollectGarbage()).generations())
        .anyMatch(GarbageReply.Generation::retired);

    reportResult(GenerationComparison.Result.MATCHED);
    assertNotMaintained(DATA_LOST, "generation 2");
  }

  @Test
  void rowsThatHaveExpiredInTheOtherGenerationCountAsLost() {
    deploy("never", "never");
    push(1);
    apply(formatSource(SETTINGS + ", revision: v2, retention: 1h"));
    advanceTime(MINUTE);
    push(2);
    advanceTime(DAY);
    assertNotMaintained(DATA_LOST, "stats@2", "retention");

    declareComplete();
    advanceTime(DAY);
    assertCanRollBack();
  }

  @Test
  void shorterRetentionDoesNotMatterToAViewThatServesNoOlderRows() {
    deploy("never", "30m");
    push(1);
    apply(formatSource(SETTINGS + ", revision: v2, retention: 1h"));
    advanceTime(MINUTE);
    push(2);
    advanceTime(DAY);

    assertCanRollBack();
  }

  @Test
  void sessionIsComparedWithOtherEntitiesByItsNewestRow() {
    deploy("never", "never");
    long token = openWriter(1, "kafka");
    checkpoint("kafka", token, 0L);
    applyOtherEntities();
    repeatEveryMinute(3, () -> push(2));
    assertNotMaintained(KEYS_MISSED, "newer generation 2");

    PendingReply<RolloutReply> reply = send(createRollback("eta"), AdminOptions.DEFAULT);
    Instant start = getNow();
    host.loop.runForMillis(3_000);
    push(2);
    saveRow(1, start);

    assertThat(reply.await().deployments().getFirst().activeManifest()).isEqualTo(oldManifest);
  }

  @Test
  void pushesBesideOtherEntitiesNeedADeclarationThatReachesThem() {
    deploy("never", "never");
    applyOtherEntities();
    Runnable pushBoth = () -> List.of(2, 1).forEach(this::push);
    repeatEveryMinute(2, pushBoth);
    assertNotMaintained(KEYS_NOT_COMPARABLE, "declare-complete");

    declareComplete();
    repeatEveryMinute(2, pushBoth);
    Instant until = getNow().plus(MINUTE.multipliedBy(5));
    assertNotMaintained(KEYS_NOT_COMPARABLE, "--until " + until + " --reason TEXT'");
    assertRefused(
        ErrorCode.INVALID_ARGUMENT,
        new AdminRequest.DeclareComplete(List.of("stats@1"), until.plus(SECOND), "checked"));
    call(new AdminRequest.DeclareComplete(List.of("stats@1"), until, "checked"));
    repeatEveryMinute(2, pushBoth);
    assertCanRollBack();

    repeatEveryMinute(4, pushBoth);
    assertNotMaintained(KEYS_NOT_COMPARABLE);
  }

  @Test
  void idleSessionDoesNotVouchForPushesBesideOtherEntities() {
    deploy("never", "never");
    checkpoint("side", openWriter(1, "side"), 0L);
    applyOtherEntities();
    repeatEveryMinute(3, () -> push(2));

    push(1);

    assertNotMaintained(KEYS_NOT_COMPARABLE);
  }

  @Test
  void laterSnapshotWithOtherEntitiesMustBeLoadedIntoTheTargetToo() {
    deploy("never", "never");
    applyOtherEntities();
    Instant asOf = getNow();
    replace(1, asOf);
    replace(2, asOf);
    assertCanRollBack();

    for (Instant nextAsOf : List.of(asOf, asOf.plusSeconds(60))) {
      advanceTime(MINUTE);
      replace(2, nextAsOf);
      assertNotMaintained(KEYS_NOT_COMPARABLE, "later snapshot");

      replace(1, nextAsOf);
      assertCanRollBack();
    }
  }

  @Test
  void rerunOfALoadDoesNotHideARestatementWithOtherEntities() {
    deploy("never", "never");
    applyOtherEntities();
    Instant asOf = getNow();
    List.of(1, 2, 1, 2).forEach(number -> replace(number, asOf));
    assertCanRollBack();
    replace(2, asOf);
    assertNotMaintained(KEYS_NOT_COMPARABLE, "later snapshot");
    replace(1, asOf);
    assertCanRollBack();
  }
}
