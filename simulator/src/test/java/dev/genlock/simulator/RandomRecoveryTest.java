package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureReader;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.simulator.machine.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Crosses a forced recovery with power losses and one disk from before it. The property {@code
 * recovery.seeds} sets the number of runs.
 */
class RandomRecoveryTest extends SourceClusterFixture {
  private static final long MAX_DOWN_NANOS = 2_000_000_000L;

  private final List<CompletableFuture<?>> writes = new ArrayList<>();

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("recovery.seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void writesAfterTheRecoverySurvive(long seed) {
    scheduler = new Scheduler(seed, null);
    startCluster(3);
    RandomGenerator random = scheduler.splitRandom();
    recoverFromFirstStore(random);

    boolean hasUsedOldDisk = false;
    for (int round = 0; round < 5; round++) {
      writeForMillis(random.nextInt(1 << random.nextInt(5, 13)));
      boolean mayUseOldDisk = !hasUsedOldDisk && getRoster().durable().size() == 3;
      boolean stopsAll = mayUseOldDisk || random.nextBoolean();
      cluster.storeServers.stream()
          .filter(store -> store.getHost().findProcess() != null)
          .filter(_ -> stopsAll || random.nextBoolean())
          .forEach(store -> store.crash(true, random.nextLong(MAX_DOWN_NANOS)));
      if (mayUseOldDisk) {
        getStore(random.nextInt(1, 4)).replaceDisk(false);
        hasUsedOldDisk = true;
      }
    }
    writeForMillis(10_000);

    awaitResult(writes.getLast());
    for (int number = 1; number <= 3; number++) {
      runUntil(() -> getRoster().readers().size() == 3 && getRoster().durable().size() == 3);
      getStore(number).crash(false, MAX_DOWN_NANOS);
      runForMillis(3000);
      assertAcknowledgedWritesAreRead();
    }
  }

  /** The other two nodes have a longer log, and return soon after the recovery. */
  private void recoverFromFirstStore(RandomGenerator random) {
    callAdmin(new AdminRequest.PinKeyspace(1, new Keyspace.Pin(1, null)));
    runUntil(() -> cluster.getImage().rosters().size() == 1);
    getStore(1).getHost().stopProcess(false);
    for (int count = random.nextInt(1, 60); count > 0; count--) {
      awaitResult(writer.writeAsync(createRows(0, 1, "discarded")));
    }
    getStore(2).getHost().stopProcess(false);
    getStore(3).getHost().stopProcess(false);
    cluster.storeServers.forEach(SimulatedStoreServer::copyDisk);
    getStore(1).start();
    runForMillis(5000);
    callAdmin(new AdminRequest.RecoverShard(getRoster().shardId()));
    getStore(2).start();
    getStore(3).start();
  }

  private Roster getRoster() {
    return cluster.getImage().rosters().firstEntry().getValue();
  }

  private void writeForMillis(int millis) {
    for (int step = 0; step <= millis / 100; step++) {
      writes.add(writer.writeAsync(createRows(KEY_COUNT + writes.size(), 1, "kept")));
      runForMillis(Math.min(millis, 100));
    }
  }

  private void assertAcknowledgedWritesAreRead() {
    FeatureReader reader = awaitResult(client.openViewReaderAsync("orders_view", 1));
    assertThat(awaitResult(reader.getVectorAsync(Map.of("id", 0))).getValue(0)).isEqualTo("value");
    for (int index = 0; index < writes.size(); index++) {
      if (writes.get(index).state() == CompletableFuture.State.SUCCESS) {
        assertThat(awaitResult(reader.getVectorAsync(Map.of("id", KEY_COUNT + index))).getValue(0))
            .isEqualTo("kept");
      }
    }
  }
}
