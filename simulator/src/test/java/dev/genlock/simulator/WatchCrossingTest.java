package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureReader;
import dev.genlock.core.image.PromotionWatch;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.RolloutReply;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Watches of other kinds of reads, and rollbacks that must wait. */
class WatchCrossingTest {
  private static AdminRequest.PromoteDeployments createWatchedPromotion(
      Manifest manifest, int seconds, String... deployments) {
    return new AdminRequest.PromoteDeployments(
        Stream.of(deployments).collect(Collectors.toMap(name -> name, _ -> manifest.id())),
        0.0,
        "watched",
        Duration.ofSeconds(seconds),
        0.2);
  }

  private static Manifest promoteFeature(
      SourceClusterFixture fixture, String feature, String deployment) {
    Manifest manifest = fixture.callAdmin(new AdminRequest.CreateManifest(List.of(feature), false));
    fixture.callAdmin(new AdminRequest.PromoteDeployments(Map.of(deployment, manifest.id()), 0.0));
    return manifest;
  }

  /** Reads the keys from 0 to 199, of which no fixture has written the second half. */
  private static void readKeys(SourceClusterFixture fixture, String deployment, Manifest manifest) {
    FeatureReader reader =
        fixture.awaitResult(fixture.client.openReaderAsync(deployment, manifest));
    fixture.awaitResult(
        reader.getVectorsAsync(
            IntStream.range(0, 200).mapToObj(key -> Map.of("id", key)).toList()));
  }

  private static PromotionWatch awaitOutcome(SourceClusterFixture fixture, String deployment) {
    fixture.runUntil(
        () -> fixture.cluster.getImage().deployments().get(deployment).findActiveWatch() == null);
    return fixture.cluster.getImage().deployments().get(deployment).watch();
  }

  @Nested
  class DelayedReplicas extends DelayedClusterFixture {
    @Test
    void valuesAreCountedDuringAnOutageOfTheRegistryAndJudgedAfterIt() {
      startDelayedCluster(6, 3);
      Manifest manifest = promoteFeature(this, "orders_view@1:*", "eta");
      callAdmin(createWatchedPromotion(manifest, 8, "eta"));
      runForMillis(500);
      cluster.registryServers.forEach(server -> server.crash(false, 2 * DOWN_NANOS));
      runForMillis(3000);
      readKeys(this, "eta", manifest);
      runForMillis(25_000);

      PromotionWatch watch = awaitOutcome(this, "eta");
      assertThat(watch.state()).isEqualTo(PromotionWatch.State.ROLLED_BACK);
      assertThat(watch.finding()).startsWith("100 of 200 values of orders_view:text");
    }
  }

  @Nested
  class Aggregates extends EventClusterFixture {
    @ParameterizedTest
    @CsvSource({"count, PASSED", "largest, ROLLED_BACK"})
    void emptyWindowIsMissingOnlyIfItsValueIsNull(String feature, PromotionWatch.State expected) {
      startEventCluster(
          3,
          """
            - name: spending
              source: sales
              group_by: [customer]
              max_staleness: 20m
              features:
                - {name: count, type: int64, function: count, window: 10m}
                - {name: largest, type: float64, function: max, expression: amount, window: 10m}
          """);
      writeRows(
          List.of(new Sale(1, "a", client.getClusterTimeMicros() - 120_000_000, 1, 5.0).toRow()));
      runForMillis(3000);
      Manifest manifest = promoteFeature(this, "spending@1:" + feature, "eta");
      callAdmin(createWatchedPromotion(manifest, 3, "eta"));
      readKeys(this, "eta", manifest);

      PromotionWatch watch = awaitOutcome(this, "eta");
      assertThat(watch.state()).isEqualTo(expected);
      assertThat(watch.finding()).startsWith(feature.equals("count") ? "0 of 200" : "199 of 200");
    }
  }

  @Nested
  class TwoGenerations extends TwoGenerationFixture {
    /** The rollback of other is refused for good, because its target is stopped. */
    @ParameterizedTest
    @CsvSource({"true, ROLLED_BACK", "false, ROLLBACK_REFUSED"})
    void rollbackWaitsForATargetThatIsBehind(boolean catchesUp, PromotionWatch.State expected) {
      promoteFeature(this, "orders_view@1:*", "other");
      Manifest manifest = promoteSecondGeneration("eta", "other");
      callAdmin(new AdminRequest.StopView("orders_view", 1, true));
      readKeys(this, "other", manifest);
      runForMillis(10_000);
      if (catchesUp) {
        awaitResult(oldWriter.writeAsync(createCounts(0, 1, startTime.plusSeconds(60))));
      }

      assertThat(awaitOutcome(this, "eta").state()).isEqualTo(expected);
      assertThat(awaitOutcome(this, "other").state())
          .isEqualTo(PromotionWatch.State.ROLLBACK_REFUSED);
    }

    @Test
    void rollbackDoesNotWaitForTheTargetOfAnotherDeployment() {
      promoteFeature(this, "orders_view@1:*", "other");
      readKeys(this, "other", promoteSecondGeneration("eta", "other"));
      runForMillis(4000);

      assertThat(cluster.getImage().deployments().get("other").watch().state())
          .isEqualTo(PromotionWatch.State.ROLLED_BACK);
      assertThat(cluster.getImage().deployments().get("eta").watch().state())
          .isEqualTo(PromotionWatch.State.ROLLING_BACK);
    }

    @Test
    void manualAndAutomaticRollbackTogetherUndoOnePromotion() {
      promoteFeature(this, "orders_view@1:*", "eta");
      promoteSecondGeneration("eta");
      CompletableFuture<RolloutReply> manual = startRollout(ROLLBACK, 20);
      runForMillis(5000);
      awaitResult(oldWriter.writeAsync(createCounts(0, 1, startTime.plusSeconds(60))));
      runUntil(manual::isDone);
      runForMillis(5000);

      assertThat(callAdmin(new AdminRequest.GetHistory("eta", 0)).entries())
          .filteredOn(entry -> entry.action().equals("rollback"))
          .hasSize(1);
    }

    /** Moves eta from counts@1, which then misses a row, and reads it beyond the limit. */
    private Manifest promoteSecondGeneration(String... deployments) {
      applySecondGeneration();
      writeBothGenerations(createCounts(0, 10, startTime));
      promoteFeature(this, "counts@1:count", "eta");
      Manifest manifest =
          callAdmin(new AdminRequest.CreateManifest(List.of("counts@2:count"), false));
      callAdmin(createWatchedPromotion(manifest, 2, deployments));
      awaitResult(newWriter.writeAsync(createCounts(0, 1, startTime.plusSeconds(60))));
      readKeys(this, "eta", manifest);
      return manifest;
    }
  }
}
