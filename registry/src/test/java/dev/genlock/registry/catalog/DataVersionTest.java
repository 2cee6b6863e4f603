package dev.genlock.registry.catalog;

import static dev.genlock.core.error.ErrorCode.CONFLICT;
import static dev.genlock.core.error.ErrorCode.INSUFFICIENT_MEMORY;
import static dev.genlock.core.error.ErrorCode.INVALID_ARGUMENT;
import static dev.genlock.core.error.ErrorCode.NOT_FOUND;
import static dev.genlock.core.error.ErrorCode.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.AdminRequest.AbandonDataChange;
import dev.genlock.protocol.admin.AdminRequest.AuditCorrection;
import dev.genlock.protocol.admin.AdminRequest.BeginReplace;
import dev.genlock.protocol.admin.AdminRequest.GetHistory;
import dev.genlock.protocol.admin.AdminRequest.RecordCorrection;
import dev.genlock.protocol.admin.AdminRequest.RecoverShard;
import dev.genlock.protocol.admin.AdminRequest.RetireSource;
import dev.genlock.protocol.admin.AdminRequest.RollBackSource;
import dev.genlock.protocol.admin.AdminRequest.SealReplace;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.admin.DataChangeReply.Generation;
import dev.genlock.protocol.admin.DataChangeReply.State;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.protocol.admin.StatusReply;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.NodeMessage.DataVersionReady;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The states of replace loads and rollbacks of data, and the expiry of what they replace. */
class DataVersionTest extends DataVersionFixture {
  private static final String SETTINGS = "initial_load: none, max_lag: never";

  @BeforeEach
  void applySource() {
    applyAndBackfill(formatSource(SETTINGS) + formatView("prep", 1, "2h"));
  }

  @Test
  void versionIsServedOnlyAfterEveryShardHasMergedAndThenSwitched() {
    DataChangeReply load = stageReplace(1, getNow());
    assertThat(findSource(1).findStagedVersion().freshAfterMicros())
        .isEqualTo(Timestamps.toMicros(getNow().minus(HOUR.multipliedBy(2))));
    List<DataVersionReady> merged = createReports(2);

    sendReports(merged.subList(0, 2));
    assertThat(listVersions(1)).containsExactly("1 MERGING", "0 SERVED");
    sendReports(merged.subList(2, 3));
    assertThat(listVersions(1)).containsExactly("1 SWITCHING", "0 SERVED");
    sendReports(merged);
    sendReports(createReports(0).subList(0, 2));
    assertThat(getStatus().sources().getFirst().stagedDataVersion())
        .isEqualTo(new StatusReply.StagedDataVersion(1, DataVersion.State.SWITCHING));
    reportAllShards();

    assertThat(listVersions(1)).containsExactly("1 SERVED", "0 ARCHIVED");
    assertThat(fetchChange(load).generations().getFirst().deletedRowCount()).isEqualTo(6);
    assertThat(call(new GetHistory("stats", 1)).entries())
        .extracting(HistoryReply.Entry::caller, HistoryReply.Entry::summary)
        .containsExactly(tuple("loader", "stats@1, 10 rows, replace, data version 1"));
  }

  @Test
  void snapshotOfDailyRowsCoversTheStreamRowsOfItsMillisecond() {
    Instant midnight = getNow().truncatedTo(ChronoUnit.DAYS);
    assertThat(beginReplace(midnight, midnight)).isEqualTo(midnight);

    long token = call(new AdminRequest.OpenWriter("stats", 1, "job")).token();
    call(ContinuityFixture.createCheckpoint(1, "job", token, 1L, null));

    assertThat(beginReplace(midnight, midnight)).isEqualTo(midnight.plusNanos(999_000));
    assertThat(beginReplace(null, midnight)).isEqualTo(midnight.plusNanos(999_000));
    assertThat(beginReplace(midnight, midnight.minusNanos(1000))).isEqualTo(midnight);
    assertThat(beginReplace(null, midnight.plusNanos(1000))).isEqualTo(midnight.plusNanos(1000));
  }

  /** Returns the as-of time of the staged version. */
  private Instant beginReplace(Instant asOf, Instant newestEventTime) {
    call(new AdminRequest.BeginReplace("stats", 1, asOf, newestEventTime, 10, 0, null, List.of()));
    return Timestamps.toInstant(findSource(1).findStagedVersion().asOfMicros());
  }

  @Test
  void reportsDoNotSealALoadThatIsStillLoading() {
    call(createReplace(1, getNow()));

    reportAllShards();

    assertThat(listVersions(1)).containsExactly("1 LOADING", "0 SERVED");
  }

  @Test
  void loadThatDeletesTooMuchOfAnyFedGenerationLeavesNoTrace() {
    apply(formatSource(SETTINGS, "wider"));
    DataChangeReply load = stageReplace(2, getNow());
    List<DataVersionReady> reports = new ArrayList<>(createReports(6).subList(0, 3));
    reports.addAll(createReports(0).subList(3, 6));

    sendReports(reports);

    assertThat(fetchChange(load).failure().message())
        .contains("18 of the 30 fresh rows of stats@1");
    assertThat(listVersions(1)).containsExactly("0 SERVED");
    assertThat(listVersions(2)).containsExactly("0 SERVED");
    DataChangeReply atLimit = stageReplace(2, getNow());
    sendReports(createReports(5));
    assertThat(finishChange(atLimit).generations())
        .extracting(Generation::version)
        .containsExactly(1, 1);
  }

  @Test
  void newerChangeCancelsAnUnsealedOneAndWaitsForASwitchingOne() {
    DataChangeReply first = call(createReplace(1, getNow()));
    DataChangeReply second = stageReplace(1, getNow());

    assertThat(call(new SealReplace("stats", 1, first.changeId(), 10)).failure().message())
        .contains("loader started a newer replace load");
    assertThat(findSource(1).findStagedVersion().tableId()).isEqualTo(second.changeId());

    reportAllShards();
    assertRefused(UNAVAILABLE, createReplace(1, getNow())).contains("switching");
    assertThat(call(new AbandonDataChange("stats", 1, second.changeId())).state())
        .isEqualTo(State.SWITCHING);
  }

  @Test
  void writerCancelsOnlyALoadOfItsOwnGeneration() {
    call(createApply(formatSource(SETTINGS).replace("seconds", "minutes")));
    AdminOptions writer = new AdminOptions(null, "job", false, null, List.of(), null);
    call(createReplace(2, getNow()), writer);
    int changeId = call(createReplace(2, getNow()), writer).changeId();

    assertRefused(CONFLICT, () -> call(createReplace(1, getNow()), writer))
        .contains("stats@2", "abandon");
    assertThat(findSource(2).findStagedVersion().tableId()).isEqualTo(changeId);

    call(createReplace(1, getNow()));
    assertThat(findSource(2).findStagedVersion()).isNull();
  }

  @Test
  void loadIsAbandonedOnlyOnceItsLoaderIsSilent() {
    DataChangeReply load = call(createReplace(1, getNow()));
    for (int i = 0; i < 3; i++) {
      host.loop.runForMillis(20_000);
      assertThat(fetchChange(load).state()).isEqualTo(State.LOADING);
    }

    host.loop.runForMillis(33_000);

    assertThat(listVersions(1)).containsExactly("0 SERVED");
    assertThat(fetchChange(load).failure().message()).contains("silent for 30s");
  }

  @Test
  void newLeadersFinishASealedLoadWithoutItsLoader() {
    stageReplace(1, getNow());
    for (int step = 0; step < 2; step++) {
      sendReports(createReports(0).subList(0, 2));
      host.catalog.onLeadershipChanged(false);
      host.catalog.onLeadershipChanged(true);
      host.loop.runForMillis(60_000);
      reportAllShards();
    }

    assertThat(getServedNumber(1)).isEqualTo(1);
  }

  @Test
  void failureOfAShardEndsAChangeUnlessItIsSwitching() {
    DataChangeReply load = stageReplace(1, getNow());
    reportFailure();
    assertThat(fetchChange(load).failure().code()).isEqualTo(INSUFFICIENT_MEMORY);
    assertThat(listVersions(1)).containsExactly("0 SERVED");

    stageReplace(1, getNow());
    reportAllShards();
    reportFailure();
    assertThat(listVersions(1)).containsExactly("1 SWITCHING", "0 SERVED");
  }

  @Test
  void recoveryThatMayLoseItsRowsEndsALoad() {
    DataChangeReply load = call(createReplace(1, getNow()));

    call(new RecoverShard(1));

    assertThat(fetchChange(load).failure().message()).contains("shard 1 was recovered");
  }

  @Test
  void sealWaitsForAReshardsSwitchAndForItsNewShards() {
    stageReplace(1, getNow());
    List<DataVersionReady> ofOldShards = createReports(0);
    Keyspace keyspace = host.getImage().keyspaces().get(findSource(1).keyspaceId());
    host.editImage(
        image -> {
          List<Integer> newShardIds = host.createShards(image, keyspace.id());
          image.keyspaces.put(
              keyspace.withShards(
                  keyspace.shardIds(), new Reshard(newShardIds, Reshard.Phase.SEALED, 1)));
        });
    sendReports(ofOldShards);
    assertThat(listVersions(1)).contains("1 MERGING");

    host.editImage(
        image ->
            image.keyspaces.put(
                keyspace.withShards(
                    image.keyspaces.find(keyspace.id()).reshard().idleShardIds(), null)));
    sendReports(ofOldShards);
    assertThat(listVersions(1)).contains("1 MERGING");

    reportAllShards();
    assertThat(listVersions(1)).contains("1 SWITCHING");
  }

  @Test
  void retiringAGenerationEndsItsLoadUnlessOthersAreSwitching() {
    apply(formatSource(SETTINGS, "wider"));
    apply(formatSource(SETTINGS, "wider", "widest"));
    DataChangeReply cancelled = stageReplace(3, getNow());
    call(new RetireSource("stats", 3, false));
    assertThat(fetchChange(cancelled).failure().message()).contains("stats@3 was retired");
    assertThat(listVersions(1)).containsExactly("0 SERVED");

    stageReplace(2, getNow());
    reportAllShards();
    call(new RetireSource("stats", 2, false));
    reportAllShards();
    assertThat(listVersions(1)).containsExactly("1 SERVED", "0 ARCHIVED");
  }

  @Test
  void writerOfOneGenerationCannotEndTheLoadOfAnother() {
    apply(formatSource(SETTINGS, "wider"));
    int changeId = call(createReplace(2, getNow())).changeId();

    assertRefused(NOT_FOUND, new AbandonDataChange("stats", 1, changeId));
    assertRefused(NOT_FOUND, new SealReplace("stats", 1, changeId, 0));
  }

  @Test
  void invalidOrOversizedLoadIsRefusedAndCancelsNoOther() {
    call(createReplace(1, getNow()));
    Instant now = getNow();

    assertRefused(INVALID_ARGUMENT, new BeginReplace("stats", 1, null, null, 1, 0, null, List.of()))
        .contains("as_of");
    assertRefused(
            INVALID_ARGUMENT,
            new BeginReplace("stats", 1, now.minus(HOUR), now, 1, 0, null, List.of()))
        .contains("after as_of");
    assertRefused(INVALID_ARGUMENT, createReplace(1, now.plus(HOUR))).contains("future");
    assertRefused(
            INVALID_ARGUMENT, new BeginReplace("stats", 1, now, now, 1, 0, Double.NaN, List.of()))
        .contains("max_delete_fraction is NaN");
    assertRefused(
        INSUFFICIENT_MEMORY,
        new BeginReplace("stats", 1, now, now, 100_000_000, 0, null, List.of()));
  }

  @Test
  void rollbackStepsBackAndSkipsAVersionThatWasRolledBack() {
    assertRefused(CONFLICT, new RollBackSource("stats", 1, null)).contains("no replace load");
    Instant firstAsOf = getNow().minus(HOUR);
    replace(1, firstAsOf);
    replace(1, getNow());
    rollBackSource(1, null);
    assertThat(listVersions(1)).containsExactly("2 ARCHIVED", "1 SERVED", "0 ARCHIVED");
    assertThat(findSource(1).getServedVersion().asOfMicros())
        .isEqualTo(Timestamps.toMicros(firstAsOf));

    replace(1, getNow());
    assertThat(rollBackSource(1, null).generations().getFirst().version()).isEqualTo(1);
    assertThat(rollBackSource(1, null).generations().getFirst().version()).isZero();
    rollBackSource(1, 3);

    assertThat(listVersions(1))
        .containsExactly("3 SERVED", "2 ARCHIVED", "1 ARCHIVED", "0 ARCHIVED");
    assertRefused(CONFLICT, new RollBackSource("stats", 1, 3)).contains("already serves");
    assertRefused(NOT_FOUND, new RollBackSource("stats", 1, 9)).contains("data version 9");
  }

  @Test
  void dryRunAndRepeatedKeyDoNotRollBackAgain() {
    replace(1, getNow());
    replace(1, getNow());
    RollBackSource rollback = new RollBackSource("stats", 1, null);
    assertThat(call(rollback, LOADER.withDryRun(true)).generations().getFirst().version())
        .isEqualTo(1);
    assertThat(findSource(1).findStagedVersion()).isNull();

    DataChangeReply first = finishChange(call(rollback, LOADER.withIdempotencyKey("key")));
    DataChangeReply repeated = finishChange(call(rollback, LOADER.withIdempotencyKey("key")));

    assertThat(repeated).isEqualTo(first);
    assertThat(getServedNumber(1)).isEqualTo(1);
  }

  @Test
  void rollbackReturnsEachFedGenerationToWhatItServed() {
    replace(1, getNow());
    apply(formatSource(SETTINGS, "wider"));
    replace(2, getNow());
    replace(2, getNow());

    assertThat(rollBackSource(2, 0).generations())
        .extracting(Generation::source, Generation::version)
        .containsExactly(tuple("stats@2", 0), tuple("stats@1", 1));
    assertThat(rollBackSource(2, 3).generations())
        .extracting(Generation::version)
        .containsExactly(3, 3);

    assertRefused(CONFLICT, new RollBackSource("stats", 1, null))
        .contains("stats@2 serves data version 3");
    assertThat(rollBackSource(2, null).generations()).hasSize(2);
    assertThat(List.of(getServedNumber(1), getServedNumber(2))).containsExactly(2, 2);
  }

  @Test
  void resultOfARollbackOutlastsThoseOfLaterLoads() {
    replace(1, getNow());
    DataChangeReply rollback = rollBackSource(1, null);
    for (int count = 0; count < 20; count++) {
      replace(1, getNow());
    }

    assertThat(fetchChange(rollback).state()).isEqualTo(DataChangeReply.State.SERVED);
  }

  @Test
  void rollbackLeavesAFedGenerationThatWasLoadedSince() {
    apply(formatSource(SETTINGS, "wider"));
    replace(2, getNow());
    replace(1, getNow());

    rollBackSource(2, null);

    assertThat(List.of(getServedNumber(1), getServedNumber(2))).containsExactly(2, 0);
  }

  @Test
  void archivesExpireInTheOrderOfArchivingAndNotWhileAVersionIsStaged() {
    replace(1, getNow());
    advanceTime(DAY);
    replace(1, getNow());
    advanceTime(DAY);
    rollBackSource(1, 0);
    advanceTime(DAY.multipliedBy(6).plus(HOUR));
    assertThat(listVersions(1)).containsExactly("2 ARCHIVED", "0 SERVED");

    DataChangeReply load = stageReplace(1, getNow());
    advanceTime(DAY);
    assertThat(listVersions(1)).contains("2 ARCHIVED");

    finishChange(load);
    assertThat(listVersions(1)).containsExactly("3 SERVED", "0 ARCHIVED");
  }

  @Test
  void onlyTheNewest200ArchivesAreKept() {
    host.checkReplica = false;
    for (int i = 0; i < 202; i++) {
      replace(1, getNow());
    }

    assertThat(listVersions(1)).hasSize(201).endsWith("2 ARCHIVED");
  }

  @Test
  void repeatedRollbacksKeepABoundedNumberOfRemovedVersions() {
    host.checkReplica = false;
    replace(1, getNow());
    DataVersion loaded = findSource(1).getServedVersion();
    for (int i = 0; i < 421; i++) {
      rollBackSource(1, i % 2);
    }

    assertThat(findSource(1).listRemovedVersions().size()).isEqualTo(400);
    assertThat(findSource(1).isUntrackedVersion(loaded.tableId())).isTrue();
  }

  @Test
  void expiredVersionIsRecordedOnlyWhileARemainingOneUndoesIt() {
    replace(1, getNow());
    int undoneId = findSource(1).getServedVersion().tableId();
    rollBackSource(1, 0);
    advanceTime(DAY.multipliedBy(8));
    assertThat(listVersions(1)).containsExactly("0 SERVED");
    assertThat(findSource(1).findRecordedVersion(undoneId).number()).isOne();

    replace(1, getNow());
    advanceTime(DAY.multipliedBy(8));
    assertThat(findSource(1).listRemovedVersions()).isEmpty();
    assertThat(findSource(1).isUntrackedVersion(undoneId)).isTrue();

    int replacedId = findSource(1).getServedVersion().tableId();
    replace(1, getNow());
    advanceTime(DAY.multipliedBy(8));
    assertThat(findSource(1).findRecordedVersion(replacedId)).isNull();
    assertThat(findSource(1).isUntrackedVersion(replacedId)).isFalse();
  }

  @Test
  void correctionsGetRisingEpochsAndAppearInTheHistory() {
    long first = call(new RecordCorrection("stats", 1, 3), LOADER).epoch();
    long second = call(new RecordCorrection("stats", 1, 4), LOADER).epoch();

    assertThat(second).isGreaterThan(first);
    assertThat(call(new GetHistory("stats", 1)).entries())
        .extracting(
            HistoryReply.Entry::caller, HistoryReply.Entry::action, HistoryReply.Entry::summary)
        .containsExactly(tuple("loader", "overwrite", "stats@1, 4 rows"));
  }

  @Test
  void writtenCorrectionIsRecordedUnlessItsCallerHasARecentEntry() {
    var audit = new AuditCorrection("stats", 1, 2, false);
    call(new RecordCorrection("stats", 1, 3), LOADER);
    call(audit, LOADER);
    call(new AuditCorrection("stats", 1, 2, true), LOADER.withCaller("gateway"));
    call(audit, LOADER.withCaller("other"));
    advanceTime(MINUTE.multipliedBy(6));
    call(audit, LOADER);
    call(audit, LOADER);

    assertThat(call(new GetHistory("stats", 0)).entries())
        .filteredOn(entry -> entry.action().equals("overwrite"))
        .extracting(HistoryReply.Entry::caller, HistoryReply.Entry::summary)
        .containsExactly(
            tuple("loader", "stats@1, 2 rows"),
            tuple("other", "stats@1, 2 rows"),
            tuple("loader", "stats@1, 3 rows"));
  }

  private void reportFailure() {
    DataVersion staged = findSource(1).findStagedVersion();
    host.catalog.onWorkFailed(
        new NodeMessage.WorkFailed(
            NodeMessage.WorkKind.DATA_VERSION,
            staged.tableId(),
            staged.stateEpoch(),
            INSUFFICIENT_MEMORY,
            "store-0 is full"));
    host.loop.runForMillis(0);
  }
}
