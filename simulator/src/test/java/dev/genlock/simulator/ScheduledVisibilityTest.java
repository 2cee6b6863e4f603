package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureReader;
import dev.genlock.core.image.Roster;
import dev.genlock.simulator.machine.SimulatedHost;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Reads a keyspace that is cached on all store nodes, and of whose rows a sixth are in flight, in
 * virtual time. {@code -DstoreCount=330} runs a larger cluster.
 */
class ScheduledVisibilityTest {
  private static final int STORE_COUNT = Integer.getInteger("storeCount", 12);
  private static final int SECONDS = 3;
  private static final long READ_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final List<Long> latencyMicros = new ArrayList<>();
  private int failedReadCount;
  private boolean isReading = true;

  enum InjectedFault {
    NONE,
    /** Every store node stops for up to 60 ms, about once in 2 s. */
    SHORT_PAUSES,
    PAUSED_CACHE,
    PAUSED_PRIMARY,
    KILLED_PRIMARY,
    STALLED_PRIMARY_DISK,
    /** Each registry node stops for 0.7 s in turn, so the reference clock changes. */
    PAUSED_REGISTRY
  }

  @ParameterizedTest
  @EnumSource
  void rowsInFlightNeedNoSecondMessage(InjectedFault injectedFault) {
    try (CachedClusterFixture fixture = new CachedClusterFixture(STORE_COUNT)) {
      RandomGenerator random = fixture.scheduler.splitRandom();
      List<FeatureReader> readers = new ArrayList<>();
      for (int index = 0; index < STORE_COUNT; index++) {
        readers.add(
            fixture.awaitResult(
                fixture
                    .cluster
                    .startCaller("reader-" + index, _ -> {})
                    .client()
                    .openViewReaderAsync("zone_view", 1)));
      }
      fixture.measureWrites(6400, 100, 1);
      readers.forEach(reader -> readContinuously(fixture, reader, random));
      fixture.scheduler.schedule(
          TimeUnit.MILLISECONDS.toNanos(600), () -> injectFault(fixture, injectedFault, random));

      CachedClusterFixture.Measurement writes = fixture.measureWrites(6400, 100, SECONDS);
      isReading = false;

      Collections.sort(latencyMicros);
      int readCount = latencyMicros.size();
      double pendingFraction = fixture.sumCounts("genlock.store.reads.pending") / readCount;
      double heldCount = fixture.sumCounts("genlock.store.reads.held");
      long p99Micros = latencyMicros.get(readCount * 99 / 100);
      System.out.printf(
          "%s: %.3f%% pending, %.2f%% held for %.1f ms, read p99 %.1f and p99.9 %.1f ms, %s%n",
          injectedFault,
          100 * pendingFraction,
          100 * heldCount / readCount,
          1000 * fixture.sumCounts("genlock.store.reads.hold.seconds") / heldCount,
          p99Micros / 1e3,
          latencyMicros.get(readCount * 999 / 1000) / 1e3,
          writes);
      assertThat(failedReadCount).isZero();
      assertThat(heldCount).isPositive();
      assertThat(pendingFraction)
          .isLessThanOrEqualTo(injectedFault == InjectedFault.NONE ? 0 : 0.003);
      assertThat(p99Micros).isLessThan(10_000);
    }
  }

  private void readContinuously(
      CachedClusterFixture fixture, FeatureReader reader, RandomGenerator random) {
    if (!isReading) {
      return;
    }
    long startNanos = fixture.scheduler.getNowNanos();
    var _ =
        reader
            .getVectorAsync(Map.of("zone_id", random.nextLong(2000)))
            .whenComplete(
                (_, error) -> {
                  failedReadCount += error == null ? 0 : 1;
                  latencyMicros.add((fixture.scheduler.getNowNanos() - startNanos) / 1000);
                });
    fixture.scheduler.schedule(
        random.nextLong(2 * READ_INTERVAL_NANOS), () -> readContinuously(fixture, reader, random));
  }

  private void injectFault(
      CachedClusterFixture fixture, InjectedFault injectedFault, RandomGenerator random) {
    SimulatedCluster cluster = fixture.cluster;
    int keyspaceId =
        cluster.getImage().views().values().stream()
            .filter(view -> view.definition().name().equals("zone_view"))
            .findFirst()
            .orElseThrow()
            .keyspaceId();
    Roster roster =
        cluster
            .getImage()
            .rosters()
            .get(cluster.getImage().keyspaces().get(keyspaceId).shardIds().getFirst());
    switch (injectedFault) {
      case NONE -> {}
      case SHORT_PAUSES -> pauseRandomStore(fixture, random);
      case PAUSED_CACHE -> pauseHost(findHost(cluster, roster.target().caches().getLast()), 2500);
      case PAUSED_PRIMARY -> pauseHost(findHost(cluster, roster.primary()), 2500);
      case STALLED_PRIMARY_DISK ->
          cluster.storeServers.stream()
              .filter(store -> store.getHost().getName().equals(roster.primary()))
              .forEach(store -> store.getDisk().stall(TimeUnit.SECONDS.toNanos(SECONDS)));
      case KILLED_PRIMARY -> findHost(cluster, roster.primary()).stopProcess(false);
      case PAUSED_REGISTRY -> {
        for (int index = 0; index < cluster.registryServers.size(); index++) {
          SimulatedHost host = cluster.registryServers.get(index).getHost();
          fixture.scheduler.schedule(
              TimeUnit.MILLISECONDS.toNanos(800L * index), () -> pauseHost(host, 700));
        }
      }
    }
  }

  private void pauseRandomStore(CachedClusterFixture fixture, RandomGenerator random) {
    pauseHost(
        fixture.cluster.storeServers.get(random.nextInt(STORE_COUNT)).getHost(),
        random.nextInt(60));
    fixture.scheduler.schedule(
        random.nextLong(TimeUnit.SECONDS.toNanos(4) / STORE_COUNT),
        () -> pauseRandomStore(fixture, random));
  }

  private static void pauseHost(SimulatedHost host, long millis) {
    Objects.requireNonNull(host.findProcess()).pause(TimeUnit.MILLISECONDS.toNanos(millis));
  }

  private static SimulatedHost findHost(SimulatedCluster cluster, String name) {
    return cluster.listServers().stream()
        .map(Server::getHost)
        .filter(host -> host.getName().equals(name))
        .findFirst()
        .orElseThrow();
  }
}
