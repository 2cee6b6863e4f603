package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureReader;
import dev.genlock.client.FeatureVector;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The reference clock stands still, as do the clocks of half of the store nodes. */
class ReferenceSuspensionTest {
  private static final int STORE_COUNT = 12;
  private static final int KEY_COUNT = 20;

  private final Map<Long, Long> newestEventMicrosByKey = new HashMap<>();
  private int readCount;
  private int outdatedReadCount;

  @Test
  void noReadReturnsAnOlderRowThanAnEarlierRead() {
    try (CachedClusterFixture fixture = new CachedClusterFixture(STORE_COUNT)) {
      for (int index = 0; index < STORE_COUNT; index++) {
        var client = fixture.cluster.startCaller("reader-" + index, _ -> {}).client();
        readContinuously(
            fixture,
            fixture.awaitResult(client.openViewReaderAsync("zone_view", 1)),
            fixture.scheduler.splitRandom());
      }
      fixture.measureWrites(6400, 100, 1);

      Stream.<Server>concat(
              fixture.cluster.registryServers.stream(),
              fixture.cluster.storeServers.stream().limit(STORE_COUNT / 2))
          .forEach(
              server -> server.getHost().findProcess().suspend(TimeUnit.MILLISECONDS.toNanos(400)));
      fixture.measureWrites(6400, 100, 2);

      assertThat(readCount).isGreaterThan(1000);
      assertThat(outdatedReadCount).isZero();
    }
  }

  private void readContinuously(
      CachedClusterFixture fixture, FeatureReader reader, RandomGenerator random) {
    long key = random.nextLong(KEY_COUNT);
    long minEventMicros = newestEventMicrosByKey.getOrDefault(key, Long.MIN_VALUE);
    var _ =
        reader
            .getVectorAsync(Map.of("zone_id", key))
            .thenAccept(vector -> recordRead(key, minEventMicros, vector));
    fixture.scheduler.schedule(
        random.nextLong(TimeUnit.MILLISECONDS.toNanos(4)),
        () -> readContinuously(fixture, reader, random));
  }

  private void recordRead(long key, long minEventMicros, FeatureVector vector) {
    long eventMicros = vector.getEventTimeMicros(0);
    readCount++;
    outdatedReadCount += eventMicros < minEventMicros ? 1 : 0;
    newestEventMicrosByKey.merge(key, eventMicros, Math::max);
  }
}
