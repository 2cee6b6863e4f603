package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.harness.history.History;
import dev.genlock.harness.history.HistoryChecker;
import dev.genlock.harness.history.Operation;
import dev.genlock.harness.scenario.Scenario;
import dev.genlock.harness.scenario.ScenarioSchema;
import dev.genlock.harness.scenario.ScenarioSettings;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.simulator.machine.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Planned changes wait for acknowledgements, and for leases only without them. On virtual time. */
class WriteStallTest {
  private static final int SMALL_BATCH_BYTES = 1024;

  /** Gives the product's batch limits. With small ones, a handover's backlog takes more rounds. */
  private static final int LARGE_BATCH_BYTES = 64 << 10;

  private Scheduler scheduler;
  private SimulatedCluster cluster;
  private final ScenarioSchema schema = new ScenarioSchema("sim");
  private final List<Operation> operations = new ArrayList<>();
  private final Duration interval = Duration.ofMillis(5);
  private final Scenario scenario =
      new Scenario(schema, new ScenarioSettings(32, interval, interval, Duration.ofDays(1)));
  private int firstIndex;

  private void startTraffic(long seed, int batchBytes) {
    scheduler = new Scheduler(seed, null);
    cluster =
        new SimulatedCluster(
            scheduler,
            new ClusterShape(
                3,
                6,
                3,
                1,
                1_000_000,
                2_000_000,
                1000,
                100,
                batchBytes,
                Duration.ofSeconds(30),
                Duration.ofSeconds(1)));
    var setup = scenario.startIdleOperator(cluster.startCaller("operator", operations::add));
    runForMillis(10_000);
    assertThat(setup).isCompleted();
    scenario.startReader(cluster.startCaller("reader-1", operations::add));
    scenario.startWriter(cluster.startCaller("writer", operations::add));
    runForMillis(1000);
    firstIndex = operations.size();
  }

  @AfterEach
  void checkHistory() {
    scenario.stopRandomCalls();
    runForMillis(15_000);
    var finished = scenario.finish();
    runForMillis(5_000);
    cluster.close();
    assertThat(finished).isCompleted();
    assertThat(scheduler.getFailure()).isNull();
    assertThat(HistoryChecker.check(new History(0, operations), schema)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void plannedStopsDoNotWaitForTheReaderLease(long seed) {
    startTraffic(seed, LARGE_BATCH_BYTES);
    for (SimulatedStoreServer server : cluster.storeServers) {
      server.stopGracefully(TimeUnit.SECONDS.toNanos(1));
      runForMillis(5000);
    }

    assertThat(getLongestWrite()).isLessThan(Duration.ofMillis(100));
  }

  @Test
  void reshardDoesNotWaitForTheFenceTime() {
    startTraffic(1, SMALL_BATCH_BYTES);
    reshardEveryKeyspace();

    assertThat(getLongestWrite()).isLessThan(Duration.ofMillis(500));
  }

  @Test
  void reshardWaitsForAReaderThatCannotAcknowledge() {
    startTraffic(1, SMALL_BATCH_BYTES);
    Keyspace keyspace = cluster.getImage().keyspaces().values().iterator().next();
    startReshard(keyspace);
    while (getKeyspace(keyspace.id()).shardIds().equals(keyspace.shardIds())) {
      scheduler.runUntil(scheduler.getNowNanos() + 100_000);
    }
    cluster.storeServers.getFirst().getHost().findProcess().pause(LeaseTimes.FENCE_NANOS);

    runForMillis(900);
    assertThat(getKeyspace(keyspace.id()).reshard()).isNotNull();
    runForMillis(2500);
    assertThat(getKeyspace(keyspace.id()).reshard()).isNull();
  }

  private void reshardEveryKeyspace() {
    for (Keyspace keyspace : cluster.getImage().keyspaces().values()) {
      startReshard(keyspace);
      runForMillis(5000);
      assertThat(getKeyspace(keyspace.id()).shardIds()).hasSize(8);
    }
  }

  private void startReshard(Keyspace keyspace) {
    var _ =
        cluster
            .startCaller("administrator-" + keyspace.id(), _ -> {})
            .client()
            .callAdminAsync(new AdminRequest.ReshardKeyspace(keyspace.id(), 8));
  }

  private Keyspace getKeyspace(int keyspaceId) {
    return cluster.getImage().keyspaces().get(keyspaceId);
  }

  private Duration getLongestWrite() {
    List<Operation> calls = operations.subList(firstIndex, operations.size());
    // The scenario also sends rows from the future, which must be refused.
    assertThat(calls)
        .allMatch(call -> call.succeeded() || call.error() == ErrorCode.INVALID_ARGUMENT);
    return Duration.ofNanos(
        calls.stream()
            .filter(operation -> operation.call() instanceof Operation.Write)
            .mapToLong(write -> write.completeNanos() - write.invokeNanos())
            .max()
            .orElseThrow());
  }

  private void runForMillis(int millis) {
    scheduler.runUntil(scheduler.getNowNanos() + TimeUnit.MILLISECONDS.toNanos(millis));
  }
}
