package dev.genlock.registry.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Roster;
import dev.genlock.registry.testing.FakeStoreNode;
import dev.genlock.registry.testing.TestRegistry;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CachePlacementTest {
  private static final long MIB = 1 << 20;
  private static final int CUSTOMERS = 1;
  private static final int COURIERS = 2;
  private static final int RESTAURANTS = 3;
  private static final int ZONES = 4;

  /** The load of each whole keyspace, at first that of the reference workload. */
  private final Map<Integer, FakeStoreNode.ShardLoad> loads =
      new HashMap<>(
          Map.of(
              CUSTOMERS, new FakeStoreNode.ShardLoad(1500 * MIB, 100_000, 30_000),
              COURIERS, new FakeStoreNode.ShardLoad(350 * MIB, 100_000, 40_000),
              RESTAURANTS, new FakeStoreNode.ShardLoad(200 * MIB, 100_000, 28_000),
              ZONES, new FakeStoreNode.ShardLoad(2 * MIB, 100_000, 2_000)));

  private TestRegistry registry;

  @Test
  void oneNodeCoversEveryVectorOfTheReferenceWorkload() {
    for (int nodeCount : new int[] {6, 24}) {
      startCluster(nodeCount);

      registry.loop.runUntil(
          120_000,
          () ->
              Stream.of(COURIERS, RESTAURANTS, ZONES)
                  .allMatch(id -> getReaderCounts(id).equals(Set.of(nodeCount))));

      assertThat(getReaderCounts(CUSTOMERS)).containsOnly(3);
    }
  }

  @Test
  void largerClusterCachesTheSmallKeyspacesTogetherOnFortyEightNodesOfAllZones() {
    loads.put(COURIERS, new FakeStoreNode.ShardLoad(350 * MIB, 0, 0));
    startCluster(54);

    registry.loop.runUntil(
        120_000,
        () ->
            Stream.of(RESTAURANTS, ZONES)
                .allMatch(id -> Collections.min(getReaderCounts(id)) >= 48));
    registry.loop.runForMillis(5000);

    Set<String> completeIds = new HashSet<>(registry.stores.keySet());
    registry.getRosters().stream()
        .filter(roster -> roster.keyspaceId() >= RESTAURANTS)
        .forEach(
            roster ->
                completeIds.retainAll(
                    roster.readers().stream().map(Roster.Reader::nodeId).toList()));
    assertThat(
            completeIds.stream()
                .collect(
                    Collectors.groupingBy(
                        id -> registry.getImage().nodes().get(id).zone(), Collectors.counting()))
                .values())
        .containsExactly(16L, 16L, 16L);
  }

  @Test
  void keyspaceShrinksBeforeItIsCachedAndGrowsOnlyForLastingWrites() {
    loads.put(COURIERS, new FakeStoreNode.ShardLoad(350 * MIB, 0, 0));
    loads.put(RESTAURANTS, new FakeStoreNode.ShardLoad(200 * MIB, 0, 0));
    startCluster(12);

    registry.loop.runUntil(60_000, () -> Collections.max(getReaderCounts(ZONES)) > 3);
    assertThat(getShardCount(ZONES)).isEqualTo(6);
    registry.loop.runUntil(60_000, () -> getReaderCounts(ZONES).equals(Set.of(12)));
    assertThat(getShardCount(CUSTOMERS)).isEqualTo(24);

    loads.put(ZONES, new FakeStoreNode.ShardLoad(2 * MIB, 100_000, 41_000));
    registry.loop.runForMillis(590_000);
    assertThat(getShardCount(ZONES)).isEqualTo(6);
    registry.loop.runUntil(30_000, () -> getShardCount(ZONES) == 20);
  }

  @Test
  void doesNotCacheWhatIsUnreadOrMostlyWritten() {
    loads.put(COURIERS, new FakeStoreNode.ShardLoad(350 * MIB, 1_000, 400_000));
    loads.put(RESTAURANTS, new FakeStoreNode.ShardLoad(200 * MIB, 0, 0));
    startCluster(6);

    registry.loop.runForMillis(30_000);

    assertThat(getReaderCounts(ZONES)).containsOnly(6);
    assertThat(getReaderCounts(COURIERS)).containsOnly(3);
    assertThat(getReaderCounts(RESTAURANTS)).containsOnly(3);
  }

  @Test
  void keepsCachesThroughALullAndRemovesThemAfterMinutes() {
    startCluster(6);
    registry.loop.runForMillis(30_000);

    loads.put(ZONES, new FakeStoreNode.ShardLoad(2 * MIB, 0, 0));
    registry.loop.runForMillis(120_000);
    assertThat(getReaderCounts(ZONES)).containsOnly(6);

    registry.loop.runForMillis(200_000);
    assertThat(getReaderCounts(ZONES)).containsOnly(3);
    assertThat(getReaderCounts(COURIERS)).containsOnly(6);
  }

  @Test
  void addsNoCacheThatWouldNotFit() {
    startCluster(6);
    setMemoryUse(FakeStoreNode.MEMORY_LIMIT_BYTES * 6 / 10 - 50 * MIB);

    registry.loop.runForMillis(30_000);

    assertThat(getReaderCounts(ZONES)).containsOnly(6);
    assertThat(getReaderCounts(COURIERS)).containsOnly(3);
  }

  @Test
  void givesUpCachesWhenMemoryRunsShort() {
    startCluster(6);
    registry.loop.runForMillis(30_000);

    setMemoryUse(FakeStoreNode.MEMORY_LIMIT_BYTES * 9 / 10);
    registry.loop.runForMillis(5_000);

    assertThat(getReaderCounts(COURIERS)).containsOnly(3);
  }

  @Test
  void hotShardOfTheLargestKeyspaceGetsMoreReaders() {
    startCluster(12);
    for (FakeStoreNode store : registry.stores.values()) {
      store.getShardLoad =
          roster ->
              new FakeStoreNode.ShardLoad(
                  roster.keyspaceId() == CUSTOMERS ? MIB : 0,
                  roster.shardId() == 1 ? 300_000 : 48_000 / getShardCount(roster.keyspaceId()),
                  0);
    }

    registry.loop.runForMillis(30_000);

    assertThat(registry.getRoster(1).readers()).hasSizeBetween(7, 9);
    assertThat(registry.getRoster(2).readers()).hasSize(3);
  }

  @Test
  void cachesOfDifferentHotShardsGoToDifferentNodes() {
    startCluster(60);
    for (FakeStoreNode store : registry.stores.values()) {
      store.memoryUsedBytes = MIB * Integer.parseInt(store.getRegistration().nodeId().substring(1));
      store.getShardLoad =
          roster ->
              new FakeStoreNode.ShardLoad(
                  0,
                  roster.shardId() <= 3 ? 100_000 : roster.keyspaceId() == CUSTOMERS ? 2000 : 0,
                  0);
    }

    registry.loop.runForMillis(10_000);

    assertThat(Stream.of(1, 2, 3).flatMap(id -> registry.getRoster(id).target().caches().stream()))
        .hasSizeGreaterThan(15)
        .doesNotHaveDuplicates();
  }

  private void startCluster(int nodeCount) {
    registry = new TestRegistry(nodeCount);
    for (FakeStoreNode store : registry.stores.values()) {
      store.followsTargets = true;
      store.getShardLoad =
          roster -> {
            FakeStoreNode.ShardLoad load = loads.get(roster.keyspaceId());
            int shardCount = getShardCount(roster.keyspaceId());
            return new FakeStoreNode.ShardLoad(
                load.viewByteCount() / shardCount,
                load.readRate() / shardCount,
                load.writeRate() / shardCount);
          };
    }
    IntStream.rangeClosed(CUSTOMERS, ZONES).forEach(registry::createKeyspace);
  }

  private int getShardCount(int keyspaceId) {
    return registry.getImage().keyspaces().get(keyspaceId).shardIds().size();
  }

  private void setMemoryUse(long byteCount) {
    registry.stores.values().forEach(store -> store.memoryUsedBytes = byteCount);
  }

  private Set<Integer> getReaderCounts(int keyspaceId) {
    return registry.getRosters().stream()
        .filter(roster -> roster.keyspaceId() == keyspaceId)
        .map(roster -> roster.readers().size())
        .collect(Collectors.toSet());
  }
}
