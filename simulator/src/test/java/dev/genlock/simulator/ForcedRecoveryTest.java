package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.SourceWriter;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.CacheMode;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.AdminRequest.DefinitionFile;
import dev.genlock.protocol.admin.ErasureReply;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Recovers every shard from the disk of a node that has missed entries. */
class ForcedRecoveryTest {
  private static final int KEY_COUNT = 20_000;
  private static final long SECOND_NANOS = 1_000_000_000L;
  private static final long OUTAGE_NANOS = 20_000_000_000L;
  private static final String DEFINITIONS =
      """
      entities: [{name: customer, key: id, type: int64}]
      sources:
        - {name: orders, entities: [customer], timestamp_field: time, initial_load: none,
           max_lag: never, columns: [{name: total, type: float64}]}
      views:
        - {name: spending, source: orders, max_staleness: never,
           features: [{name: total, type: float64, expression: total}]}
      """;

  private final ClusterFixture fixture = new ClusterFixture();
  private final SimulatedCluster cluster = fixture.cluster;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void recoveredShardServesNoErasedRow() {
    writeRows(KEY_COUNT);
    FeatureReader reader = fixture.awaitResult(fixture.client.openViewReaderAsync("spending", 1));
    List<SimulatedStoreServer> stores = cluster.storeServers;
    stores.getFirst().getHost().stopProcess(false);
    fixture.runForSeconds(5);
    List<String> erasedKeys = IntStream.range(1, 50).mapToObj(String::valueOf).toList();
    long epoch = fixture.callAdmin(new AdminRequest.Erase(Map.of("customer", erasedKeys))).epoch();
    fixture.runForSeconds(10);
    assertThat(fixture.callAdmin(new AdminRequest.GetErasure(epoch)).state())
        .isEqualTo(ErasureReply.State.EXECUTED);

    stores.subList(1, 3).forEach(store -> store.getHost().stopProcess(false));
    stores.getFirst().start();
    fixture.runForSeconds(10);
    List<CompletableFuture<FeatureBatch>> reads = new ArrayList<>();
    for (int shardId : cluster.getImage().rosters().keySet()) {
      fixture.callAdmin(new AdminRequest.RecoverShard(shardId));
    }
    for (int step = 0; step < 2000; step++) {
      reads.add(reader.getVectorsAsync(List.of(Map.of("id", 1 + step % 49))));
      fixture.scheduler.runUntil(fixture.scheduler.getNowNanos() + 2_000_000);
    }
    fixture.runForSeconds(5);

    assertThat(reads.stream().filter(read -> !read.isCompletedExceptionally()))
        .isNotEmpty()
        .noneMatch(read -> read.join().getVector(0).isPresent(0));
    assertThat(fixture.awaitResult(reader.getVectorAsync(Map.of("id", 0))).getDouble(0)).isOne();
    assertThat(fixture.scheduler.getFailure()).isNull();
  }

  @Test
  void restartedReplicasDiscardTheLostLog() {
    assertWriteSurvivesReturn(store -> store.crash(false, OUTAGE_NANOS));
  }

  @Test
  void runningReplicasDiscardTheLostLog() {
    assertWriteSurvivesReturn(
        store -> {
          store.getHost().findProcess().pause(OUTAGE_NANOS);
          cluster.network.resetConnections(1);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void diskFromBeforeTheRecoveryReplacesNoLaterWrite(int storeIndex) {
    SimulatedStoreServer copied = cluster.storeServers.get(storeIndex);
    recoverFromOutdatedReplica(
        store -> {
          store.crash(false, OUTAGE_NANOS);
          store.copyDisk();
        });

    cluster.storeServers.forEach(store -> store.crash(false, SECOND_NANOS));
    copied.replaceDisk(false);
    fixture.runForSeconds(20);
    assertTotalIs(500);
    writeTotal(600);
    cluster.storeServers.stream()
        .filter(store -> !store.equals(copied))
        .forEach(store -> store.crash(false, SECOND_NANOS));
    fixture.runForSeconds(20);

    assertTotalIs(600);
  }

  @Test
  void returningVotersKeepTheRowsThatTheRecoveryLost() {
    recoverFromOutdatedReplica(store -> store.crash(false, OUTAGE_NANOS));

    assertThat(cluster.storeServers.subList(1, 3)).allMatch(ForcedRecoveryTest::hasLostRow);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void votersThatWereReplacedKeepTheRowsThatTheRecoveryLost(boolean isResharded) {
    recoverFromOutdatedReplica(
        store -> {
          store.crash(false, 10 * OUTAGE_NANOS);
          cluster.addStoreServer();
        });
    if (isResharded) {
      fixture.callAdmin(new AdminRequest.PinKeyspace(1, new Keyspace.Pin(1, null)));
    }
    fixture.runForSeconds(60);
    assertThat(cluster.getImage().rosters().size() == 1).isEqualTo(isResharded);

    fixture.runForSeconds(120);

    assertThat(cluster.storeServers.subList(1, 3))
        .allMatch(store -> cluster.getImage().isLive(store.getHost().getName()))
        .allMatch(ForcedRecoveryTest::hasLostRow);
    assertTotalIs(500);
  }

  @Test
  void onlyAnErasureAfterTheFailureDeletesTheLostRows() {
    writeRows(10);
    eraseAndPurge("5");
    recoverFromOutdatedReplica(store -> store.crash(false, OUTAGE_NANOS));
    SimulatedStoreServer store = cluster.storeServers.get(1);
    store.crash(false, SECOND_NANOS);
    fixture.runForSeconds(20);
    assertThat(store).matches(ForcedRecoveryTest::hasLostRow);

    eraseAndPurge("0");

    assertThat(cluster.storeServers).noneMatch(ForcedRecoveryTest::hasLostRow);
  }

  @Test
  @ExpectedToFail(value = "quarantine-yields-to-erasure", withExceptions = AssertionError.class)
  void lostRowsOutlastTheErasureOfAnotherKey() {
    recoverFromOutdatedReplica(store -> store.crash(false, OUTAGE_NANOS));

    eraseAndPurge("5");

    assertThat(cluster.storeServers).anyMatch(ForcedRecoveryTest::hasLostRow);
  }

  private void eraseAndPurge(String key) {
    long epoch =
        fixture.callAdmin(new AdminRequest.Erase(Map.of("customer", List.of(key)))).epoch();
    fixture.runForSeconds(20);
    assertThat(fixture.callAdmin(new AdminRequest.GetErasure(epoch)).state())
        .isEqualTo(ErasureReply.State.PURGED);
  }

  private static boolean hasLostRow(SimulatedStoreServer store) {
    byte[] lostValue = ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN).putDouble(29).array();
    return store.getDisk().listContents().stream()
        .anyMatch(contents -> Bytes.indexOf(contents, lostValue) >= 0);
  }

  @Test
  void cacheThatRestartsBeforeItsRowsAreSavedLeavesTheShardUnavailable() {
    writeRows(KEY_COUNT);
    cluster.addStoreServer();
    fixture.callAdmin(new AdminRequest.PinKeyspace(1, new Keyspace.Pin(1, CacheMode.ALL_NODES)));
    fixture.runForSeconds(40);
    FeatureReader reader = fixture.awaitResult(fixture.client.openViewReaderAsync("spending", 1));
    Roster roster = cluster.getImage().rosters().firstEntry().getValue();
    SimulatedStoreServer cache = null;
    for (SimulatedStoreServer store : cluster.storeServers) {
      if (roster.findVoter(store.getHost().getName()) == null) {
        cache = store;
      } else {
        store.crash(true, SECOND_NANOS);
        store.replaceDisk(true);
      }
    }
    fixture.runForSeconds(15);

    cache.getDisk().stall(3 * SECOND_NANOS);
    var recovery = fixture.client.callAdminAsync(new AdminRequest.RecoverShard(roster.shardId()));
    fixture.runForSeconds(2);
    assertThat(cluster.getImage().rosters().get(roster.shardId()).forcedRecoveryEpoch())
        .isPositive();
    cache.crash(true, SECOND_NANOS);
    fixture.runForSeconds(20);

    assertThat(recovery).isCompletedExceptionally();
    assertThat(recovery.exceptionNow()).hasMessageContaining("before it had saved shard");
    assertThatThrownBy(() -> fixture.awaitResult(reader.getVectorAsync(Map.of("id", 0))))
        .hasCauseInstanceOf(GenlockException.class);
    assertThat(fixture.callAdmin(new AdminRequest.RecoverShard(roster.shardId())).warnings())
        .anyMatch(warning -> warning.contains("restarts empty"));
    writeTotal(500);
    assertTotalIs(500);
  }

  private void assertWriteSurvivesReturn(Consumer<SimulatedStoreServer> interruptStore) {
    recoverFromOutdatedReplica(interruptStore);
    cluster.storeServers.getFirst().getHost().stopProcess(false);
    fixture.runForSeconds(5);

    assertTotalIs(500);
  }

  /** Recovers from the first node, writes the total 500, and waits until the others have it. */
  private void recoverFromOutdatedReplica(Consumer<SimulatedStoreServer> interruptStore) {
    writeRows(10);
    List<SimulatedStoreServer> stores = cluster.storeServers;
    stores.getFirst().getHost().stopProcess(false);
    fixture.runForSeconds(5);
    for (int total = 2; total < 30; total++) {
      writeTotal(total);
    }
    List.copyOf(stores.subList(1, 3)).forEach(interruptStore);
    stores.getFirst().start();
    fixture.runForSeconds(10);
    for (int shardId : cluster.getImage().rosters().keySet()) {
      fixture.callAdmin(new AdminRequest.RecoverShard(shardId));
    }
    writeTotal(500);

    fixture.runForSeconds(40);
    assertThat(cluster.getImage().rosters().values())
        .allMatch(roster -> roster.durable().size() == 3);
  }

  private void assertTotalIs(double expectedTotal) {
    FeatureReader reader = fixture.awaitResult(fixture.client.openViewReaderAsync("spending", 1));
    assertThat(fixture.awaitResult(reader.getVectorAsync(Map.of("id", 0))).getDouble(0))
        .isEqualTo(expectedTotal);
    assertThat(fixture.scheduler.getFailure()).isNull();
  }

  private void writeTotal(double total) {
    SourceWriter writer = fixture.awaitResult(fixture.client.openWriterAsync("orders", 1, null));
    Instant time = Instant.EPOCH.plus(fixture.client.getClusterTimeMicros(), ChronoUnit.MICROS);
    fixture.awaitResult(writer.writeAsync(List.of(Map.of("id", 0, "time", time, "total", total))));
  }

  private void writeRows(int keyCount) {
    fixture.callAdmin(new AdminRequest.Apply(List.of(new DefinitionFile("a.yaml", DEFINITIONS))));
    fixture.runForSeconds(5);
    SourceWriter writer = fixture.awaitResult(fixture.client.openWriterAsync("orders", 1, null));
    Instant time = Instant.EPOCH.plus(fixture.client.getClusterTimeMicros(), ChronoUnit.MICROS);
    fixture.awaitResult(
        writer.writeAsync(
            IntStream.range(0, keyCount)
                .mapToObj(key -> Map.of("id", key, "time", time, "total", 1.0))
                .toList()));
  }
}
