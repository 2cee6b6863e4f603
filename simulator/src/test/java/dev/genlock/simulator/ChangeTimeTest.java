package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Roster;
import dev.genlock.protocol.serving.ClientReply;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The times that a primary reports to the history node. */
class ChangeTimeTest extends SourceClusterFixture {
  @Test
  void streamAdvancesWhileAWriteCannotCommit() {
    startCluster(3);
    awaitResult(writeAllKeys());
    Roster roster = cluster.getImage().rosters().values().iterator().next();
    long committedIndex = readChanges(roster, -1).lastIndex();
    cluster.storeServers.stream()
        .filter(store -> !store.getHost().getName().equals(roster.primary()))
        .forEach(store -> store.crash(false, CUT_NANOS));
    writeAllKeys();
    runForMillis(10_000);

    long nowMicros = client.getClusterTimeMicros();
    ClientReply.Changes changes = readChanges(roster, committedIndex);

    assertThat(changes.commits()).isEmpty();
    assertThat(changes.timeMicros()).isGreaterThan(nowMicros - 500_000);
  }

  /** The commit is read from the primary's memory, or later from the disk of its successor. */
  @ParameterizedTest
  @ValueSource(ints = {0, 30_000})
  void stalledWriteIsDatedAtItsCommitWithoutAPoll(int pollDelayMillis) {
    maxLogLength = Integer.MAX_VALUE / 2;
    startCluster(3);
    Roster roster = cluster.getImage().rosters().values().iterator().next();
    long committedIndex = readChanges(roster, -1).lastIndex();
    cluster.storeServers.stream()
        .filter(store -> !store.getHost().getName().equals(roster.primary()))
        .forEach(store -> store.crash(false, 20_000_000_000L));
    var write = writeAllKeys();
    runForMillis(10_000);
    long stalledMicros = client.getClusterTimeMicros();
    runUntil(write::isDone);
    long acknowledgedMicros = client.getClusterTimeMicros();
    runForMillis(pollDelayMillis);

    ClientReply.Commit commit = readChanges(roster, committedIndex).commits().getFirst();
    assertThat(commit.timeMicros()).isBetween(stalledMicros, acknowledgedMicros);
    assertThat(commit.latestMicros()).isLessThanOrEqualTo(acknowledgedMicros);
  }

  @Test
  void writeThatOutlastsItsPrimaryIsUndatedUntilTheTakeover() {
    maxLogLength = Integer.MAX_VALUE / 2;
    startCluster(3);
    Roster roster = cluster.getImage().rosters().values().iterator().next();
    long committedIndex = readChanges(roster, -1).lastIndex();
    cluster.storeServers.stream()
        .filter(store -> !store.getHost().getName().equals(roster.primary()))
        .forEach(store -> store.crash(false, 20_000_000_000L));
    writeAllKeys();
    runForMillis(10_000);
    long stalledMicros = client.getClusterTimeMicros();
    cluster.storeServers.stream()
        .filter(store -> store.getHost().getName().equals(roster.primary()))
        .forEach(store -> store.crash(false, 1_000_000_000L));
    runForMillis(30_000);
    runUntil(writeAllKeys()::isDone);

    List<ClientReply.Commit> commits = readChanges(roster, committedIndex).commits();
    assertThat(commits.getFirst().timeMicros()).isLessThan(stalledMicros);
    assertThat(commits.getFirst().latestMicros())
        .as("the voters return 10 s after the stall was observed")
        .isBetween(stalledMicros + 10_000_000, commits.getLast().timeMicros());
    assertThat(commits.getLast().latestMicros()).isZero();
  }
}
