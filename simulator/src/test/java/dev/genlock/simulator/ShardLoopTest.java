package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureReader;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Pauses one of a node's two shard loops, while its node loop runs on. */
class ShardLoopTest extends SourceClusterFixture {
  @BeforeEach
  void selectShardLoops() {
    shardLoopCount = 2;
  }

  @Test
  void readsAndOtherLoopsContinueForLongerThanALease() {
    replicationFactor = 1;
    startCluster(1);
    FeatureReader reader = awaitResult(client.openViewReaderAsync("orders_view", 1));
    pauseShardLoop(getStore(1), 10);
    runForMillis(4000);

    FeatureBatch batch =
        awaitResult(
            reader.getVectorsAsync(
                IntStream.range(0, KEY_COUNT).mapToObj(key -> Map.of("id", key)).toList()));
    List<CompletableFuture<Void>> writes =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(key -> writer.writeAsync(createRows(key, 1, "new")))
            .toList();
    runForMillis(500);

    assertThat(IntStream.range(0, KEY_COUNT))
        .allMatch(key -> batch.getVector(key).getStatus(0) == FeatureStatus.PRESENT);
    assertThat(writes).anyMatch(CompletableFuture::isDone).anyMatch(write -> !write.isDone());
    writes.forEach(this::awaitResult);
  }

  @Test
  void nodeServesAnImageOnlyOnceEveryLoopHasFollowedIt() {
    startCluster(3);
    SimulatedStoreServer store = getStore(1);
    long previousEpoch = store.getServedEpoch();
    pauseShardLoop(store, 1);

    var _ =
        client.callAdminAsync(
            new AdminRequest.Apply(
                List.of(
                    new AdminRequest.DefinitionFile("b.yaml", DEFINITIONS.formatted("visits")))));
    runForMillis(800);
    assertThat(store.getEpoch()).isGreaterThan(previousEpoch);
    assertThat(store.getServedEpoch()).isEqualTo(previousEpoch);

    runUntil(() -> store.getServedEpoch() > previousEpoch);
  }

  @Test
  void shardsOfAStuckLoopFailOverAlthoughItsNodeRenewsItsLease() {
    startCluster(3);
    pauseShardLoop(getStore(1), 3600);

    assertWritesSucceedWithin(10_000);
  }

  private static void pauseShardLoop(SimulatedStoreServer store, int seconds) {
    Objects.requireNonNull(store.getHost().findProcess())
        .getLoops()
        .get(2)
        .pause(TimeUnit.SECONDS.toNanos(seconds));
  }
}
