package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.ClusterVersion;
import dev.genlock.registry.catalog.ContinuityHistory.Faults;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares the gate with an oracle. {@code -Dgenlock.continuity.seeds=N} runs more histories. */
class ContinuityOracleTest {
  private static final int SEED_COUNT = Integer.getInteger("genlock.continuity.seeds", 150);

  @Test
  void openGateImpliesThatNoRecordIsMissing() {
    assertThat(findWronglyOpenGates(ClusterVersion.RELEASE_0_3).findFirst()).isEmpty();
  }

  @Test
  void gateStaysOpenWithoutFaults() {
    assertThat(findWronglyClosedGates(ClusterVersion.RELEASE_0_3).findFirst()).isEmpty();
  }

  @Test
  void faultsOfTheNodesOfAddedColumnsLeaveTheFirstGenerationsGateOpen() {
    assertThat(
            runHistories(Faults.ADDED_NODES, ClusterVersion.RELEASE_0_3)
                .flatMap(
                    history ->
                        Stream.concat(
                            history.wronglyClosedGates.stream(), history.wronglyOpenGates.stream()))
                .findFirst())
        .isEmpty();
  }

  @Test
  void gateMatchesTheRecordsForAnyOrderOfSnapshotsAndFirstStarts() {
    LongStream.range(0, SEED_COUNT)
        .parallel()
        .forEach(seed -> new StreamStartHistory(seed).runSteps());
  }

  @Test
  @ExpectedToFail("gate-differs-from-start-oracle")
  void gateMatchesTheRecordsOfAKnownFailingSeed() {
    new StreamStartHistory(15549).runSteps();
  }

  @Test
  void oracleRejectsTheRulesOfClusterVersion2() {
    assertThat(findWronglyOpenGates(ClusterVersion.INITIAL).findFirst()).isPresent();
    assertThat(findWronglyClosedGates(ClusterVersion.INITIAL).findFirst()).isPresent();
  }

  private static Stream<String> findWronglyOpenGates(int clusterVersion) {
    return runHistories(Faults.ALL, clusterVersion)
        .flatMap(history -> history.wronglyOpenGates.stream());
  }

  private static Stream<String> findWronglyClosedGates(int clusterVersion) {
    return runHistories(Faults.NONE, clusterVersion)
        .flatMap(history -> history.wronglyClosedGates.stream());
  }

  private static Stream<ContinuityHistory> runHistories(Faults faults, int clusterVersion) {
    return LongStream.range(0, SEED_COUNT)
        .parallel()
        .mapToObj(seed -> new ContinuityHistory(seed, faults, clusterVersion).runSteps());
  }
}
