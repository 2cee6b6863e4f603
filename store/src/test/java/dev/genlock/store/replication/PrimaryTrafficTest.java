package dev.genlock.store.replication;

import static dev.genlock.store.replication.ReplicaFixture.CACHE_ID;
import static dev.genlock.store.replication.ReplicaFixture.SECOND_CACHE_ID;
import static dev.genlock.store.replication.ReplicaFixture.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.store.disk.DiskPressure;
import dev.genlock.store.replication.PeerMessage.Ack;
import dev.genlock.store.replication.PeerMessage.Append;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The messages that the primary "a" saves on a congested link and when many caches join. */
class PrimaryTrafficTest {
  private final ReplicaFixture fixture = new ReplicaFixture("a");

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void queuedRejectionsResendAnEntryOncePerBackoff() {
    fixture.startTerm(1, "a", List.of());

    for (int expectedCount = 2; expectedCount < 10; expectedCount++) {
      for (int index = 0; index < 20; index++) {
        fixture.deliverMessage(
            "b", new Ack(SHARD_ID, 1, 20, 1, ReplicaKind.VOTER, false, 0, DiskPressure.NONE));
      }

      assertThat(fixture.listSent("b", Append.class))
          .filteredOn(append -> !append.entries().isEmpty())
          .hasSize(expectedCount);
      runTicks(20);
    }
  }

  @Test
  void cachesThatJoinTogetherShareAProposal() {
    catchUpFirstCache();
    acknowledgeFirstEntry(SECOND_CACHE_ID, 50, false);

    assertThat(fixture.proposals).hasSize(1);
    assertThat(fixture.proposals.getFirst().readers()).hasSize(5);
  }

  @Test
  void silentJoinerDelaysAnotherCacheByOneSecond() {
    catchUpFirstCache();
    runTicks(20);

    assertThat(fixture.proposals.getFirst().readers()).hasSize(4);
  }

  private void catchUpFirstCache() {
    fixture.startTerm(1, "a", List.of(CACHE_ID, SECOND_CACHE_ID));
    acknowledgeFirstEntry("b", 20, true);
    acknowledgeFirstEntry("c", 30, true);
    acknowledgeFirstEntry(CACHE_ID, 40, false);
  }

  private void acknowledgeFirstEntry(String nodeId, long replicaId, boolean hasDisk) {
    fixture.deliverMessage(
        nodeId,
        new Ack(
            SHARD_ID,
            1,
            replicaId,
            1,
            hasDisk ? ReplicaKind.VOTER : ReplicaKind.CACHE,
            true,
            1,
            DiskPressure.NONE));
  }

  private void runTicks(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      fixture.replica.tick(new HashSet<>());
    }
  }
}
