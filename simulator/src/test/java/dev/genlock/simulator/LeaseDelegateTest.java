package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.DelegateTerm;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.PromotionWatch;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.row.KeyHash;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.registry.state.Command;
import dev.genlock.simulator.machine.SimulatedHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the cluster does without its registry, and without its lease delegates. */
class LeaseDelegateTest extends SourceClusterFixture {
  private static final long SECOND_NANOS = 1_000_000_000L;

  private Manifest manifest;
  private FeatureReader reader;

  enum Outage {
    KILLED,
    PAUSED,
    CUT_OFF
  }

  @ParameterizedTest
  @CsvSource({"1,KILLED", "2,PAUSED", "3,KILLED", "3,PAUSED", "3,CUT_OFF", "7,KILLED", "7,CUT_OFF"})
  void readsAndWritesContinueThroughAnOutageAndItsEnd(int storeCount, Outage outage) {
    startServing(storeCount);
    stopRegistry(outage, 30);

    assertReadsSucceed(20, true);
    GenlockClient started = cluster.startCaller("started", _ -> {}).client();
    CompletableFuture<?> read =
        started
            .callAdminAsync(new AdminRequest.GetManifest(manifest.id()))
            .thenCompose(fetched -> started.openReaderAsync("eta", fetched))
            .thenCompose(opened -> opened.getVectorAsync(Map.of("id", 1)));
    CompletableFuture<?> write =
        started
            .openWriterAsync("orders", 1, null)
            .thenCompose(opened -> opened.writeAsync(createRows(0, KEY_COUNT, "new")));
    runForMillis(500);
    assertThat(List.of(read, write)).allSatisfy(call -> assertThat(call).isCompleted());
    assertReadsSucceed(25, true);

    promote("other");
    assertThat(cluster.getImage().nodes().values()).allMatch(node -> node.live());
  }

  /** The monotonic clocks drift by up to 1%, which is 3 s here. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 6})
  void clusterTimeFollowsTheDelegatesDespiteOneWrongWallClock(int storeCount) {
    startServing(storeCount);
    stopRegistry(Outage.KILLED, 1000);
    runForMillis(2000);
    getStore(1).getHost().setWallStepMicros(3_600_000_000L);

    runForMillis(300_000);

    long trueMicros = getStore(2).getHost().getWallTimeMicros();
    for (SimulatedStoreServer store : cluster.storeServers) {
      assertThat(store.getLease().getClusterTimeMicros(store.getHost().findProcess().getNanoTime()))
          .isBetween(trueMicros - 250_000, trueMicros + 250_000);
    }
  }

  @ParameterizedTest
  @CsvSource({"3,1000", "6,0"})
  void lossOfAStoreDuringAnOutageFailsNoRead(int storeCount, int delayMillis) {
    startServing(storeCount);
    stopRegistry(Outage.KILLED, 1000);
    runForMillis(delayMillis);

    getStore(1).getHost().stopProcess(true);

    assertReadsSucceed(20, false);
  }

  @Test
  @ExpectedToFail(
      value = "store-lost-with-registry-fails-reads",
      withExceptions = AssertionError.class)
  void lossOfOneOfThreeStoresTogetherWithTheRegistryFailsNoRead() {
    lossOfAStoreDuringAnOutageFailsNoRead(3, 0);
  }

  @Test
  void changeThatOneStoreReceivedReachesTheOthers() {
    startServing(7);
    SimulatedStoreServer informed =
        cluster.storeServers.stream().filter(store -> !isDelegate(store)).findFirst().orElseThrow();
    cluster.storeServers.stream()
        .filter(this::isDelegate)
        .forEach(store -> cutFromRegistry(store, 1000));
    long epoch = cluster.getImage().epoch();
    cluster.submitCommand(
        new Command.ChangeCatalog(
            (_, editor, _) -> {
              editor.requireNewEpoch();
              return new byte[0];
            }));
    runUntil(() -> informed.getEpoch() > epoch);
    stopRegistry(Outage.KILLED, 1000);

    assertReadsSucceed(5, true);

    assertThat(cluster.storeServers).allMatch(store -> store.getEpoch() == epoch + 1);
  }

  /** One of the three cases informs the client's metadata node. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void readOfAMovedRouteContinuesAtNodesThatLackItsEpoch(int informedNumber) {
    startServing(3);
    String definitions =
        DEFINITIONS.formatted("orders").replace("max_staleness: never", "max_staleness: 1d");
    callAdmin(
        new AdminRequest.Apply(List.of(new AdminRequest.DefinitionFile("a.yaml", definitions))));
    runForMillis(3000);
    manifest = callAdmin(new AdminRequest.CreateManifest(List.of("orders_view@1,2:text"), true));
    promote("eta");
    reader = awaitResult(client.openReaderAsync("eta", manifest));
    SimulatedStoreServer informed = getStore(informedNumber);
    List<SimulatedStoreServer> others =
        cluster.storeServers.stream().filter(store -> !store.equals(informed)).toList();
    SimulatedHost leader = cluster.consensus.findLeaderHost();
    others.forEach(
        store -> cluster.network.slowDown(leader, store.getHost(), CUT_NANOS, SECOND_NANOS / 5));
    runForMillis(1000);
    Deployment original = cluster.getImage().deployments().get("eta");
    CompletableFuture<?> _ =
        client.callAdminAsync(new AdminRequest.PromoteView("orders_view", 2, null, null));
    // Other changes raise the epoch too.
    runUntil(() -> !original.equals(cluster.getImage().deployments().get("eta")));
    long promotionEpoch = cluster.getImage().epoch();
    runUntil(() -> informed.getEpoch() >= promotionEpoch);
    stopRegistry(Outage.KILLED, 1000);
    runForMillis(2);
    assertThat(others).allMatch(store -> store.getEpoch() < promotionEpoch);

    assertReadsSucceed(5, false);

    assertThat(awaitResult(reader.getVectorAsync(Map.of("id", 1))).getGeneration(0)).isEqualTo(2);
  }

  /** The registry marks the five nodes as failed, and the client learns that from the sixth. */
  @Test
  @ExpectedToFail(
      value = "registry-with-few-stores-fails-reads",
      withExceptions = AssertionError.class)
  void partitionOfTheRegistryAndOneStoreFailsNoRead() {
    startServing(6);
    cutAllButTheFirstStoreFromTheRegistry();
    for (int step = 0; step < 100; step++) {
      CompletableFuture<?> _ = writeAllKeys();
      CompletableFuture<?> _ = reader.getVectorAsync(Map.of("id", step));
      runForMillis(100);
    }

    assertReadsSucceed(5, false);
  }

  @Test
  void firstReadLongAfterARevocationIsRefusedDuringAnElection() {
    startServing(3);
    awaitResult(reader.getVectorAsync(Map.of("id", 1)));
    callAdmin(new AdminRequest.DeleteDeployment("eta", true));
    runForMillis(10_000);
    cluster.consensus.findLeaderHost().findProcess().pause(CUT_NANOS);

    CompletableFuture<?> read = reader.getVectorAsync(Map.of("id", 1));
    runForMillis(100);

    assertThat(read)
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .havingCause()
        .hasFieldOrPropertyWithValue("code", ErrorCode.MANIFEST_NOT_ADMITTED);
  }

  @Test
  void unpledgedMajorityLosesItsLeaseWhenTheRegistryContinuesWithoutIt() {
    startServing(3);
    cutFromPeers(getStore(3));
    cutFromRegistry(getStore(1), 1000);
    cutFromRegistry(getStore(2), 1000);

    runForMillis(2000);
    assertThat(getStore(1).getLease().mayRead(getStore(1).getHost().findProcess().getNanoTime()))
        .isTrue();
    runForMillis(1200);
    assertThat(getStore(1).getLease().isValid(getStore(1).getHost().findProcess().getNanoTime()))
        .isFalse();
    callAdmin(new AdminRequest.DeleteDeployment("eta", true));
  }

  /** The generation could have been acknowledged on the other side of the partition. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void nodesWithoutAQuorumDoNotClaimThatAGenerationIsAbsent(int cutCount) {
    startServing(3);
    GenlockClient stranded = cluster.startCaller("stranded", _ -> {}).client();
    for (SimulatedStoreServer other : cluster.storeServers.subList(cutCount, 3)) {
      cutLink(other.getHost(), cluster.clientHosts.getLast());
    }
    awaitResult(stranded.openWriterAsync("orders", 1, null));
    for (SimulatedStoreServer store : cluster.storeServers.subList(0, cutCount)) {
      cutFromRegistry(store, 1000);
      cluster
          .storeServers
          .subList(cutCount, 3)
          .forEach(other -> cutLink(other.getHost(), store.getHost()));
    }

    CompletableFuture<?> lookup = stranded.openWriterAsync("absent", 1, null);

    Throwable failure = awaitResult(lookup.handle((_, error) -> error));
    assertThat(failure instanceof CompletionException ? failure.getCause() : failure)
        .isInstanceOfSatisfying(
            GenlockException.class,
            error -> assertThat(error.getCode()).matches(ErrorCode::isRetryable));
  }

  @Test
  void changesNeedOnlyOneDelegateUnlessTheyHaveRunWithoutTheRegistry() {
    startServing(3);
    stopRegistry(Outage.KILLED, 5);
    runForMillis(15_000);

    getStore(1).getHost().stopProcess(true);
    getStore(2).getHost().stopProcess(true);
    cluster.addStoreServer();
    cluster.addStoreServer();

    assertWritesSucceedWithin(20_000);
    promote("other");
  }

  @Test
  void delegatesThatMayStillServeBlockChangesUntilTheOperatorConfirmsTheirEnd() {
    startServing(3);
    stopRegistry(Outage.KILLED, 5);
    runForMillis(3000);
    getStore(1).getHost().stopProcess(true);
    getStore(2).getHost().stopProcess(true);
    cluster.addStoreServer();
    cluster.addStoreServer();
    runForMillis(20_000);
    CompletableFuture<?> change =
        client.callAdminAsync(new AdminRequest.DrainNode("store-1", false));
    runForMillis(10_000);
    assertThat(change).isNotDone();
    assertThat(callAdmin(new AdminRequest.GetStatus(null, null, null)).warnings())
        .anyMatch(text -> text.contains("[store-1, store-2]") && text.contains("confirm-stopped"));

    callAdmin(new AdminRequest.ConfirmNodeStopped("store-1"));

    awaitResult(change);
    assertWritesSucceedWithin(10_000);
  }

  @Test
  @ExpectedToFail(
      value = "lost-delegate-disks-need-an-operator",
      withExceptions = AssertionError.class)
  void powerLossWithEmptyDisksOfMostDelegatesNeedsNoOperator() {
    restartStoresWithEmptyDisksOfThreeDelegates();

    assertWritesSucceedWithin(25_000);
  }

  @Test
  void operatorConfirmsTheEndOfADelegateWhoseNodeRunsWithAnEmptyDisk() {
    String nodeId = restartStoresWithEmptyDisksOfThreeDelegates().getFirst().getHost().getName();
    runForMillis(15_000);
    assertThat(callAdmin(new AdminRequest.GetStatus(null, null, null)).warnings())
        .anyMatch(text -> text.contains(nodeId) && text.contains("confirm-stopped"));

    callAdmin(new AdminRequest.ConfirmNodeStopped(nodeId));

    assertWritesSucceedWithin(10_000);
  }

  /** Returns those three, of which at most one has held a replica. */
  private List<SimulatedStoreServer> restartStoresWithEmptyDisksOfThreeDelegates() {
    startServing(9);
    callAdmin(new AdminRequest.PinKeyspace(1, new Keyspace.Pin(1, null)));
    runUntil(() -> cluster.getImage().rosters().size() == 1);
    List<String> voterIds = cluster.getImage().rosters().values().iterator().next().durable();
    List<SimulatedStoreServer> emptied =
        cluster.storeServers.stream()
            .filter(this::isDelegate)
            .sorted(Comparator.comparing(store -> voterIds.contains(store.getHost().getName())))
            .limit(3)
            .toList();
    cluster.storeServers.forEach(store -> store.crash(true, SECOND_NANOS));
    emptied.forEach(store -> store.replaceDisk(true));
    return emptied;
  }

  @Test
  void restartOfAllNodesDuringAnOutageNeedsNoOperator() {
    startServing(3);
    stopRegistry(Outage.KILLED, 10);
    runForMillis(5000);
    cluster.storeServers.forEach(store -> store.crash(true, SECOND_NANOS));
    getStore(1).replaceDisk(true);
    runForMillis(5000);

    assertWritesSucceedWithin(15_000);
    promote("other");
  }

  @Test
  void newLeaderConfirmsAnOldTermWithADelegateThatPledgedOnlyInALaterOne() {
    registryNodeCount = 1;
    startServing(3);
    long oldTermEpoch = cluster.getImage().getDelegateTerm().firstEpoch();
    for (SimulatedStoreServer store : List.of(getStore(1), getStore(2))) {
      store.crash(false, 0);
      store.replaceDisk(true);
    }
    runUntil(
        () ->
            cluster.getImage().getDelegateTerm().firstEpoch() > oldTermEpoch
                && cluster.getImage().getDelegateTerm().members().size() == 3);
    promote("other");
    stopRegistry(Outage.KILLED, 2);
    runForMillis(5000);

    promote("third");
    assertWritesSucceedWithin(10_000);
  }

  @Test
  void acknowledgedPromotionOfManyManifestsIsReadableWithoutTheRegistry() {
    startServing(5);
    Map<String, String> manifestIds = new TreeMap<>();
    for (int index = 0; index < 300; index++) {
      manifestIds.put("model_" + index, createAliasedManifest("alias_" + index).id());
    }
    callAdmin(new AdminRequest.PromoteDeployments(manifestIds, null));
    stopRegistry(Outage.KILLED, 1000);
    getStore(1).getHost().stopProcess(true);
    runForMillis(2000);

    manifestIds.values().forEach(id -> callAdmin(new AdminRequest.GetManifest(id)));
  }

  @Test
  void manifestThatIsPromotedWhileEveryGrantIsLateCanBeFetched() {
    startServing(3);
    cluster.storeServers.forEach(
        store ->
            cluster.network.slowDown(
                cluster.consensus.findLeaderHost(), store.getHost(), CUT_NANOS, 450_000_000));
    runForMillis(2000);
    Manifest unadmitted = createAliasedManifest("unadmitted");
    manifest = createAliasedManifest("promoted");
    promote("eta");

    assertThat(callAdmin(new AdminRequest.GetManifest(unadmitted.id()))).isEqualTo(unadmitted);
    stopRegistry(Outage.KILLED, 1000);
    assertThat(callAdmin(new AdminRequest.GetManifest(manifest.id()))).isEqualTo(manifest);
  }

  @Test
  void changeThatWaitsForDelegatesNamesThemButADryRunDoesNotWait() {
    startServing(5);
    cluster.storeServers.subList(1, 5).forEach(store -> store.getHost().stopProcess(true));
    runForMillis(10_000);
    AdminRequest.DeleteDeployment deletion = new AdminRequest.DeleteDeployment("eta", true);

    awaitResult(client.callAdminAsync(deletion, AdminOptions.DEFAULT.withDryRun(true)));
    assertThatThrownBy(() -> callAdmin(deletion))
        .hasMessageContaining("the change is saved")
        .hasMessageContaining("[store-2, store-3, store-4, store-5]");
  }

  @Test
  void deletionIsRefusedUntilAMinuteAfterCutOffDelegatesAreFenced() {
    startServing(5);
    cutAllButTheFirstStoreFromTheRegistry();
    runForMillis(70_000);
    AdminRequest.DeleteDeployment deletion = new AdminRequest.DeleteDeployment("eta", false);
    assertThatThrownBy(() -> callAdmin(deletion)).hasMessageContaining("are unknown");

    for (SimulatedStoreServer store : cluster.storeServers.subList(1, 5)) {
      store.getHost().stopProcess(true);
      callAdmin(new AdminRequest.ConfirmNodeStopped(store.getHost().getName()));
    }
    runForMillis(50_000);
    assertThatThrownBy(() -> callAdmin(deletion)).hasMessageContaining("are unknown");
    runForMillis(15_000);
    callAdmin(deletion);
  }

  @Test
  void deletionIsRefusedByANewLeaderThatDoesNotKnowWhenAFailedNodeWasFenced() {
    startServing(5);
    getStore(5).getHost().stopProcess(true);
    runForMillis(70_000);
    stopRegistry(Outage.KILLED, 1);
    runForMillis(10_000);
    AdminRequest.DeleteDeployment deletion = new AdminRequest.DeleteDeployment("eta", false);

    assertThatThrownBy(() -> callAdmin(deletion)).hasMessageContaining("are unknown");
    runForMillis(60_000);
    callAdmin(deletion);
  }

  @Test
  void watchShowsItsRollbackOnlyOnceTheDelegatesHaveConfirmedIt() {
    startServing(5);
    callAdmin(
        new AdminRequest.PromoteDeployments(
            Map.of("eta", manifest.id()), 0.0, "bad", Duration.ofMinutes(2), 0.05));
    cluster
        .storeServers
        .subList(1, 5)
        .forEach(store -> cutLink(store.getHost(), cluster.clientHosts.getLast()));
    runForMillis(5000);
    awaitResult(
        reader.getVectorsAsync(Collections.nCopies(100, Map.of("id", findKeyOfFirstStore()))));
    cutAllButTheFirstStoreFromTheRegistry();
    runUntil(() -> cluster.getImage().deployments().get("eta").activeModel() == null);
    runForMillis(10_000);
    assertThat(getWatchState()).isEqualTo(PromotionWatch.State.ROLLING_BACK);

    for (SimulatedStoreServer store : cluster.storeServers.subList(1, 5)) {
      store.getHost().stopProcess(true);
      callAdmin(new AdminRequest.ConfirmNodeStopped(store.getHost().getName()));
    }
    assertThat(getWatchState()).isEqualTo(PromotionWatch.State.ROLLED_BACK);
  }

  @Test
  void pausedDelegatesThatWereTakenForStoppedGrantNoLeaseWithoutTheRegistry() {
    startServing(5);
    cutAllButTheFirstStoreFromTheRegistry();

    assertPausedDelegatesGetNoLease(cluster.storeServers.subList(1, 5));
  }

  @Test
  void cutOffDelegateDoesNotReviveThoseThatWereTakenForStopped() {
    startServing(5);
    cutAllButTheFirstStoreFromTheRegistry();

    assertPausedDelegatesGetNoLease(cluster.storeServers.subList(2, 5));
  }

  /** They observe the same as in the next test, in which they would have to grant leases. */
  @Test
  void delegatesThatPausedDuringAnOutageAndWereTakenForStoppedGrantNoLease() {
    startServing(5);
    stopRegistry(Outage.KILLED, 4);
    runForMillis(3000);
    cutAllButTheFirstStoreFromTheRegistry();

    assertPausedDelegatesGetNoLease(cluster.storeServers.subList(1, 5));
  }

  @Test
  @ExpectedToFail(
      value = "paused-delegates-wait-for-registry",
      withExceptions = AssertionError.class)
  void readsOutlastAPauseOfAllDelegatesDuringAnOutage() {
    startServing(3);
    stopRegistry(Outage.KILLED, 1000);
    runForMillis(3000);
    cluster.storeServers.forEach(store -> store.getHost().findProcess().pause(20 * SECOND_NANOS));
    runForMillis(30_000);

    assertReadsSucceed(5, false);
  }

  private void assertPausedDelegatesGetNoLease(List<SimulatedStoreServer> paused) {
    paused.forEach(store -> store.getHost().findProcess().pause(20 * SECOND_NANOS));
    runForMillis(10_000);
    paused.forEach(
        store -> callAdmin(new AdminRequest.ConfirmNodeStopped(store.getHost().getName())));
    callAdmin(new AdminRequest.DeleteDeployment("eta", true));
    runForMillis(15_000);

    assertThat(paused)
        .noneMatch(store -> store.getLease().isValid(store.getHost().findProcess().getNanoTime()));
  }

  @ParameterizedTest
  @ValueSource(ints = {250, 300, 600})
  void lateGrantsRaiseNoEpochAndThePledgesEndAfterThem(int delayMillis) {
    startServing(3);
    for (SimulatedStoreServer store : cluster.storeServers) {
      cluster.network.slowDown(
          cluster.consensus.findLeaderHost(),
          store.getHost(),
          30 * SECOND_NANOS,
          delayMillis * 1_000_000L);
    }
    runForMillis(8000);
    long epoch = cluster.getImage().epoch();

    assertReadsSucceed(20, false);
    assertThat(cluster.getImage().epoch()).isEqualTo(epoch);

    runForMillis(10_000);
    getStore(1).getHost().stopProcess(true);
    getStore(2).getHost().stopProcess(true);
    callAdmin(new AdminRequest.DeleteDeployment("eta", true));
  }

  @Test
  void readsOutlastSuccessivePausesOfAllDelegatesDuringAnOutage() {
    startServing(3);
    stopRegistry(Outage.KILLED, 1000);
    runForMillis(3000);
    for (SimulatedStoreServer store : cluster.storeServers) {
      store.getHost().findProcess().pause(4 * SECOND_NANOS);
      runForMillis(10_000);
    }

    assertReadsSucceed(5, true);
  }

  /** Returns a key without a row in a shard that the first store node reads. */
  private long findKeyOfFirstStore() {
    ClusterImage image = cluster.getImage();
    List<Integer> shardIds = image.keyspaces().get(1).shardIds();
    return LongStream.range(KEY_COUNT, 10 * KEY_COUNT)
        .filter(
            key ->
                image
                        .rosters()
                        .get(
                            shardIds.get(
                                Keyspace.getSlotIndex(KeyHash.computeInt64(key), shardIds.size())))
                        .findReader("store-1")
                    != null)
        .findFirst()
        .orElseThrow();
  }

  private PromotionWatch.State getWatchState() {
    return callAdmin(new AdminRequest.GetStatus(List.of(), List.of(), List.of("eta")))
        .deployments()
        .getFirst()
        .watch()
        .state();
  }

  private void cutAllButTheFirstStoreFromTheRegistry() {
    for (SimulatedStoreServer store :
        cluster.storeServers.subList(1, cluster.storeServers.size())) {
      cutFromRegistry(store, 1000);
      cutLink(store.getHost(), getStore(1).getHost());
    }
  }

  private Manifest createAliasedManifest(String alias) {
    return callAdmin(
        new AdminRequest.CreateManifest(List.of(alias + "=orders_view@1:text"), false));
  }

  private void startServing(int storeCount) {
    replicationFactor = storeCount < 3 ? 1 : 3;
    startCluster(storeCount);
    manifest = callAdmin(new AdminRequest.CreateManifest(List.of("orders_view@1:text"), false));
    promote("eta");
    reader = awaitResult(client.openReaderAsync("eta", manifest));
    runForMillis(4000);
  }

  private void promote(String deployment) {
    callAdmin(new AdminRequest.PromoteDeployments(Map.of(deployment, manifest.id()), null));
  }

  private boolean isDelegate(SimulatedStoreServer store) {
    return cluster.getImage().getDelegateTerm().members().stream()
        .map(DelegateTerm.Member::nodeId)
        .anyMatch(store.getHost().getName()::equals);
  }

  private void stopRegistry(Outage outage, int seconds) {
    switch (outage) {
      case KILLED ->
          cluster.registryServers.forEach(server -> server.crash(false, seconds * SECOND_NANOS));
      case PAUSED ->
          cluster.registryServers.forEach(
              server -> server.getHost().findProcess().pause(seconds * SECOND_NANOS));
      case CUT_OFF -> cluster.storeServers.forEach(store -> cutFromRegistry(store, seconds));
    }
  }

  private void cutFromRegistry(SimulatedStoreServer store, int seconds) {
    for (Server server : cluster.registryServers) {
      SimulatedHost host = server.getHost();
      cluster.network.cut(store.getHost(), host, seconds * SECOND_NANOS, true);
      cluster.network.cut(host, store.getHost(), seconds * SECOND_NANOS, true);
    }
  }

  /** Every 100 ms, reads some keys, and writes all if {@code writes}. Each call has that long. */
  private void assertReadsSucceed(int seconds, boolean writes) {
    for (int step = 0; step < seconds * 10; step++) {
      List<CompletableFuture<?>> calls = new ArrayList<>();
      for (int key = step % 10; key < KEY_COUNT; key += 10) {
        calls.add(reader.getVectorAsync(Map.of("id", key)));
      }
      if (writes) {
        calls.add(writeAllKeys());
      }
      runForMillis(100);
      assertThat(calls).as("step %d", step).allSatisfy(call -> assertThat(call).isCompleted());
    }
  }
}
