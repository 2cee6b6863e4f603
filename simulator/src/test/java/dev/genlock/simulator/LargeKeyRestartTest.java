package dev.genlock.simulator;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureReader;
import dev.genlock.store.events.AggregateReads;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Summaries are not saved, so a restarted node rebuilds those of keys that it cannot scan. */
class LargeKeyRestartTest extends EventClusterFixture {
  private static final long DOWN_NANOS = 500_000_000;
  private static final int EVENT_COUNT = AggregateReads.MAX_SCANNED_EVENT_COUNT + 808;
  private static final Map<String, Integer> LARGE_KEY = Map.of("id", 0);

  private FeatureReader reader;

  /**
   * Wide rows shorten the slices of a build, so the three summaries take about 3 s of virtual time.
   */
  @BeforeEach
  void writeEvents() {
    batchBytes = 64 << 10;
    readTimeout = Duration.ofMillis(100);
    String features =
        IntStream.range(0, 500)
            .mapToObj(
                "{name: s%1$d, type: float64, function: sum, expression: amount + %1$d.0, window: 10m}"
                    ::formatted)
            .collect(joining(", "));
    startEventCluster(
        3,
        "- {name: sums, source: sales, group_by: [customer], max_staleness: never, features: [%s]}"
            .formatted(features));
    reader = openReadyView("sums", 1);
    long nowMicros = client.getClusterTimeMicros();
    String shop = "x".repeat(740);
    for (int firstId = 0; firstId < 3 * EVENT_COUNT; firstId += 1000) {
      writeRows(
          IntStream.range(firstId, firstId + 1000)
              .mapToObj(id -> new Sale(id % 3, shop + id % 500, nowMicros - id, id, 1.0).toRow())
              .toList());
    }
    runForMillis(5000);
  }

  @Test
  void otherReplicasAnswerWhileARestartedNodeBuildsTheSummary() {
    getStore(1).crash(false, DOWN_NANOS);
    runUntil(() -> !cluster.getImage().isLive("store-1"));

    for (int count = 0; count < 400; count++) {
      assertThat(awaitResult(reader.getVectorAsync(LARGE_KEY)).getValue(0))
          .isEqualTo((double) EVENT_COUNT);
      runForMillis(20);
    }
    assertThat(cluster.getImage().rosters().values())
        .allMatch(roster -> roster.readers().size() == 3);
  }

  @Test
  @ExpectedToFail(value = "large-key-waits-for-summary", withExceptions = AssertionError.class)
  void largeKeyIsReadableAsSoonAsItsShardAfterARestartOfAllNodes() {
    cluster.storeServers.forEach(store -> store.crash(false, DOWN_NANOS));

    CompletableFuture<?> read;
    do {
      read = reader.getVectorAsync(LARGE_KEY);
      runUntil(read::isDone);
    } while (read.isCompletedExceptionally()
        && !read.exceptionNow().getMessage().contains("summary"));

    assertThat(read).isCompleted();
  }
}
