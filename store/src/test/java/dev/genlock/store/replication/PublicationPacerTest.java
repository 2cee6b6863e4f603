package dev.genlock.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.state.BatchLimits;
import org.junit.jupiter.api.Test;

class PublicationPacerTest {
  private static final int ENTRY_BYTES = 16 << 10;
  private static final int REPLICA_COUNT = 4;
  private static final PublicationPacer.Shard SHARD =
      new PublicationPacer.Shard(REPLICA_COUNT, 4, false);

  private long nowNanos;
  private final PublicationPacer pacer =
      new PublicationPacer(ReplicaFixture.createProxy(EventLoop.class, (_, _) -> nowNanos), SHARD);

  @Test
  void rateFallsOnlyWhileMostReplicasLag() {
    assertThat(measureMebibytesPerSecond(0)).isBetween(15.0, 17.0);
    assertThat(measureMebibytesPerSecond(2)).isBetween(15.0, 17.0);
    assertThat(measureMebibytesPerSecond(3)).as("a quarter of 1 MiB/s").isBetween(0.22, 0.28);
    assertThat(measureMebibytesPerSecond(0)).isBetween(15.0, 17.0);
  }

  @Test
  void shardWithoutBulkWritesKeepsTheBaseRateWhileReplicasLag() {
    measureMebibytesPerSecond(REPLICA_COUNT);
    assertThat(pacer.limitEntries(BatchLimits.DEFAULT).writeBytes()).isLessThan(32 << 10);

    for (int tick = 0; tick < 20; tick++) {
      nowNanos += ReplicaContext.TICK_NANOS;
      pacer.tick(SHARD);
    }

    assertThat(pacer.limitEntries(BatchLimits.DEFAULT)).isEqualTo(BatchLimits.DEFAULT);
  }

  /** Appends as fast as the pacer allows for 10 s, and returns the rate of the last second. */
  private double measureMebibytesPerSecond(int laggingCount) {
    long byteCount = 0;
    for (int tick = 0; tick < 200; tick++) {
      nowNanos += ReplicaContext.TICK_NANOS;
      for (int replica = 0; replica < REPLICA_COUNT; replica++) {
        pacer.recordPoll("replica-" + replica, replica < laggingCount);
      }
      pacer.tick(SHARD);
      while (pacer.allowsEntry()) {
        pacer.recordEntry(ENTRY_BYTES);
        byteCount += tick >= 180 ? ENTRY_BYTES : 0;
      }
    }
    return byteCount / 0x1p20;
  }
}
