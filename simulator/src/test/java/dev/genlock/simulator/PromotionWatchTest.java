package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.client.ActiveModel;
import dev.genlock.client.FeatureReader;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.PromotionWatch;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.RolloutReply;
import dev.genlock.protocol.admin.StatusReply;
import dev.genlock.protocol.admin.WatchStatus;
import dev.genlock.registry.state.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The deployment eta moves from counts@1 to a manifest with a watch. Even keys have a null count.
 */
class PromotionWatchTest extends SourceClusterFixture {
  private static final String STATS =
      """
      entities: [{name: customer, key: id, type: int64}]
      sources:
        - {name: stats, entities: [customer], timestamp_field: time, initial_load: none,
           max_lag: never, columns: [{name: count, type: int64}, {name: total, type: int64}]}
      views:
        - {name: totals, source: stats, max_staleness: never, features: [{name: total, type: int64}]}
        - {name: counts, source: stats, max_staleness: never,
           features: [{name: total, type: int64}, {name: count, type: int64}]}
      request_views:
        - name: shares
          request: [{name: divisor, type: int64}]
          inputs: {row: counts}
          features:
            - {name: share, type: int64, expression: "row.total / request.divisor"}
            - {name: count, type: int64, expression: "row.count == null ? 0 : row.count"}
      """;
  private static final AdminRequest.Rollback ROLLBACK =
      new AdminRequest.Rollback(List.of("eta"), null, null, false);

  private Manifest good;
  private Manifest bad;

  @BeforeEach
  void promoteGoodManifest() {
    startCluster(3);
    callAdmin(new AdminRequest.Apply(List.of(new AdminRequest.DefinitionFile("b.yaml", STATS))));
    runForMillis(3000);
    List<Map<String, Object>> rows = new ArrayList<>();
    for (int key = 0; key < KEY_COUNT; key++) {
      rows.add(new HashMap<>(Map.of("id", key, "time", getNow(), "total", 7)));
      rows.getLast().put("count", key % 2 == 0 ? null : 1);
    }
    awaitResult(awaitResult(client.openWriterAsync("stats", 1, null)).writeAsync(rows));
    good = createManifest("totals@1:*");
    bad = createManifest("counts@1:*");
    promoteModel(good, "v1");
  }

  @Test
  void oneFeatureBeyondTheLimitRollsThePromotionBackEarly() {
    long epoch = promoteWithWatch(bad, 3600, 0.3).epoch();
    FeatureReader reader = readKeys(bad, 1000);
    runForMillis(4000);

    assertRolledBack();
    assertThat(getStatus().watch().epoch()).isEqualTo(epoch);
    assertThat(getStatus().watch().finding()).startsWith("500 of 1000 values of counts:count");
    assertThat(reader.getActiveModel()).isEqualTo(new ActiveModel(good.id(), "v1"));
    assertThat(callAdmin(new AdminRequest.GetHistory("eta", 2)).entries())
        .extracting(entry -> entry.caller() + " " + entry.action())
        .containsExactly("registry rollback", "registry watch");
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0.1, UNREAD",
    "100, 0.5, PASSED",
    "100, 0.49, ROLLED_BACK",
    "1, 0.5, ROLLED_BACK"
  })
  void countsThatAreNotSignificantDecideAtTheEnd(
      int keyCount, double limit, PromotionWatch.State expected) {
    promoteWithWatch(bad, 10, limit);
    readKeys(bad, keyCount);
    runForMillis(9000);
    assertThat(getState()).isEqualTo(PromotionWatch.State.WATCHING);

    runForMillis(6000);
    assertThat(getState()).isEqualTo(expected);
  }

  @Test
  void readsBeforeTheWatchAfterItAndOfOtherManifestsDoNotCount() {
    promoteModel(bad, "v2");
    FeatureReader reader = readKeys(bad, 1000);
    promoteWithWatch(good, 2, 0);
    readKeys(bad, 1000);
    runForMillis(6000);
    assertThat(getState()).isEqualTo(PromotionWatch.State.UNREAD);

    promoteWithWatch(bad, 2, 0);
    awaitResult(reader.select(List.of("counts:total")).getVectorAsync(Map.of("id", 0)));
    runForMillis(2100);
    readKeys(bad, 1000);
    runForMillis(5000);
    assertThat(getState()).isEqualTo(PromotionWatch.State.PASSED);
  }

  @Test
  void historyOfARequestViewOrDeploymentHasOnlyItsOwnChanges() {
    callAdmin(new AdminRequest.PromoteDeployments(Map.of("other", good.id()), 0.0));
    Manifest manifest = createManifest("shares@1:*");
    callAdmin(
        new AdminRequest.PromoteDeployments(
            Map.of("eta", manifest.id(), "other", manifest.id()),
            0.0,
            null,
            Duration.ofSeconds(3),
            0.1));
    FeatureReader reader = awaitResult(client.openReaderAsync("eta", manifest));
    awaitResult(reader.getVectorAsync(Map.of("id", 0, "divisor", 1)));
    runForMillis(8000);

    assertThat(callAdmin(new AdminRequest.GetHistory("shares", 1)).entries().getFirst().action())
        .isEqualTo("promote");
    assertThat(callAdmin(new AdminRequest.GetHistory("other", 1)).entries().getFirst().summary())
        .contains("UNREAD")
        .doesNotContain("PASSED");
  }

  @Test
  void diagnosticReadsCountNowhere() {
    promoteWithWatch(bad, 5, 0);
    FeatureReader reader = awaitResult(client.openReaderAsync("eta", bad));
    awaitResult(reader.getVectorsAsync(reader.convertKeys(createKeys(100)).markDiagnostic()));
    runForMillis(10_000);

    assertThat(getState()).isEqualTo(PromotionWatch.State.UNREAD);
    assertThat(getStatus().readsByManifest()).isEmpty();
  }

  @Test
  void openReaderCountsForANewModelWithTheSameManifest() {
    FeatureReader reader = readKeys(good, 1);
    promoteWithWatch(good, 60, 0.5);
    runForMillis(500);
    assertThat(reader.getActiveModel().version()).isEqualTo("watched");

    awaitResult(reader.getVectorsAsync(Collections.nCopies(50, Map.of("id", -1))));
    runForMillis(4000);
    assertRolledBack();
    assertThat(reader.getActiveModel().version()).isEqualTo("v1");
  }

  @ParameterizedTest
  @CsvSource({"1, PASSED", "0, ROLLED_BACK"})
  void requestViewCountsItsResultsInsteadOfItsInputs(int divisor, PromotionWatch.State expected) {
    Manifest manifest = createManifest("shares@1:*");
    promoteWithWatch(manifest, 3, 0.1);
    FeatureReader reader = awaitResult(client.openReaderAsync("eta", manifest));
    awaitResult(reader.getVectorAsync(Map.of("id", 0, "divisor", divisor)));
    runForMillis(8000);

    assertThat(getState()).isEqualTo(expected);
    assertThat(getStatus().watch().finding()).contains("of 1 values of shares:share");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 900, 1300, 1700, 2100, 2500})
  void rollbackSurvivesTheLossOfTheLeader(int delayMillis) {
    promoteWithWatch(bad, 5, 0.3);
    readKeys(bad, 1000);
    runForMillis(delayMillis);
    cluster.consensus.findLeaderHost().findProcess().pause(CUT_NANOS);
    runForMillis(15_000);

    assertRolledBack();
    assertThat(callAdmin(new AdminRequest.GetHistory("eta", 0)).entries())
        .filteredOn(entry -> entry.action().equals("rollback"))
        .hasSize(1);
  }

  @Test
  void countsSurviveTheRestartOfEveryStoreNode() {
    promoteWithWatch(bad, 30, 0.4);
    readKeys(bad, 100);
    runForMillis(3000);
    cluster.storeServers.forEach(store -> store.crash(false, 0));
    runForMillis(15_000);

    assertThat(readPresentKeyAndAwaitVerdict().finding()).startsWith("50 of 101 values");
    assertRolledBack();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void countsOfAStoreNodeThatStaysDownAreKept(int storeNumber) {
    promoteWithWatch(bad, 30, 0.4);
    readKeys(bad, 100);
    runForMillis(3000);
    getStore(storeNumber).crash(false, CUT_NANOS);
    runForMillis(15_000);

    assertThat(readPresentKeyAndAwaitVerdict().finding()).startsWith("50 of 101 values");
    assertRolledBack();
  }

  @Test
  void recentCountsSurviveTheRestartOfTheWholeCluster() {
    promoteWithWatch(bad, 30, 0.4);
    readKeys(bad, 100);
    runForMillis(3000);
    cluster.listServers().forEach(server -> server.crash(false, 0));
    runForMillis(15_000);

    assertThat(readPresentKeyAndAwaitVerdict().finding()).startsWith("50 of 101 values");
    assertRolledBack();
  }

  @Test
  void watchThatLostCountsInARestartOfTheWholeClusterDoesNotPass() {
    promoteWithWatch(bad, 30, 0.4);
    readKeys(bad, 100);
    // The client no longer repeats its report.
    runForMillis(10_000);
    cluster.listServers().forEach(server -> server.crash(false, 0));
    runForMillis(25_000);

    assertThat(readPresentKeyAndAwaitVerdict().resolveState())
        .isEqualTo(PromotionWatch.State.INCONCLUSIVE);
    assertThat(getStatus().activeManifest()).isEqualTo(bad.id());
  }

  @Test
  void excessAfterARestartOfTheWholeClusterIsRolledBack() {
    promoteWithWatch(bad, 30, 0.4);
    cluster.listServers().forEach(server -> server.crash(false, 0));
    runForMillis(15_000);
    readKeys(bad, 100);
    runForMillis(20_000);

    assertRolledBack();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6, 30})
  void watchThatAnOutageOutlastsRunsAgain(int storeDelaySeconds) {
    promoteWithWatch(bad, 10, 0.4);
    FeatureReader reader = readKeys(bad, 2);
    long outageNanos = 20_000_000_000L;
    cluster.registryServers.forEach(server -> server.crash(false, outageNanos));
    cluster.storeServers.forEach(
        server -> server.crash(false, outageNanos + storeDelaySeconds * 1_000_000_000L));
    runForMillis(28_000 + 1000 * storeDelaySeconds);
    awaitResult(reader.getVectorsAsync(createKeys(100)));
    runForMillis(20_000);

    assertRolledBack();
  }

  @ParameterizedTest
  @CsvSource({"never, PASSED", "before, PASSED", "during, INCONCLUSIVE", "afterElection, PASSED"})
  void newLeaderPassesOnlyAWatchWhoseStoreProcessesItHasHeard(
      String storeFailure, PromotionWatch.State expected) {
    Consumer<String> failStoreIf =
        phase -> {
          if (phase.equals(storeFailure)) {
            getStore(1).crash(false, CUT_NANOS);
          }
          runForMillis(5000);
        };
    failStoreIf.accept("before");
    promoteWithWatch(bad, 35, 0.6);
    readKeys(bad, 100);
    failStoreIf.accept("during");
    cluster.consensus.findLeaderHost().findProcess().pause(CUT_NANOS);
    runForMillis(10_000);
    failStoreIf.accept("afterElection");

    if (expected == PromotionWatch.State.INCONCLUSIVE) {
      assertThat(readPresentKeyAndAwaitVerdict().resolveState())
          .isEqualTo(PromotionWatch.State.WATCHING);
    }
    assertThat(readPresentKeyAndAwaitVerdict().resolveState()).isEqualTo(expected);
  }

  @Test
  void countsThatOnlyACrashedStoreHadAreReportedAgain() {
    promoteWithWatch(bad, 30, 0.4);
    readKeys(bad, 100);
    // The client reports after 1 s, and the store nodes crash before the leader's next poll.
    runForMillis(1010);
    cluster.storeServers.forEach(store -> store.crash(false, 0));
    runForMillis(15_000);

    assertThat(readPresentKeyAndAwaitVerdict().finding()).startsWith("50 of 101 values");
    assertRolledBack();
  }

  @Test
  void watchEndsAlthoughOneStoreNodeKeepsRestarting() {
    promoteWithWatch(bad, 20, 0.6);
    cluster.listServers().forEach(server -> server.crash(false, 0));
    for (int restartCount = 0; restartCount < 6; restartCount++) {
      runForMillis(15_000);
      getStore(1).crash(false, 0);
    }

    assertThat(getState()).isEqualTo(PromotionWatch.State.INCONCLUSIVE);
  }

  @Test
  void watchThatAnOutageOfOnlyTheStoreNodesOutlastsRunsAgain() {
    promoteWithWatch(bad, 10, 0.4);
    cluster.storeServers.forEach(store -> store.crash(false, 40_000_000_000L));
    runForMillis(48_000);
    readKeys(bad, 100);
    runForMillis(20_000);

    assertRolledBack();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1010, 1600, 2200, 4000})
  void eachReadCountsOnceAlthoughTheClientsStoreNodeFails(int delayMillis) {
    promoteWithWatch(bad, 10, 0.6);
    readKeys(bad, 100);
    runForMillis(delayMillis);
    String metadataHost = client.findHomeAddress().host();
    cluster.storeServers.stream()
        .filter(store -> store.getHost().getName().equals(metadataHost))
        .forEach(store -> store.getHost().findProcess().pause(3_000_000_000L));
    runForMillis(20_000);

    assertThat(getState()).isEqualTo(PromotionWatch.State.PASSED);
    assertThat(getStatus().watch().finding()).startsWith("50 of 100 values");
  }

  @Test
  void watchThatTwoOutagesOutlastIsInconclusiveAlsoForOlderClients() {
    promoteWithWatch(bad, 10, 0.4);
    for (int outage = 0; outage < 2; outage++) {
      cluster.storeServers.forEach(store -> store.crash(false, 12_000_000_000L));
      runForMillis(19_000);
    }
    runForMillis(10_000);

    assertThat(getState()).isEqualTo(PromotionWatch.State.INCONCLUSIVE);
    assertThat(getStatus().watch().state()).isEqualTo(PromotionWatch.State.UNREAD);
  }

  @Test
  void watchWithoutADurationOrDigestRunsAgainAndEnds() {
    promoteWithWatch(bad, 5, 0.4);
    cluster.submitCommand(
        new Command.ChangeCatalog(
            (_, editor, _) -> {
              Deployment deployment = editor.deployments.find("eta");
              editor.deployments.put(
                  deployment.withWatch(
                      deployment.watch().with().durationMicros(0).storeDigest(0).build()));
              return new byte[0];
            }));
    runForMillis(30_000);
    assertThat(getState()).isEqualTo(PromotionWatch.State.WATCHING);

    runForMillis(40_000);
    assertThat(getState()).isEqualTo(PromotionWatch.State.INCONCLUSIVE);
  }

  @Test
  void rollbackThatIsRefusedRightAfterAnOutageIsTriedAgain() {
    promoteWithWatch(bad, 5, 0.3);
    callAdmin(new AdminRequest.StopView("totals", 1, true));
    cluster.registryServers.forEach(server -> server.crash(false, 15_000_000_000L));
    readKeys(bad, 1000);
    runForMillis(30_000);
    assertThat(getState()).isEqualTo(PromotionWatch.State.ROLLING_BACK);

    callAdmin(new AdminRequest.BackfillView("totals", 1, false));
    runForMillis(10_000);
    assertRolledBack();
  }

  @Test
  void clientKeepsItsUnsentCountsWhenAWatchIsExtended() {
    promoteWithWatch(bad, 20, 0.6);
    cluster.listServers().forEach(server -> server.crash(false, 0));
    runForMillis(10_000);
    FeatureReader reader = readKeys(bad, 2);
    runForMillis(2400);
    cluster.consensus.findLeaderHost().findProcess().pause(CUT_NANOS);
    for (int readCount = 0; readCount < 100; readCount++) {
      awaitResult(reader.getVectorsAsync(createKeys(2)));
      runForMillis(50);
    }
    runForMillis(25_000);

    assertThat(getStatus().watch().finding()).contains("101 of 202 values");
  }

  @Test
  void gateRefusesTheRollbackUntilItsTargetIsMaintained() {
    callAdmin(
        new AdminRequest.PromoteDeployments(
            Map.of("other", createManifest("counts@1:total").id()), 0.0));
    callAdmin(
        new AdminRequest.PromoteDeployments(
            Map.of("eta", bad.id(), "other", bad.id()), 0.0, null, Duration.ofMinutes(1), 0.3));
    callAdmin(new AdminRequest.StopView("totals", 1, true));
    readKeys(bad, 1000);
    awaitResult(
        awaitResult(client.openReaderAsync("other", bad)).getVectorsAsync(createKeys(1000)));
    runForMillis(10_000);
    assertThat(getState()).isEqualTo(PromotionWatch.State.ROLLING_BACK);
    assertThat(getStatus().watch().refusal()).contains("totals@1 was stopped");
    assertThat(cluster.getImage().deployments().get("other").watch().state())
        .isEqualTo(PromotionWatch.State.ROLLED_BACK);

    callAdmin(new AdminRequest.BackfillView("totals", 1, false));
    runForMillis(10_000);
    assertRolledBack();
  }

  @Test
  void rollbackThatIsRefusedUntilTheEndNeverHappens() {
    promoteWithWatch(bad, 5, 0.3);
    callAdmin(new AdminRequest.StopView("totals", 1, true));
    readKeys(bad, 1000);
    runForMillis(10_000);
    callAdmin(new AdminRequest.BackfillView("totals", 1, false));
    runForMillis(10_000);

    assertThat(getState()).isEqualTo(PromotionWatch.State.ROLLBACK_REFUSED);
    assertThat(getStatus().activeManifest()).isEqualTo(bad.id());
  }

  @Test
  void laterPromotionOrRollbackEndsTheWatch() {
    promoteWithWatch(bad, 5, 0.3);
    readKeys(bad, 1000);
    assertThat(promoteModel(bad, "v3").warnings())
        .singleElement()
        .asString()
        .contains("ends the watch");
    promoteWithWatch(bad, 5, 0.3);
    readKeys(bad, 1000);
    callAdmin(ROLLBACK);
    runForMillis(10_000);

    assertThat(getStatus().watch()).isNull();
    assertThat(getStatus().activeModel()).isEqualTo("v3");
  }

  @Test
  void rollbackTargetIsRevokedOnlyByForceWhichEndsTheWatch() {
    promoteWithWatch(bad, 5, 0.3);
    assertThatThrownBy(() -> callAdmin(new AdminRequest.RevokeManifest(good.id(), null, false)))
        .hasMessageContaining("is the rollback target");

    callAdmin(new AdminRequest.RevokeManifest(good.id(), null, true));
    readKeys(bad, 1000);
    runForMillis(10_000);
    assertThat(getStatus().manifests())
        .extracting(StatusReply.AdmittedManifest::id)
        .containsExactly(bad.id());
  }

  @Test
  void watchWithoutARollbackTargetOrALimitIsRefused() {
    Duration duration = Duration.ofSeconds(5);
    Map.of(
            new AdminRequest.PromoteDeployments(
                    Map.of("new", good.id()), null, null, duration, 0.1),
                "has no active manifest",
            new AdminRequest.PromoteDeployments(
                    Map.of("eta", good.id()), null, "v1", duration, 0.1),
                "nothing to roll back",
            new AdminRequest.PromoteDeployments(
                    Map.of("eta", bad.id()), null, null, duration, null),
                "both or neither",
            new AdminRequest.PromoteDeployments(Map.of("eta", bad.id()), null, null, duration, 1.0),
                "less than 1",
            new AdminRequest.PromoteDeployments(Map.of("eta", bad.id()), null, " ", null, null),
                "printable characters")
        .forEach(
            (request, message) ->
                assertThatThrownBy(() -> callAdmin(request)).hasMessageContaining(message));
  }

  @Test
  void eachModelIsAStepAndARollbackSkipsThoseThatWereLeft() {
    List.of("v2", "v3", "v2", "v4", "v4").forEach(model -> promoteModel(good, model));

    assertThat(
            Stream.generate(() -> callAdmin(ROLLBACK).deployments().getFirst().activeModel())
                .limit(3))
        .containsExactly("v2", "v3", "v1");
  }

  @Test
  void statusSeparatesTheReadsOfEachManifest() {
    promoteModel(bad, "v2");
    readKeys(good, 3);
    readKeys(bad, 5);
    runForMillis(6000);

    assertThat(getStatus().readsByManifest().get(good.id()).vectorCount()).isEqualTo(3);
    assertThat(getStatus().readsByManifest().get(bad.id()).vectorCount()).isEqualTo(5);
    assertThat(getStatus().reads().vectorCount()).isEqualTo(8);
  }

  private Manifest createManifest(String feature) {
    return callAdmin(new AdminRequest.CreateManifest(List.of(feature), false));
  }

  private RolloutReply promoteModel(Manifest manifest, String model) {
    return callAdmin(
        new AdminRequest.PromoteDeployments(Map.of("eta", manifest.id()), 0.0, model, null, null));
  }

  private RolloutReply promoteWithWatch(Manifest manifest, int seconds, double limit) {
    return callAdmin(
        new AdminRequest.PromoteDeployments(
            Map.of("eta", manifest.id()), 0.0, "watched", Duration.ofSeconds(seconds), limit));
  }

  private FeatureReader readKeys(Manifest manifest, int keyCount) {
    FeatureReader reader = awaitResult(client.openReaderAsync("eta", manifest));
    awaitResult(reader.getVectorsAsync(createKeys(keyCount)));
    return reader;
  }

  private WatchStatus readPresentKeyAndAwaitVerdict() {
    awaitResult(awaitResult(client.openReaderAsync("eta", bad)).getVectorAsync(Map.of("id", 1)));
    runForMillis(20_000);
    return getStatus().watch();
  }

  private static List<Map<String, Integer>> createKeys(int keyCount) {
    return IntStream.range(0, keyCount).mapToObj(index -> Map.of("id", index % KEY_COUNT)).toList();
  }

  private StatusReply.Deployment getStatus() {
    return callAdmin(new AdminRequest.GetStatus(List.of(), List.of(), List.of("eta")))
        .deployments()
        .getFirst();
  }

  private PromotionWatch.State getState() {
    return getStatus().watch().resolveState();
  }

  private void assertRolledBack() {
    StatusReply.Deployment status = getStatus();
    assertThat(status.watch().state()).isEqualTo(PromotionWatch.State.ROLLED_BACK);
    assertThat(status.activeManifest()).isEqualTo(good.id());
    assertThat(status.activeModel()).isEqualTo("v1");
  }
}
