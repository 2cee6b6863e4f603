package dev.genlock.registry.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.image.CacheMode;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Roster;
import dev.genlock.registry.testing.FakeStoreNode;
import dev.genlock.registry.testing.TestRegistry;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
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
          () -> Stream.of(COURIERS, RESTAURANTS, ZONES).allMatch(this::isReadBesideAllCustomers));

      assertThat(getReaderCounts(CUSTOMERS)).containsOnly(3);
    }
  }

  @Test
  void largeClusterSpreadsTheLargestKeyspaceAndDelaysTheOthers() {
    startCluster(60);

    registry.loop.runUntil(
        30_000,
        () ->
            getShardCount(CUSTOMERS) == 120
                && Stream.of(COURIERS, RESTAURANTS, ZONES)
                    .allMatch(id -> getReaderCounts(id).equals(Set.of(48))));

    assertThat(
            registry.getRosters().stream()
                .filter(Roster::isDelayed)
                .flatMap(roster -> roster.durable().stream())
                .distinct())
        .hasSize(12);
    assertThat(getShardCount(COURIERS)).isEqualTo(8);
    assertThat(getShardCount(RESTAURANTS)).isEqualTo(8);
    assertThat(getShardCount(ZONES)).isEqualTo(8);
  }

  @Test
  void largeKeyspaceSpreadsBeforeAnyRead() {
    loads.replaceAll((_, load) -> new FakeStoreNode.ShardLoad(load.byteCount(), 0, 200_000));
    startCluster(24);

    registry.loop.runForMillis(30_000);

    assertThat(Stream.of(CUSTOMERS, COURIERS, RESTAURANTS, ZONES).map(this::getShardCount))
        .containsExactly(48, 6, 6, 6);
  }

  @Test
  void smallLargestKeyspaceIsCachedInsteadOfResharded() {
    loads.put(CUSTOMERS, new FakeStoreNode.ShardLoad(400 * MIB, 100_000, 30_000));
    startCluster(12);

    registry.loop.runForMillis(30_000);

    assertThat(getShardCount(CUSTOMERS)).isEqualTo(6);
    assertThat(getReaderCounts(CUSTOMERS)).containsOnly(12);
  }

  @Test
  void keyspaceShrinksBeforeItIsCachedAndGrowsOnlyForLastingWrites() {
    loads.put(COURIERS, new FakeStoreNode.ShardLoad(350 * MIB, 0, 0));
    loads.put(RESTAURANTS, new FakeStoreNode.ShardLoad(200 * MIB, 0, 0));
    loads.put(ZONES, new FakeStoreNode.ShardLoad(2 * MIB, 0, 0));
    startCluster(12);
    registry.pinLayout(ZONES, new Keyspace.Pin(24, null));
    registry.loop.runUntil(60_000, () -> getShardCount(ZONES) == 24);
    registry.pinLayout(ZONES, Keyspace.Pin.NONE);
    loads.put(ZONES, new FakeStoreNode.ShardLoad(2 * MIB, 100_000, 2_000));

    registry.loop.runUntil(60_000, () -> Collections.max(getReaderCounts(ZONES)) > 3);
    assertThat(getShardCount(ZONES)).isEqualTo(6);
    registry.loop.runUntil(60_000, () -> getReaderCounts(ZONES).equals(Set.of(12)));
    assertThat(getShardCount(CUSTOMERS)).isEqualTo(24);

    loads.put(ZONES, new FakeStoreNode.ShardLoad(2 * MIB, 400_000, 82_000));
    registry.loop.runForMillis(590_000);
    assertThat(getShardCount(ZONES)).isEqualTo(6);
    registry.loop.runUntil(30_000, () -> getShardCount(ZONES) == 20);
  }

  @Test
  void pinOverridesTheShardCountAndTheCaches() {
    loads.put(RESTAURANTS, new FakeStoreNode.ShardLoad(200 * MIB, 0, 0));
    startCluster(12);
    registry.pinLayout(CUSTOMERS, new Keyspace.Pin(8, null));
    registry.pinLayout(RESTAURANTS, new Keyspace.Pin(3, CacheMode.ALL_NODES));
    registry.loop.runForMillis(30_000);
    registry.pinLayout(ZONES, new Keyspace.Pin(null, CacheMode.NONE));
    registry.loop.runForMillis(2_000);

    assertThat(getShardCount(CUSTOMERS)).isEqualTo(8);
    assertThat(getShardCount(RESTAURANTS)).isEqualTo(3);
    assertThat(getReaderCounts(RESTAURANTS)).containsOnly(12);
    assertThat(getReaderCounts(ZONES)).containsOnly(3);
    assertThatThrownBy(() -> registry.getHost().startReshard(CUSTOMERS, 9, false))
        .hasMessageContaining("pinned to 8 shards");
  }

  @Test
  void pinSwitchesBetweenDelayedAndSynchronousCaches() {
    startCluster(8);
    registry.pinLayout(ZONES, new Keyspace.Pin(null, CacheMode.DELAYED));
    registry.loop.runUntil(60_000, () -> getReaderCounts(ZONES).equals(Set.of(4)));

    registry.pinLayout(ZONES, new Keyspace.Pin(null, CacheMode.ALL_NODES));
    registry.loop.runUntil(60_000, () -> getReaderCounts(ZONES).equals(Set.of(8)));

    assertThat(registry.getRosters()).noneMatch(Roster::isDelayed);
  }

  @Test
  void laggingReplicasAreUnlistedUnlessMostLag() {
    startCluster(12);
    registry.pinLayout(ZONES, new Keyspace.Pin(null, CacheMode.DELAYED));
    registry.loop.runUntil(60_000, () -> getReaderCounts(ZONES).equals(Set.of(6)));
    registry.loop.runForMillis(20_000);

    registry.stores.values().forEach(store -> store.isLagging = true);
    registry.loop.runForMillis(5000);
    assertThat(getReaderCounts(ZONES)).containsOnly(6);

    registry.stores.values().forEach(store -> store.isLagging = false);
    Roster roster = registry.getRosters().stream().filter(Roster::isDelayed).findFirst().get();
    registry.stores.get(roster.listDelayedReaders().getFirst().nodeId()).isLagging = true;
    registry.loop.runForMillis(5000);
    assertThat(getReaderCounts(ZONES)).containsOnly(5);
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
  void smallKeyspaceIsCachedAndKeptWhereLargeOnesAreNot() {
    long limitBytes = FakeStoreNode.MEMORY_LIMIT_BYTES;
    loads.put(CUSTOMERS, new FakeStoreNode.ShardLoad(limitBytes * 13 / 10, 100_000, 30_000));
    startCluster(6);
    setMemoryUse(limitBytes * 7 / 10);
    registry.loop.runForMillis(30_000);
    assertThat(getReaderCounts(ZONES)).containsOnly(6);
    assertThat(getReaderCounts(COURIERS)).containsOnly(3);

    setMemoryUse(limitBytes * 82 / 100);
    registry.loop.runForMillis(30_000);
    assertThat(getReaderCounts(ZONES)).containsOnly(6);

    setMemoryUse(limitBytes * 86 / 100);
    registry.loop.runForMillis(30_000);
    assertThat(getReaderCounts(ZONES)).containsOnly(3);
  }

  @Test
  void cachesFitIntoTheMeasuredMemoryAlthoughTheEstimateIsHigher() {
    long limitBytes = FakeStoreNode.MEMORY_LIMIT_BYTES;
    loads.put(CUSTOMERS, new FakeStoreNode.ShardLoad(limitBytes * 12 / 10, 100_000, 30_000));
    startCluster(6);
    setMemoryUse(limitBytes * 48 / 100);

    registry.loop.runForMillis(30_000);

    assertThat(getReaderCounts(COURIERS)).containsOnly(6);
  }

  @Test
  void hotShardOfTheLargestKeyspaceGetsMoreReaders() {
    startCluster(12, TestRegistry::createKeyspace);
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
    startCluster(60, TestRegistry::createKeyspace);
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
    startCluster(nodeCount, TestRegistry::createCompactKeyspace);
  }

  private void startCluster(int nodeCount, ObjIntConsumer<TestRegistry> createKeyspace) {
    registry = new TestRegistry(nodeCount);
    for (FakeStoreNode store : registry.stores.values()) {
      store.followsTargets = true;
      store.getShardLoad =
          roster -> {
            FakeStoreNode.ShardLoad load = loads.get(roster.keyspaceId());
            int shardCount = getShardCount(roster.keyspaceId());
            return new FakeStoreNode.ShardLoad(
                load.byteCount() / shardCount,
                load.readRate() / shardCount,
                load.writeRate() / shardCount);
          };
    }
    IntStream.rangeClosed(CUSTOMERS, ZONES).forEach(id -> createKeyspace.accept(registry, id));
  }

  private int getShardCount(int keyspaceId) {
    return registry.getImage().keyspaces().get(keyspaceId).shardIds().size();
  }

  private boolean isReadBesideAllCustomers(int keyspaceId) {
    List<Roster.Reader> customerReaders =
        registry.getRosters().stream()
            .filter(roster -> roster.keyspaceId() == CUSTOMERS)
            .flatMap(roster -> roster.readers().stream())
            .toList();
    return registry.getRosters().stream()
        .filter(roster -> roster.keyspaceId() == keyspaceId)
        .allMatch(roster -> roster.listServingReaders().containsAll(customerReaders));
  }

  private void setMemoryUse(long byteCount) {
    registry.stores.values().forEach(store -> store.memoryUsedBytes = byteCount);
  }

  private Set<Integer> getReaderCounts(int keyspaceId) {
    return registry.getRosters().stream()
        .filter(roster -> roster.keyspaceId() == keyspaceId)
        .map(roster -> roster.listServingReaders().size())
        .collect(Collectors.toSet());
  }
}
