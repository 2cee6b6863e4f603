package dev.genlock.registry.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Address;
import dev.genlock.core.image.LeaseTimes;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.junit.jupiter.api.Test;

class RatisPropertiesTest {
  private final RaftProperties properties =
      RatisProperties.create(
          new Member(new Address("registry", 1), 2, "disk"),
          Path.of("data"),
          RatisLog.DEFAULT_SNAPSHOT_INTERVAL);

  @Test
  void followerNoticesADeadLeaderWithASecondOfEveryLeaseLeft() {
    // A follower checks once per timeout, so it can miss the deadline once.
    long detectionNanos =
        2 * RaftServerConfigKeys.Rpc.timeoutMax(properties).toLong(TimeUnit.NANOSECONDS);

    assertThat(LeaseTimes.LEASE_NANOS - LeaseTimes.RENEWAL_INTERVAL_NANOS - detectionNanos)
        .isGreaterThan(1_000_000_000L);
  }

  @Test
  void queuedEntriesDoNotCountAsPresent() {
    assertThat(RaftServerConfigKeys.Log.appendEntriesComposeEnabled(properties)).isFalse();
  }

  @Test
  void noRealisticPauseClosesTheServer() {
    assertThat(RaftServerConfigKeys.closeThreshold(properties).toLong(TimeUnit.DAYS))
        .isGreaterThan(365);
  }

  @Test
  void everyEntryIsFlushedToTheDataDirectory() {
    assertThat(RaftServerConfigKeys.storageDir(properties))
        .containsExactly(Path.of("data").toAbsolutePath().toFile());
    assertThat(RaftServerConfigKeys.Log.unsafeFlushEnabled(properties)).isFalse();
    assertThat(RaftServerConfigKeys.Log.useMemory(properties)).isFalse();
  }
}
