package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.ClusterVersion;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.control.GenerationComparison;
import java.time.Instant;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The gates follow the data version that is served. */
class DataVersionContinuityTest extends DataVersionFixture {
  private static final String SETTINGS = "initial_load: none, max_lag: 1h";

  private String manifest;

  @Test
  void replaceEndsTheGapOfEveryFedGenerationAndItsRollbackReopensThem() {
    applySource(SETTINGS);
    apply(formatSource(SETTINGS, "wider"));
    push(2);
    advanceTime(HOUR.multipliedBy(2));
    push(2);
    assertGateClosed("gap");

    DataChangeReply load = stageReplace(2, getNow());
    assertGateClosed("gap");
    finishChange(load);
    assertGateOpen();

    assertThat(rollBackSource(2, null).warnings()).singleElement().asString().contains("gap");
    assertGateClosed("gap");
    assertThat(getStatus().sources()).hasSize(2).allMatch(source -> source.gaps().size() == 1);
    rollBackSource(2, 1);
    assertGateOpen();
  }

  @Test
  void rollbackReopensAReportedGap() {
    applySource(SETTINGS);
    push(1);
    call(new AdminRequest.RecoverShard(1));
    advanceTime(MINUTE);
    replace(1, getNow());
    assertGateOpen();

    rollBackSource(1, null);

    assertGateClosed("was recovered");
  }

  @Test
  void sourceLagsOnceTheLoadsThatKeptItCurrentAreRolledBack() {
    applySource(SETTINGS);
    loadEvery40Minutes(3);
    assertGateOpen();

    rollBackSource(1, null);
    assertGateOpen();
    rollBackSource(1, null);
    assertGateClosed("lagging");

    replace(1, getNow());
    assertGateOpen();
  }

  @Test
  void rollbackOfTheOnlyLoadDoesNotEndTheLag() {
    applySource(SETTINGS);
    replace(1, getNow());
    advanceTime(HOUR.multipliedBy(2));
    rollBackSource(1, null);
    assertGateClosed("lagging");

    replace(1, getNow());
    assertGateOpen();
  }

  @Test
  void olderSnapshotTakesBackTheProgressOfTheLoadsThatItUndoes() {
    applySource(SETTINGS);
    Instant firstAsOf = getNow();
    loadEvery40Minutes(3);

    assertThat(replace(1, firstAsOf).warnings()).singleElement().asString().contains("lagging");
    assertGateClosed("lagging");

    replace(1, getNow());
    assertGateOpen();
  }

  @Test
  void rollbackKeepsTheProgressOfAStreamAndShowsTheOutageThatLoadsBridged() {
    applySource(SETTINGS);
    push(1);
    replace(1, getNow());
    for (int i = 0; i < 3; i++) {
      advanceTime(MINUTE.multipliedBy(40));
      push(1);
    }
    rollBackSource(1, 0);
    assertGateOpen();

    loadEvery40Minutes(3);
    push(1);
    assertGateOpen();
    rollBackSource(1, 0);
    assertGateClosed("gap");
  }

  @Test
  void lagBehindANewerGenerationEndsWithAReplaceAndReturnsWithItsRollback() {
    applySource(SETTINGS);
    push(1);
    apply(formatSource(SETTINGS + ", revision: v2"));
    advanceTime(MINUTE);
    push(2);
    advanceTime(MINUTE);
    assertGateClosed("newer generation");

    DataChangeReply load = stageReplace(1, getNow());
    reportAllShards();
    saveRow(1, getNow());
    assertThat(finishChange(load).warnings()).isEmpty();
    assertGateOpen();

    host.sourceRows.get(findSource(1).id()).newestEventMicros =
        Timestamps.toMicros(getNow().minus(MINUTE.multipliedBy(2)));
    rollBackSource(1, null);
    assertGateClosed("newer generation");
  }

  @Test
  void gateWaitsWhileTheShardsSwitch() {
    applySource(SETTINGS);
    replace(1, getNow());
    call(new AdminRequest.RollBackSource("stats", 1, null));
    assertGateOpen();

    reportAllShards();

    assertRefused(ErrorCode.UNAVAILABLE, createPromotion("eta", manifest)).contains("switching");
  }

  @Test
  void firstReplaceIsTheInitialLoadAndCannotBeRolledBack() {
    applySource("max_lag: 1h");
    DataChangeReply load = stageReplace(1, getNow());
    reportAllShards();
    assertThat(getState("prep", 1)).isEqualTo(GenerationState.BACKFILLING);

    finishChange(load);

    assertThat(getState("prep", 1)).isEqualTo(GenerationState.READY);
    assertRefused(ErrorCode.GENERATION_NOT_READY, new AdminRequest.RollBackSource("stats", 1, null))
        .contains("never had its initial load");
  }

  @Test
  void initialLoadThatIsRequiredAfterwardsCannotBeRolledBack() {
    applySource("initial_load: none, max_lag: never");
    replace(1, getNow());
    replace(1, getNow());
    applySource("initial_load: required, max_lag: never");

    rollBackSource(1, null);

    assertThat(getServedNumber(1)).isEqualTo(1);
    assertRefused(ErrorCode.GENERATION_NOT_READY, new AdminRequest.RollBackSource("stats", 1, null))
        .contains("never had its initial load");
  }

  @Test
  void initialLoadThatWasRequiredBeforeTheUpgradeCannotBeRolledBack() {
    host.resetImage(ClusterVersion.INITIAL);
    applySource("initial_load: none, max_lag: never");
    replace(1, getNow());
    applySource("initial_load: required, max_lag: never");
    call(new AdminRequest.UpgradeCluster());

    assertRefused(ErrorCode.GENERATION_NOT_READY, new AdminRequest.RollBackSource("stats", 1, null))
        .contains("never had its initial load");
  }

  @Test
  void initialLoadThatIsNoLongerRequiredCanBeRolledBack() {
    applySource("initial_load: none, max_lag: never");
    replace(1, getNow());
    applySource("initial_load: required, max_lag: never");
    applySource("initial_load: none, max_lag: never");

    rollBackSource(1, null);

    assertThat(getServedNumber(1)).isZero();
  }

  @Test
  void initialLoadCannotBecomeRequiredWhileARollbackUndoesIt() {
    applySource("initial_load: none, max_lag: never");
    replace(1, getNow());
    call(new AdminRequest.RollBackSource("stats", 1, null));

    assertRefused(
            ErrorCode.CONFLICT, createApply(formatSource("initial_load: required, max_lag: never")))
        .contains("cannot become required");
  }

  @Test
  void lagBehindARetiredGenerationReturnsWithARollbackOfSeveralVersions() {
    applySource(SETTINGS);
    loadEvery40Minutes(2);
    apply(formatSource("initial_load: none, max_lag: never"));
    apply(formatSource(SETTINGS + ", revision: v2"));
    advanceTime(MINUTE);
    push(2);
    advanceTime(MINUTE);
    call(new AdminRequest.RetireSource("stats", 2, false));
    replace(1, getNow());

    assertThat(rollBackSource(1, 1).warnings()).anyMatch(text -> text.contains("generation 2"));
  }

  @Test
  void viewThatWouldServeRowsWhichARetentionRemovedIsNotMaintained() {
    String settings = "initial_load: none, max_lag: never";
    apply(formatSource(settings + ", retention: 1h"));
    push(1);
    advanceTime(DAY);
    applySource(settings);

    assertGateClosed("stats@1");
  }

  private void applySource(String settings) {
    applyAndBackfill(formatSource(settings) + formatView("prep", 1, "never"));
    manifest = createManifest("prep@1:*");
  }

  private void loadEvery40Minutes(int loadCount) {
    replace(1, getNow());
    for (int i = 1; i < loadCount; i++) {
      advanceTime(MINUTE.multipliedBy(40));
      replace(1, getNow());
    }
  }

  private void assertGateOpen() {
    assertThat(call(createPromotion("eta", manifest), LOADER.withDryRun(true)).deployments())
        .hasSize(1);
  }

  private void assertGateClosed(String reason) {
    assertRefused(ErrorCode.GENERATION_NOT_MAINTAINED, createPromotion("eta", manifest))
        .contains(reason);
  }

  @Test
  void onlyASnapshotFromAfterALongerRetentionBringsBackTheRemovedRows() {
    String settings = "initial_load: none, max_lag: never";
    apply(formatSource(settings + ", retention: 1h"));
    replace(1, getNow());
    advanceTime(MINUTE);
    applySource(settings);
    assertGateClosed("--mode replace");

    replace(1, getNow());
    assertGateOpen();

    rollBackSource(1, null);
    assertGateClosed("earlier retention");
  }

  @Test
  void longerRetentionLeavesAViewOpenForWhichTheRemovedRowsAreStale() {
    String settings = "initial_load: none, max_lag: never, retention: ";
    apply(formatSource(settings + "1h"));
    push(1);
    advanceTime(DAY);

    applyAndBackfill(formatSource(settings + "2h") + formatView("prep", 1, "1h"));

    promote("eta", createManifest("prep@1:*"));
  }

  @Test
  void upgradeCountsTheDeletesOfEarlierLoadsButNotTheOlderRowsOfAnUnroutedGeneration() {
    host.resetImage(ClusterVersion.INITIAL);
    applySource(SETTINGS);
    push(1);
    applySource(SETTINGS + ", revision: v2");
    replace(2, getNow());
    Instant asOf = getNow();
    replace(2, asOf);

    call(new AdminRequest.UpgradeCluster());
    getStatus();

    GenerationComparison request = host.lastStatusRequest.generations().getLast();
    assertThat(request.deletionMicros()).isEqualTo(Timestamps.toMicros(asOf));
    assertThat(request.otherIds()).isEmpty();
  }

  @Test
  void deletesOfARestatedSnapshotWithOtherEntitiesAreMissed() {
    applySource(SETTINGS);
    apply(formatSource(SETTINGS).replace("int64", "string"));
    Instant asOf = getNow();
    replace(1, asOf);
    replace(2, asOf);
    advanceTime(MINUTE);

    DataChangeReply restatement = stageReplace(2, asOf);
    sendReports(createReports(1));
    finishChange(restatement);

    assertGateClosed("newer generation");
    call(new AdminRequest.RetireSource("stats", 2, true));
    assertGateClosed("other entities");
    replace(1, asOf);
    assertGateOpen();
  }

  @Test
  void upgradeCountsAsAWriteForOneRollbackWindow() {
    host.resetImage(ClusterVersion.INITIAL);
    apply(formatSource(SETTINGS));
    apply(formatSource(SETTINGS, "wider"));
    saveRow(1, getNow());
    call(new AdminRequest.UpgradeCluster());

    call(new AdminRequest.CollectGarbage());
    assertThat(host.getImage().sources()).hasSize(2);

    advanceTime(DAY.multipliedBy(8));
    call(new AdminRequest.CollectGarbage());
    assertThat(host.getImage().sources()).hasSize(1);
  }

  @Test
  void upgradeCountsTheOlderRowsAfterTheNewestOfAGenerationThatWasLeft() {
    host.resetImage(ClusterVersion.INITIAL);
    applySource(SETTINGS);
    applySource(SETTINGS + ", revision: v2");
    push(2);
    applySource(SETTINGS);
    manifest = createManifest("prep@2:*");
    advanceTime(MINUTE);
    push(1);
    advanceTime(MINUTE);

    call(new AdminRequest.UpgradeCluster());
    assertGateClosed("older generation 1");

    replace(2, getNow());
    assertGateOpen();
  }

  /** The oracle numbers the exports. Each deletes a row, and either generation may get it first. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void generationWithOtherEntitiesLagsExactlyWhileItLacksARestatedExport(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    applySource(SETTINGS);
    apply(formatSource(SETTINGS).replace("int64", "string"));
    Instant asOf = getNow();
    replace(1, asOf);
    replace(2, asOf);
    int[] exportNumbers = new int[3];
    for (int step = 0; step < 40; step++) {
      int generation = 1 + random.nextInt(2);
      DataChangeReply restatement = stageReplace(generation, asOf);
      sendReports(createReports(1));
      finishChange(restatement);
      if (random.nextInt(4) == 0) {
        rollBackSource(generation, null);
      } else {
        exportNumbers[generation] =
            Math.max(exportNumbers[generation] + 1, exportNumbers[3 - generation]);
      }
      if (exportNumbers[1] < exportNumbers[2]) {
        assertGateClosed("other entities");
      } else {
        assertGateOpen();
      }
    }
  }

  @Test
  void snapshotFromBeforeTheUpgradeDoesNotBringBackRemovedRows() {
    host.resetImage(ClusterVersion.INITIAL);
    String settings = "initial_load: none, max_lag: never";
    apply(formatSource(settings + ", retention: 1h"));
    replace(1, getNow());
    advanceTime(MINUTE);
    applySource(settings);

    call(new AdminRequest.UpgradeCluster());
    assertGateClosed("earlier retention");

    replace(1, getNow());
    assertGateOpen();
  }

  @Test
  void repeatedLoadDoesNotCountAsTheNextRestatementWithOtherEntities() {
    applySource(SETTINGS);
    apply(formatSource(SETTINGS).replace("int64", "string"));
    Instant asOf = getNow();
    replace(1, asOf);
    replace(2, asOf);
    replace(1, asOf);

    DataChangeReply restatement = stageReplace(2, asOf);
    sendReports(createReports(1));
    finishChange(restatement);

    assertGateClosed("other entities");
    replace(1, asOf);
    assertGateOpen();
  }

  @Test
  @ExpectedToFail("first-snapshot-history-counts-as-missed")
  void generationWithoutARequiredLoadMayHoldOldKeysOfItsOwn() {
    String settings = "initial_load: none, max_lag: never";
    applySource(settings);
    Instant eventTime = getNow();
    push(1, eventTime);
    advanceTime(MINUTE);
    applySource(settings + ", revision: v2");
    replace(2, eventTime);
    getStatus();

    GenerationComparison request = host.lastStatusRequest.generations().getLast();
    assertThat(request.historyMicros()).isEqualTo(Timestamps.toMicros(eventTime));
  }
}
