package dev.genlock.registry.catalog;

import static dev.genlock.core.error.ErrorCode.CONFLICT;
import static dev.genlock.core.error.ErrorCode.GENERATION_IN_USE;
import static dev.genlock.core.error.ErrorCode.GENERATION_NOT_MAINTAINED;
import static dev.genlock.core.error.ErrorCode.NOT_FOUND;
import static dev.genlock.core.error.ErrorCode.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.Reshard;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.AdminRequest.DeleteDeployment;
import dev.genlock.protocol.admin.AdminRequest.DrainNode;
import dev.genlock.protocol.admin.AdminRequest.GetHistory;
import dev.genlock.protocol.admin.AdminRequest.GetStatus;
import dev.genlock.protocol.admin.AdminRequest.RevokeManifest;
import dev.genlock.protocol.admin.AdminRequest.Rollback;
import dev.genlock.protocol.admin.AdminRequest.SealLoad;
import dev.genlock.protocol.admin.AdminRequest.StopView;
import dev.genlock.protocol.admin.DefinitionsReply;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.protocol.admin.RolloutReply;
import dev.genlock.protocol.admin.StatusReply;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.registry.host.WorkQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Retries, dry runs, unreachable shards and changes of leader. */
class CoordinatorTest extends CatalogFixture {
  private static final AdminOptions KEYED = AdminOptions.DEFAULT.withIdempotencyKey("key-1");

  private final List<String> manifests = new ArrayList<>();

  @BeforeEach
  void promoteThreeManifests() {
    apply(formatSource("initial_load: none, max_lag: 10m"));
    for (int generation = 1; generation <= 3; generation++) {
      applyAndBackfill(formatView("prep", generation, "2h"));
      manifests.add(createManifest("prep@" + generation + ":time"));
      promote("eta", manifests.getLast());
    }
  }

  @Test
  void retryWithTheSameKeyReturnsTheFirstReplyOnAnyLeader() {
    RolloutReply first = call(createRollback("eta"), KEYED);
    host.catalog.onLeadershipChanged(false);
    host.installSnapshot(host.captureSnapshot());
    host.catalog.onLeadershipChanged(true);

    assertThat(call(createRollback("eta"), KEYED)).isEqualTo(first);
    assertThat(getActiveManifest("eta")).isEqualTo(manifests.get(1));
  }

  @Test
  void admissionOfAFreshlyRevokedManifestIsAcknowledgedOnlyAfterTheFenceOnAnyLeader() {
    long startNanos = host.loop.getNanoTime();
    call(new Rollback(List.of("eta"), null, null, true));
    promote("eta", manifests.getFirst());
    assertThat(host.loop.getNanoTime() - startNanos).isLessThan(LeaseTimes.FENCE_NANOS / 10);

    var admit = new AdminRequest.PromoteDeployments(Map.of("eta", manifests.getLast()), null);
    send(admit, KEYED);
    assertThat(host.getImage().deployments().get("eta").activeManifestId())
        .isEqualTo(manifests.getLast());
    host.catalog.onLeadershipChanged(false);
    host.catalog.onLeadershipChanged(true);
    call(admit, KEYED);

    assertThat(host.loop.getNanoTime() - startNanos).isGreaterThanOrEqualTo(LeaseTimes.FENCE_NANOS);
  }

  @Test
  void concurrentLoadsShareSurveysThatBeginAfterTheirRequests() {
    host.statusRequestCount = 0;
    List<byte[]> replies = new ArrayList<>();
    byte[] request =
        AdminCodec.encodeRequest(
            new AdminRequest.BeginLoad("stats", 1, 1, 0), AdminOptions.DEFAULT);
    for (int i = 0; i < 100; i++) {
      host.catalog.handleAdminRequest(request, replies::add);
    }
    host.loop.runForMillis(0);

    assertThat(replies).hasSize(100);
    assertThat(host.statusRequestCount).isEqualTo(2 * FakeHost.NODE_IDS.size());
  }

  @Test
  void retrySucceedsAlthoughTheRequestWouldNowBeRefused() {
    Rollback rollback = new Rollback(null, host.getImage().epoch(), null, false);
    AdminOptions options = KEYED.withExpectedEpoch(host.getImage().epoch());
    assertThat(call(rollback, options)).isEqualTo(call(rollback, options));
  }

  @Test
  void delayedAttemptOfARefusedCallIsRefusedOnAnyLeader() {
    StopView stop = new StopView("prep", 1, false);
    assertRefused(GENERATION_IN_USE, () -> call(stop, KEYED));
    call(new DeleteDeployment("eta", false));
    host.catalog.onLeadershipChanged(false);
    host.installSnapshot(host.captureSnapshot());
    host.catalog.onLeadershipChanged(true);

    assertRefused(GENERATION_IN_USE, () -> call(stop, KEYED));
    call(stop, KEYED.withIdempotencyKey("key-2"));
  }

  @Test
  void keyOfAnotherRequestIsRefused() {
    call(createRollback("eta"), KEYED);
    assertRefused(CONFLICT, () -> call(new StopView("prep", 3, true), KEYED)).contains("key-1");
  }

  @Test
  void keysAreForgottenAfterADay() {
    call(createRollback("eta"), KEYED);
    advanceTime(DAY.plus(MINUTE));
    call(new DrainNode("store-1", false), KEYED.withIdempotencyKey("key-2"));
    call(new DrainNode("store-1", true), KEYED);
    assertThat(host.getImage().nodes().get("store-1").draining()).isFalse();
  }

  @Test
  void dryRunChecksEverythingAndChangesNothing() {
    AdminOptions dryRun = KEYED.withDryRun(true);
    ClusterImage image = host.getImage();
    int entryCount = host.log.size();

    RolloutReply preview = call(createRollback("eta"), dryRun);
    assertRefused(GENERATION_IN_USE, () -> call(new StopView("prep", 1, false), dryRun));

    assertThat(preview.deployments().getFirst().activeManifest()).isEqualTo(manifests.get(1));
    assertThat(host.getImage()).isSameAs(image);
    assertThat(host.log).hasSize(entryCount);
    call(createRollback("eta"), KEYED.withExpectedEpoch(preview.epoch()));
    assertThat(getActiveManifest("eta")).isEqualTo(manifests.get(1));
  }

  @Test
  void changeAtAnotherEpochThanExpectedIsRefused() {
    AdminOptions options = AdminOptions.DEFAULT.withExpectedEpoch(host.getImage().epoch() - 1);
    assertRefused(CONFLICT, () -> call(createRollback("eta"), options)).contains("expected epoch");
  }

  @Test
  void shardWithoutAnAnsweringPrimaryMakesGatesUnavailable() {
    host.silentNodeIds.add("store-1");
    assertRefused(UNAVAILABLE, createRollback("eta")).contains("shards 2");
    assertRefused(UNAVAILABLE, new SealLoad("stats", 1, 0, 0, null, null, false));
    assertThat(getStatus().warnings()).singleElement().asString().contains("shards 2");
  }

  @Test
  void primaryOfAnotherTermDoesNotCoverItsShard() {
    host.reportedTerms.put("store-2", 0L);
    assertRefused(UNAVAILABLE, createRollback("eta")).contains("shards 3");
  }

  @Test
  void primaryThatMissedTheSwitchOfAReshardDoesNotCoverItsShard() {
    host.reportedEpochs.put("store-2", host.getImage().epoch());
    host.editImage(
        editor -> {
          Keyspace keyspace = editor.keyspaces.find(findSource(1).keyspaceId());
          Reshard reshard = new Reshard(List.of(3), Reshard.Phase.SWITCHED, editor.getNextEpoch());
          editor.keyspaces.put(keyspace.withShards(List.of(1, 2), reshard));
        });
    assertRefused(UNAVAILABLE, createRollback("eta")).contains("shards 3");
    host.reportedEpochs.clear();
    assertThat(rollBack("eta")).isEqualTo(manifests.get(1));
  }

  @Test
  void repliesFromBeforeTheSwitchOfAnEndedReshardAreRequestedAgain() {
    host.afterNextStatusReply =
        () ->
            host.editImage(
                editor -> {
                  Keyspace keyspace = editor.keyspaces.find(findSource(1).keyspaceId());
                  editor.keyspaces.put(keyspace.withShards(keyspace.shardIds().reversed(), null));
                });
    int countBefore = host.statusRequestCount;

    assertThat(rollBack("eta")).isEqualTo(manifests.get(1));

    assertThat(host.statusRequestCount - countBefore)
        .isGreaterThanOrEqualTo(2 * FakeHost.NODE_IDS.size());
  }

  @Test
  void rollbackOutlastsAShortChangeOfPrimary() {
    host.reportedTerms.put("store-2", 0L);
    host.loop.schedule(500_000_000, host.reportedTerms::clear);
    assertThat(rollBack("eta")).isEqualTo(manifests.get(1));
  }

  @Test
  void permanentRefusalOutranksAnUnavailableShard() {
    call(new StopView("prep", 2, true));
    host.silentNodeIds.add("store-1");
    assertRefused(GENERATION_NOT_MAINTAINED, createRollback("eta")).contains("stopped");
  }

  @Test
  void revocationNeedsNoShard() {
    host.silentNodeIds.addAll(FakeHost.NODE_IDS);
    call(new RevokeManifest(manifests.getFirst(), null, false));
    assertThat(host.getImage().deployments().get("eta").routes()).hasSize(2);
  }

  @Test
  void evidenceThatAgedBeforeItsCommitIsRefused() {
    push(1);
    host.holdCommits = true;
    PendingReply<RolloutReply> rollback = send(createRollback("eta"), AdminOptions.DEFAULT);
    host.loop.pauseForMillis(HOUR.toMillis());
    host.heldCommits.remove().run();
    assertRefused(UNAVAILABLE, rollback::await).contains("out of date");
    assertThat(getActiveManifest("eta")).isEqualTo(manifests.get(2));
  }

  @Test
  void refusedErasureStaysRefusedUnderItsKey() {
    AdminRequest.Erase erasure = new AdminRequest.Erase(Map.of("rider", List.of("7")));
    assertRefused(NOT_FOUND, () -> call(erasure, KEYED)).contains("rider");
    apply("entities: [{name: rider, key: rider_id, type: int64}]");

    assertRefused(NOT_FOUND, () -> call(erasure, KEYED)).contains("use a new key");
  }

  @Test
  void concurrentStatusCallsShareTheirSurveys() {
    int initialCount = host.statusRequestCount;
    call(AdminRequest.GetStatus.ALL);
    int countPerSurvey = host.statusRequestCount - initialCount;

    List<PendingReply<StatusReply>> replies = new ArrayList<>();
    host.silentNodeIds.add(FakeHost.NODE_IDS.getFirst());
    for (int index = 0; index < 100; index++) {
      replies.add(send(AdminRequest.GetStatus.ALL, AdminOptions.DEFAULT));
    }
    host.silentNodeIds.clear();
    replies.forEach(PendingReply::await);

    assertThat(host.statusRequestCount - initialCount).isLessThan(20 * countPerSurvey);
  }

  @ParameterizedTest
  @CsvSource({"other, 2, false", "prep, 3, true"})
  void promotionOfAViewIsRefusedOnlyIfThatViewWasPromotedMeanwhile(
      String view, int generation, boolean isRefused) {
    applyAndBackfill(formatView("other", 1, "2h"));
    applyAndBackfill(formatView("other", 2, "2h"));
    String[] features = {"prep@1,2,3:time", "other@1,2:time"};
    promote("eta", call(new AdminRequest.CreateManifest(List.of(features), true)).id());
    AdminRequest.PromoteView promotion = new AdminRequest.PromoteView("prep", 2, null, 0.0);
    AdminRequest.Admit admission = new AdminRequest.Admit(Map.of("eta", manifests.get(0)), 0.0);
    AdminOptions otherKey = AdminOptions.DEFAULT.withIdempotencyKey("key-2");
    host.holdCommits = true;
    send(promotion, KEYED);
    send(admission, otherKey);
    host.holdCommits = false;
    call(new AdminRequest.PromoteView(view, generation, null, 0.0));
    host.heldCommits.forEach(Runnable::run);

    // A first attempt may need new evidence. The second keeps its precondition.
    assertThat(call(admission, otherKey).deployments()).hasSize(1);
    if (isRefused) {
      assertRefused(CONFLICT, () -> call(promotion, KEYED)).contains("while this command waited");
    } else {
      assertThat(call(promotion, KEYED).deployments()).hasSize(1);
    }
  }

  @Test
  void promotionDoesNotUndoARollbackThatOvertookIt() {
    host.holdCommits = true;
    PendingReply<RolloutReply> promotion =
        send(createPromotion("eta", manifests.get(0)), AdminOptions.DEFAULT);
    host.holdCommits = false;
    rollBack("eta");
    host.heldCommits.remove().run();
    assertRefused(CONFLICT, promotion::await).contains("while this command waited");
    assertThat(getActiveManifest("eta")).isEqualTo(manifests.get(1));
  }

  @Test
  void otherCommandsProceedWhileDefinitionsAreCheckedInTheBackground() {
    host.heldQueues.addAll(List.of(WorkQueue.DEFINITIONS, WorkQueue.MANIFESTS, WorkQueue.GENERAL));
    PendingReply<DefinitionsReply> apply =
        send(createApply(formatView("prep", 4, "2h")), AdminOptions.DEFAULT);
    assertThat(rollBack("eta")).isEqualTo(manifests.get(1));
    assertThat(host.getImage().views()).hasSize(3);

    host.heldBackgroundTasks.forEach(Runnable::run);

    assertThat(apply.await().views().getFirst().generation()).isEqualTo(4);
  }

  @Test
  void requestIsNotSubmittedAfterLeadershipEnds() {
    host.holdBackgroundTasks = true;
    PendingReply<DefinitionsReply> apply =
        send(createApply(formatView("prep", 4, "2h")), AdminOptions.DEFAULT);
    host.catalog.onLeadershipChanged(false);
    host.heldBackgroundTasks.forEach(Runnable::run);
    assertRefused(UNAVAILABLE, apply::await);
  }

  @Test
  void historyOfADeploymentNamesItsPartOfABulkChange() {
    Map<String, String> manifestIds = new TreeMap<>();
    for (int index = 0; index < 9; index++) {
      manifestIds.put("model_" + index, manifests.get(index % 3));
    }
    call(new AdminRequest.PromoteDeployments(manifestIds, null));
    host.installSnapshot(host.captureSnapshot());

    manifestIds.forEach(
        (name, id) ->
            assertThat(call(new GetHistory(name, 0)).entries().getFirst().summary())
                .contains(name + "=" + id));
  }

  @Test
  void unstableNodeEvictsNoChangeFromTheHistory() {
    List<HistoryReply.Entry> changes = call(new GetHistory(null, 0)).entries();

    for (int index = 0; index < 11_000; index++) {
      host.recordLivenessChange(List.of("n1"), index % 2 == 1, index, 0);
    }

    assertThat(call(new GetHistory(null, 20_000)).entries())
        .hasSize(1000 + changes.size())
        .containsAll(changes);
    assertThat(call(new GetHistory("n1", 2)).entries())
        .extracting(HistoryReply.Entry::action)
        .containsExactly("node returned", "node failed");
  }

  @Test
  void historyNamesTheCallerOfEachChangeAndFiltersBySubject() {
    long epoch = call(createRollback("eta"), AdminOptions.DEFAULT.withCaller("on-call")).epoch();

    HistoryReply.Entry last = call(new GetHistory(null, 1)).entries().getFirst();

    assertThat(last.epoch()).isEqualTo(epoch);
    assertThat(last.caller()).isEqualTo("on-call");
    assertThat(last.summary()).isEqualTo("eta=" + manifests.get(1) + " (prep@2)");
    assertThat(call(new GetHistory("prep@2", 0)).entries())
        .extracting(HistoryReply.Entry::action)
        .containsExactly("rollback", "promote", "ready", "apply");
    assertThat(call(new GetHistory("stats", 0)).entries()).hasSize(1);
  }

  @Test
  void statusShowsProcessesAndRollbackTargetOfTheSelectedDeployments() {
    promote("other", manifests.getFirst());
    host.routeUses.add(new NodeStatus.RouteUse("eta", manifests.get(2), 7, 0));

    StatusReply status = call(new GetStatus(List.of(), List.of("prep@2"), List.of("eta")));

    assertThat(status.sources()).isEmpty();
    assertThat(status.views()).extracting(StatusReply.View::generation).containsExactly(2);
    assertThat(status.deployments()).hasSize(1);
    assertThat(status.deployments().getFirst().rollbackManifest()).isEqualTo(manifests.get(1));
    assertThat(status.deployments().getFirst().rollbackGenerations()).containsExactly("prep@2");
    assertThat(status.deployments().getFirst().manifests())
        .extracting(StatusReply.AdmittedManifest::processCount)
        .containsExactly(0, 0, 7);
  }

  @Test
  void snapshotOfAnUnknownVersionIsRefused() {
    byte[] snapshot = host.captureSnapshot();
    snapshot[0]++;
    assertThatThrownBy(() -> host.installSnapshot(snapshot)).hasMessageContaining("format");
  }
}
