package dev.genlock.registry.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.registry.catalog.generation.ReshardManager;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.CatalogState;
import dev.genlock.registry.testing.FakeStoreNode;
import dev.genlock.registry.testing.TestRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The store nodes do not report a reshard as ready by themselves, so it keeps its first phase. */
class ReshardPlanningTest {
  private final TestRegistry registry = new TestRegistry(3);

  @BeforeEach
  void createKeyspace() {
    registry.createKeyspace(1);
    registry.loop.runForMillis(6_000);
  }

  private Keyspace getKeyspace() {
    return registry.getImage().keyspaces().get(1);
  }

  private List<Integer> startReshard(int shardCount) {
    CompletableFuture<Void> started = registry.getHost().startReshard(1, shardCount, false);
    registry.loop.runUntil(1_000, started::isDone);
    return getKeyspace().reshard().idleShardIds();
  }

  private void cancelReshard() {
    registry.runCommand(
        image ->
            ReshardManager.cancelReshard(
                new CatalogEditor(CatalogState.EMPTY, image, 0, 0, false), 1));
  }

  private void setShardBytes(long byteCount) {
    List<Integer> shardIds = getKeyspace().shardIds();
    for (FakeStoreNode store : registry.stores.values()) {
      store.getShardLoad =
          roster ->
              new FakeStoreNode.ShardLoad(
                  shardIds.contains(roster.shardId()) ? byteCount : 0, 0, 0);
    }
    registry.loop.runForMillis(3_000);
  }

  @Test
  void nearlyFullClusterReshardsAfterItHasDoubled() {
    IntStream.range(3, 6).forEach(index -> registry.startStore("n" + index, "zone" + index % 3));
    // Three of the six shards on each node, which has 8 GiB.
    registry.stores.values().forEach(store -> store.memoryUsedBytes = 3600L << 20);
    setShardBytes(1200 << 20);
    // No reshard starts within 5 s of a change of the nodes.
    registry.loop.runForMillis(3_000);

    assertThat(startReshard(12)).hasSize(12);
  }

  @Test
  void shardIdsOfACancelledReshardAreNotReused() {
    List<Integer> cancelledIds = startReshard(12);
    cancelReshard();

    assertThat(startReshard(9)).doesNotContainAnyElementsOf(cancelledIds);
  }

  @Test
  void cancelledReshardStartsAgainOnlyWhenTheClusterHasGrown() {
    setShardBytes(200 << 20);
    IntStream.range(3, 9).forEach(index -> registry.startStore("n" + index, "zone" + index % 3));
    registry.loop.runUntil(20_000, () -> getKeyspace().reshard() != null);

    cancelReshard();
    registry.loop.runForMillis(60_000);
    assertThat(getKeyspace().reshard()).isNull();

    registry.startStore("n9", "zone0");
    registry.loop.runUntil(20_000, () -> getKeyspace().reshard() != null);
  }

  @Test
  void sealTimeoutDoublesTwiceAndStartsAgainWithTheNextReshard() {
    startReshard(12);
    assertThat(IntStream.range(0, 4).mapToLong(_ -> measureSealSeconds()))
        .containsExactly(2L, 4L, 8L, 8L);

    cancelReshard();
    registry.loop.runForMillis(1_000);
    startReshard(9);
    assertThat(measureSealSeconds()).isEqualTo(2);
  }

  /** Returns the whole seconds of a seal in which no shard reports. */
  private long measureSealSeconds() {
    Reshard reshard = getKeyspace().reshard();
    FakeStoreNode store = registry.stores.get("n0");
    Stream.concat(getKeyspace().shardIds().stream(), reshard.idleShardIds().stream())
        .forEach(
            id -> store.sendMessage(new NodeMessage.ReshardReady(id, reshard.phaseEpoch(), false)));
    registry.loop.runUntil(1_000, () -> getKeyspace().reshard().phase() == Reshard.Phase.SEALED);
    long startNanos = registry.loop.getNanoTime();
    registry.loop.runUntil(20_000, () -> getKeyspace().reshard().phase() == Reshard.Phase.COPYING);
    return TimeUnit.NANOSECONDS.toSeconds(registry.loop.getNanoTime() - startNanos);
  }

  @Test
  void runningReshardDoesNotBlockBalancing() {
    registry.createKeyspace(2);
    startReshard(12);

    IntStream.range(3, 6).forEach(index -> registry.startStore("n" + index, "zone" + index % 3));
    registry.loop.runForMillis(10_000);

    assertThat(getKeyspace().reshard().phase()).isEqualTo(Reshard.Phase.COPYING);
    assertThat(registry.getRosters())
        .filteredOn(roster -> roster.target().contains("n3"))
        .isNotEmpty()
        .noneMatch(roster -> getKeyspace().shardIds().contains(roster.shardId()));
  }

  @Test
  void runningReshardReservesTheRowsThatItHasNotCopied() {
    setShardBytes(100 << 20);
    startReshard(12);

    assertThat(registry.getHost().getReshardReservedBytes())
        .hasSize(3)
        .containsEntry("n0", 600L << 20);

    cancelReshard();
    assertThat(registry.getHost().getReshardReservedBytes()).isEmpty();
  }

  @Test
  void reshardIsRefusedTheMemoryThatABackfillHasReserved() {
    setShardBytes(100 << 20);
    registry.catalogReservedBytes.put(
        "n1", CapacityModel.Limit.BACKGROUND.getBytes(8L << 30) - (500 << 20));

    assertThatThrownBy(() -> startReshard(12)).hasMessageContaining("no room");
  }
}
