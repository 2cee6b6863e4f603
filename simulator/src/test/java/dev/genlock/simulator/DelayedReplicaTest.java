package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureVector;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.registry.state.Command;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The nodes 1 to 3 vote, and the nodes 4 to 6 hold delayed replicas. Times are simulated. */
class DelayedReplicaTest extends DelayedClusterFixture {
  @BeforeEach
  void startSixStores() {
    startDelayedCluster(6, 3);
  }

  @Test
  void pausedSlowOrKilledReplicaDelaysNoWrite() {
    getStore(4).getHost().findProcess().pause(DOWN_NANOS);
    offerLoad(3000, 0);
    getStore(5).crash(false, DOWN_NANOS);
    offerLoad(3000, 0);
    offerLoad(13_000, 0);
    assertThat(hasDelayedReaders(3)).isTrue();
    for (int voter = 1; voter <= 3; voter++) {
      cluster.network.slowDown(
          getStore(voter).getHost(), getStore(6).getHost(), DOWN_NANOS, 700_000_000);
    }
    offerLoad(3000, 0);

    assertThat(awaitMaximum(writeMillis)).isBetween(500L, 750L);
    assertThat(awaitMaximum(readMillis)).isLessThan(100);
  }

  @Test
  void rowsInFlightAreReadWhileAVoterFails() {
    offerLoad(1000, 0);
    getStore(1).getHost().findProcess().pause(DOWN_NANOS);
    offerLoad(4000, 0);

    assertThat(awaitMaximum(readMillis)).isLessThan(400);
    assertThat(awaitMaximum(writeMillis)).isLessThan(3000);
  }

  @Test
  void otherRowsAreReadWhileTwoVotersAreDown() {
    offerLoad(1000, WRITTEN_KEY_COUNT);
    getStore(1).crash(false, DOWN_NANOS);
    getStore(2).crash(false, DOWN_NANOS);
    offerLoad(3000, WRITTEN_KEY_COUNT);

    assertThat(awaitMaximum(readMillis)).isLessThan(100);
  }

  @Test
  void readsContinueWhileTheRegistryAVoterAndAReplicaAreDown() {
    cluster.registryServers.forEach(server -> server.crash(false, CUT_NANOS));
    offerLoad(4000, 0);
    assertThat(awaitMaximum(writeMillis)).isLessThan(750);

    getStore(1).crash(false, CUT_NANOS);
    getStore(6).crash(false, CUT_NANOS);
    offerLoad(5000, WRITTEN_KEY_COUNT);

    assertThat(awaitMaximum(readMillis)).isLessThan(100);
  }

  @Test
  void withoutAnyReplicaVotersWithholdOnlyTheRowsThatAreNotVisibleYet() {
    crashAllReplicas();
    readMillis.clear();
    offerLoad(2000, WRITTEN_KEY_COUNT);
    assertThat(awaitMaximum(readMillis)).isLessThan(50);

    // The client must not take the withheld replies for overload, and shed reads.
    for (int round = 0; round < 8; round++) {
      offerLoad(1000, 0);
    }
    assertThat(awaitMaximum(readMillis)).isBetween(500L, 700L);
  }

  /** A replica that returns could otherwise answer a later read with the older row. */
  @ParameterizedTest
  @ValueSource(ints = {20, 150, 300, 450})
  void voterReturnsANewRowWhenItsWriteIsAcknowledged(int readDelayMillis) {
    crashAllReplicas();
    CompletableFuture<Long> write = measure(writer.writeAsync(createRows(0, 1, "new")));
    runForMillis(readDelayMillis);
    CompletableFuture<FeatureVector> vector = reader.getVectorAsync(Map.of("id", 0));
    long replyMillis = readDelayMillis + awaitResult(measure(vector));

    assertThat(vector.join().getValue(0)).isEqualTo("new");
    assertThat(replyMillis).isBetween(awaitResult(write) - 5, 700L);
  }

  /** The client must not take voters that withhold all of its replies for silent. */
  @Test
  void withheldRepliesDelayNoReadOfAnotherRow() {
    crashAllReplicas();
    offerLoad(400, 0);
    readMillis.clear();
    offerLoad(1000, WRITTEN_KEY_COUNT);

    assertThat(awaitMaximum(readMillis)).isLessThan(50);
  }

  private void crashAllReplicas() {
    for (int number = 4; number <= 6; number++) {
      getStore(number).crash(false, CUT_NANOS);
    }
    runUntil(() -> hasDelayedReaders(0));
    runForMillis(2000);
  }

  @Test
  void forcedRecoveryContinuesFromAReplica() {
    awaitResult(writer.writeAsync(createRows(0, KEY_COUNT, "kept")));

    recoverFromEmptyVoters();
    awaitResult(writer.writeAsync(createRows(0, WRITTEN_KEY_COUNT, "new")));
    runForMillis(60_000);

    assertThat(hasDelayedReaders(cluster.storeServers.size() - 3)).isTrue();
    cluster.storeServers.forEach(store -> store.crash(true, 1_000_000_000L));
    runForMillis(20_000);
    for (int key = 0; key < KEY_COUNT; key++) {
      assertThat(awaitResult(reader.getVectorAsync(Map.of("id", key))).getValue(0))
          .isEqualTo(key < WRITTEN_KEY_COUNT ? "new" : "kept");
    }
  }

  @Test
  void secondRecoveryContinuesFromAnotherReplicaIfTheFirstSavedNothing() {
    awaitResult(writer.writeAsync(createRows(0, KEY_COUNT, "kept")));
    replaceVoterDisks();
    int shardId = cluster.getImage().rosters().firstKey();
    cluster.storeServers.subList(3, 6).forEach(store -> store.getDisk().stall(3_000_000_000L));
    var recovery = client.callAdminAsync(new AdminRequest.RecoverShard(shardId));
    runForMillis(2000);
    String chosenId = cluster.getImage().rosters().get(shardId).primary();
    cluster.storeServers.stream()
        .filter(store -> store.getHost().getName().equals(chosenId))
        .forEach(store -> store.crash(true, 1_000_000_000L));
    runForMillis(20_000);
    assertThat(recovery.exceptionNow()).hasMessageContaining("before it had saved shard");
    assertThat(cluster.getImage().rosters().get(shardId).listDelayedReaders()).isEmpty();

    recoverStoppedShards();
    awaitResult(writer.writeAsync(createRows(0, WRITTEN_KEY_COUNT, "new")));
    runForMillis(60_000);

    assertThat(hasDelayedReaders(3)).isTrue();
    for (int key = 0; key < KEY_COUNT; key++) {
      assertThat(awaitResult(reader.getVectorAsync(Map.of("id", key))).getValue(0))
          .isEqualTo(key < WRITTEN_KEY_COUNT ? "new" : "kept");
    }
  }

  /** The replicas hold entries whose indexes the recovered voter issues again. */
  @Test
  void replicasDiscardTheEntriesThatAForcedRecoveryLoses() {
    getStore(1).getHost().stopProcess(false);
    runForMillis(5000);
    for (int count = 0; count < 10; count++) {
      awaitResult(writer.writeAsync(createRows(0, KEY_COUNT, "lost")));
    }
    getStore(2).getHost().stopProcess(false);
    getStore(3).getHost().stopProcess(false);
    getStore(1).start();
    runForMillis(10_000);

    // The admin request would choose a replica, unless they were all cut off.
    Roster.Reader outdated =
        new Roster.Reader("store-1", cluster.getImage().nodes().get("store-1").incarnation());
    for (int shardId : cluster.getImage().rosters().keySet()) {
      cluster.submitCommand(
          new Command.ChangeCatalog(
              (host, editor, _) -> {
                host.forceRecovery(editor, shardId, outdated, 1);
                return new byte[0];
              }));
    }
    runForMillis(1000);
    getStore(2).start();
    getStore(3).start();
    awaitResult(writer.writeAsync(createRows(0, WRITTEN_KEY_COUNT, "new")));
    runUntil(() -> hasDelayedReaders(3));

    for (int key = 0; key < KEY_COUNT; key++) {
      assertThat(awaitResult(reader.getVectorAsync(Map.of("id", key))).getValue(0))
          .isEqualTo(key < WRITTEN_KEY_COUNT ? "new" : "value");
    }
  }
}
