package dev.genlock.registry.catalog;

import static dev.genlock.core.error.RefusalReason.DATA_LOST;
import static dev.genlock.core.error.RefusalReason.INPUT_GAP;
import static dev.genlock.core.error.RefusalReason.INPUT_LAGGING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.control.NodeStatus;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Events that look like progress, and must hide no lag, gap or loss. */
class UnprovedProgressTest extends ContinuityFixture {
  @BeforeEach
  void deployViews() {
    deploy("10m", "never");
  }

  @Test
  void rowsThatProveNoProgressLagAfterTheirLastWrite() {
    repeatEveryMinute(20, () -> saveRow(1, getNow()));
    assertCanRollBack();
    advanceTime(HOUR);
    assertNotMaintained(INPUT_LAGGING, "was last written at");
    push(1);
    assertNotMaintained(INPUT_GAP);
    replace(1, getNow());
    assertCanRollBack();
  }

  @Test
  void pushesThatAdvanceOnlyTheFeederAreNoProgressOfTheFedGeneration() {
    push(1);
    addColumns("added");
    push(2);
    List<NodeStatus.Interval> activity = host.sourceRows.get(findSource(2).id()).activity;
    repeatEveryMinute(
        20,
        () ->
            activity.add(
                new NodeStatus.Interval(host.getClusterTimeMicros(), host.getClusterTimeMicros())));
    assertNotMaintained(INPUT_LAGGING);
  }

  @Test
  void snapshotMustReachThePushThatEndedAGap() {
    push(1);
    advanceTime(HOUR);
    Instant resumed = getNow();
    push(1);
    advanceTime(MINUTE);
    replace(1, resumed.minus(MINUTE));
    assertNotMaintained(INPUT_GAP);
    replace(1, resumed);
    assertCanRollBack();
  }

  @Test
  void rarePushesBesideCurrentSnapshotsLeaveNoGap() {
    push(1);
    advanceTime(HOUR);
    replace(1, getNow());
    advanceTime(MINUTE);
    push(1);
    assertCanRollBack();
  }

  @Test
  void laterLossKeepsTheStartAndReasonOfOneThatNothingHasCovered() {
    Instant firstLoss = getNow();
    call(new AdminRequest.RecoverShard(1));
    advanceTime(HOUR);
    call(new AdminRequest.RecoverShard(2));
    assertNotMaintained(DATA_LOST, "from " + firstLoss, "shard 1", "shard 2");

    call(new AdminRequest.DeclareComplete(List.of("stats@1"), null, "replayed"));
    advanceTime(HOUR);
    call(new AdminRequest.RecoverShard(3));
    assertThat(getStatus().sources().getFirst().gaps().getFirst().reason()).startsWith("shard 3");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void plannedMoveIsNoPauseUnlessThePushesHadStoppedBefore(int idleMinutes) {
    push(1);
    advanceTime(MINUTE.multipliedBy(idleMinutes));
    CatalogFixture target = RestoreFixture.createCluster();
    RestoreFixture.restoreCatalog(target, RestoreFixture.exportCatalog(this), false);
    target.push(1);

    assertThat(RestoreFixture.listGaps(target)).hasSize(idleMinutes > 10 ? 1 : 0);
  }

  private void checkpointPartitions(int generation, String writer, long token, String... names) {
    Map<String, Long> positions = new TreeMap<>();
    List.of(names).forEach(name -> positions.put(name, 5L));
    call(createCheckpoint(generation, writer, token, positions, BEGINNING, null, List.of(), null));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void restartedJobDoesNotVouchForAPartitionThatItNoLongerNames(int generation) {
    addColumns("added");
    checkpointPartitions(generation, "job", openWriter(generation, "job"), "a", "b");
    repeatEveryMinute(
        12, () -> checkpointPartitions(generation, "job", openWriter(generation, "job"), "a"));
    assertNotMaintained(INPUT_LAGGING, "writer job has not named the partitions b");

    long token = openWriter(generation, "job");
    checkpointPartitions(generation, "job", token, "b");
    repeatEveryMinute(12, () -> checkpointPartitions(generation, "job", token, "a"));
    assertCanRollBack();
  }

  @Test
  void rescalingMayHandAPartitionToAnotherWriter() {
    checkpointPartitions(1, "first", openWriter(1, "first"), "a", "b");
    long firstToken = openWriter(1, "first");
    long secondToken = openWriter(1, "second");
    repeatEveryMinute(
        12,
        () -> {
          checkpointPartitions(1, "first", firstToken, "a");
          checkpointPartitions(1, "second", secondToken, "b");
        });
    assertCanRollBack();
  }
}
