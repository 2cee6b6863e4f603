package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.simulator.CachedClusterFixture.Measurement;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One store, which is a primary, a voter, a cache and a relay, becomes slow. */
class SlowStoreTest {
  private static final int STORE_COUNT = Integer.getInteger("storeCount", 18);
  private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  enum Cause {
    DELAY,
    PACKET_LOSS,
    SLOW_DISK,
    VERY_SLOW_DISK
  }

  @ParameterizedTest
  @EnumSource(Cause.class)
  void writesRecoverWithinFiveSecondsAndOnlyThatStoreIsExcluded(Cause cause) {
    try (CachedClusterFixture fixture = new CachedClusterFixture(STORE_COUNT)) {
      fixture.measureWrites(2000, 10, 4);
      Measurement before = fixture.measureWrites(2000, 10, 2);
      SimulatedStoreServer slow = fixture.cluster.storeServers.get(4);
      switch (cause) {
        case DELAY ->
            fixture
                .cluster
                .listServers()
                .forEach(
                    peer ->
                        fixture.cluster.network.slowDown(
                            slow.getHost(),
                            peer.getHost(),
                            TimeUnit.HOURS.toNanos(1),
                            DELAY_NANOS));
        case PACKET_LOSS -> fixture.cluster.network.losePackets(slow.getHost(), 0.1);
        case VERY_SLOW_DISK -> slow.getDisk().slowDown(4 * DELAY_NANOS);
        case SLOW_DISK -> slow.getDisk().slowDown(DELAY_NANOS);
      }
      Measurement during = fixture.measureWrites(2000, 10, 5);
      Measurement after = fixture.measureWrites(2000, 10, 6);
      System.out.printf(
          "%s: write p99 %d, %d and %d ms%n",
          cause, before.p99WriteMillis(), during.p99WriteMillis(), after.p99WriteMillis());

      assertThat(fixture.failedIds).containsExactly(slow.getHost().getName());
      assertThat(after.p99WriteMillis()).isLessThanOrEqualTo(before.p99WriteMillis() * 3 / 2);
    }
  }
}
