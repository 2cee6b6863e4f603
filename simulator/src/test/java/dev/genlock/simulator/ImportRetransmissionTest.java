package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.harness.scenario.Scenario;
import dev.genlock.harness.scenario.ScenarioSchema;
import dev.genlock.harness.scenario.ScenarioSettings;
import dev.genlock.simulator.machine.Scheduler;
import dev.genlock.store.replication.VisibilitySettings;
import dev.genlock.store.round.FrameBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** A reshard into one shard, whose slow syncs make its queue outlast the retransmission timeout. */
class ImportRetransmissionTest {
  private static final Pattern IMPORT_MESSAGE =
      Pattern.compile("Import(Ack)?\\[[^\\]]*importId=(-?\\d+)");
  private static final ClusterShape SHAPE =
      new ClusterShape(
          3,
          3,
          3,
          1,
          300_000,
          350_000_000,
          1000,
          100,
          64,
          Duration.ofSeconds(30),
          Duration.ofSeconds(1),
          FrameBudget.LARGEST,
          new VisibilitySettings(0, 0, TimeUnit.MILLISECONDS.toNanos(255)));

  private final List<String> sentIds = new ArrayList<>();
  private final List<String> acknowledgedIds = new ArrayList<>();
  private final Scheduler scheduler = new Scheduler(1, this::recordImports);
  private final SimulatedCluster cluster = new SimulatedCluster(scheduler, SHAPE);

  @Test
  void retransmissionOfAQueuedImportIsNotQueuedAgain() {
    cluster.network.setFrameFormatter(FrameFormatter::formatFrame);
    Duration interval = Duration.ofMillis(20);
    Scenario scenario =
        new Scenario(
            new ScenarioSchema("sim"),
            new ScenarioSettings(128, interval, interval, Duration.ofDays(1)));
    var setup = scenario.startIdleOperator(cluster.startCaller("operator", _ -> {}));
    runForSeconds(5);
    assertThat(setup).isCompleted();
    scenario.startWriter(cluster.startCaller("writer", _ -> {}));
    runForSeconds(5);
    scenario.stopRandomCalls();

    for (int keyspaceId : cluster.getImage().keyspaces().keySet()) {
      new RandomPlacement(cluster).startReshard(keyspaceId, 1);
    }
    runForSeconds(30);

    // The registry also reshards back, because one shard is too few.
    int importCount = Set.copyOf(sentIds).size();
    assertThat(sentIds).hasSizeGreaterThan(2 * importCount);
    // A retransmission that crosses the acknowledgement is acknowledged again.
    assertThat(acknowledgedIds).hasSizeBetween(importCount, importCount * 5 / 4);
    assertThat(cluster.getImage().keyspaces().values())
        .allMatch(keyspace -> keyspace.reshard() == null);
    cluster.close();
    assertThat(scheduler.getFailure()).isNull();
  }

  private void recordImports(String traceLine) {
    IMPORT_MESSAGE
        .matcher(traceLine)
        .results()
        .forEach(match -> (match.group(1) == null ? sentIds : acknowledgedIds).add(match.group(2)));
  }

  private void runForSeconds(int seconds) {
    scheduler.runUntil(scheduler.getNowNanos() + TimeUnit.SECONDS.toNanos(seconds));
  }
}
