package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Roster;
import dev.genlock.harness.history.History;
import dev.genlock.harness.history.HistoryChecker;
import dev.genlock.harness.history.Operation;
import dev.genlock.harness.scenario.Scenario;
import dev.genlock.harness.scenario.ScenarioSchema;
import dev.genlock.harness.scenario.ScenarioSettings;
import dev.genlock.registry.roster.ClusterSummary;
import dev.genlock.simulator.machine.Scheduler;
import dev.genlock.simulator.machine.SimulatedHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two replicas of a shard are killed and stay down, and the third is cut off for a while. */
class LastReplicaTest {
  private static final ClusterShape SHAPE =
      new ClusterShape(
          3,
          6,
          3,
          1,
          1_000_000,
          2_000_000,
          32,
          100,
          1024,
          Duration.ofSeconds(30),
          Duration.ofSeconds(1));

  private final ScenarioSchema schema = new ScenarioSchema("sim");
  private final List<Operation> operations = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "3, false", "4, false"})
  void shardRecoversWithoutAnOperatorAndLosesNoWrite(long seed, boolean secondKillPrecedesCut) {
    Scheduler scheduler = new Scheduler(seed, null);
    try (SimulatedCluster cluster = new SimulatedCluster(scheduler, SHAPE)) {
      Duration interval = Duration.ofMillis(100);
      Scenario scenario =
          new Scenario(schema, new ScenarioSettings(32, interval, interval, Duration.ofSeconds(2)));
      CompletableFuture<Void> setup =
          scenario.startOperator(cluster.startCaller("operator", operations::add));
      scenario.startReader(cluster.startCaller("reader", operations::add));
      scenario.startWriter(cluster.startCaller("writer", operations::add));
      runForSeconds(scheduler, 10);
      assertThat(setup).isCompleted();
      Roster roster = cluster.getImage().rosters().firstEntry().getValue();
      List<SimulatedHost> replicas =
          cluster.storeServers.stream()
              .map(Server::getHost)
              .filter(host -> roster.durable().contains(host.getName()))
              .toList();

      replicas.get(0).stopProcess(false);
      runForSeconds(scheduler, 3);
      if (secondKillPrecedesCut) {
        replicas.get(1).stopProcess(false);
        runForSeconds(scheduler, 3);
      }
      for (Server server : cluster.listServers()) {
        cluster.network.cut(replicas.get(2), server.getHost(), TimeUnit.SECONDS.toNanos(10), true);
        cluster.network.cut(server.getHost(), replicas.get(2), TimeUnit.SECONDS.toNanos(10), true);
      }
      runForSeconds(scheduler, 5);
      assertThat(cluster.getImage().isLive(replicas.get(2).getName())).isFalse();
      replicas.get(1).stopProcess(false);
      runForSeconds(scheduler, 45);

      assertThat(ClusterSummary.countShards(cluster.getImage()).unavailableCount()).isZero();
      CompletableFuture<Void> finalCalls = scenario.finish();
      runForSeconds(scheduler, 30);
      assertThat(scheduler.getFailure()).isNull();
      assertThat(finalCalls).isCompleted();
      assertThat(HistoryChecker.check(new History(0, operations), schema)).isEmpty();
    }
  }

  private static void runForSeconds(Scheduler scheduler, int seconds) {
    scheduler.runUntil(scheduler.getNowNanos() + TimeUnit.SECONDS.toNanos(seconds));
  }
}
