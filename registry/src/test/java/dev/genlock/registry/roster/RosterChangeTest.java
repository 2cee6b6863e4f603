package dev.genlock.registry.roster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.image.Roster;
import dev.genlock.registry.testing.FakeStoreNode;
import dev.genlock.registry.testing.TestRegistry;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RosterChangeTest {
  private static final List<String> ALL = List.of("n0", "n1", "n2");

  private TestRegistry registry = new TestRegistry(3);

  /** Shard 1 has the voters n0, n1 and n2, and the primary n0. */
  @BeforeEach
  void createKeyspace() {
    registry.createKeyspace(1);
    registry.startStore("n3", "zone0");
    registry.loop.runForMillis(600);
  }

  @Test
  void failedPrimaryIsReplacedByADurableReaderInANewTerm() {
    long incarnation = registry.stores.get("n0").getIncarnation();

    kill("n0");

    Roster roster = getRoster();
    assertThat(roster.primary()).isIn("n1", "n2");
    assertThat(roster.term()).isEqualTo(2);
    assertThat(roster.durable()).containsExactly("n1", "n2");
    assertThat(roster.departing())
        .containsExactly(new Roster.Departing("n0", incarnation, registry.getImage().epoch()));
    assertThat(registry.getRosters().stream().filter(r -> r.primary().equals("n1"))).hasSize(3);
  }

  @Test
  void shardWithALivePrimaryButNoMajorityIsUnavailable() {
    kill("n1");
    assertThat(ClusterSummary.countShards(registry.getImage()).unavailableCount()).isZero();

    kill("n2");
    assertThat(getRoster().primary()).isEqualTo("n0");
    assertThat(ClusterSummary.countShards(registry.getImage()).unavailableCount()).isEqualTo(6);
  }

  @Test
  void refusedRecoveryOfAShardWithoutAMajorityNamesTheRemedy() {
    kill("n1", "n2", "n3");

    assertThatThrownBy(this::forceRecovery)
        .hasMessageNotContaining("needs no recovery")
        .hasMessageContainingAll("refuses writes", "primary n0", "start the nodes [n1, n2]");
  }

  @Test
  void durableNeverShrinksBelowAMajority() {
    kill("n1");
    kill("n2");

    assertThat(getRoster().durable()).containsExactly("n0", "n2");
    assertThat(getRoster().readers()).map(Roster.Reader::nodeId).containsExactly("n0", "n2");
    assertThat(getRoster().term()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastReplicaLeadsAfterItWasCutOffAndTheOthersWereKilled(boolean cutOffFirst) {
    kill("n0");
    if (!cutOffFirst) {
      kill("n1");
    }
    registry.stores.get("n2").silent = true;
    registry.loop.runUntil(4000, () -> !registry.isLive("n2"));
    kill("n1");

    registry.stores.get("n2").silent = false;
    registry.loop.runUntil(1000, () -> registry.isLive("n2"));

    assertThat(getRoster().primary()).isEqualTo("n2");
    assertThat(getRoster().recovering()).isFalse();
    assertThat(getRoster().hasReader("n2", registry.stores.get("n2").getIncarnation())).isTrue();

    List<String> members = List.of("n1", "n2", "n3");
    propose("n2", members, members, members);
    assertThat(getRoster().durable()).containsExactly("n2", "n3");
    assertThat(getRoster().readers()).map(Roster.Reader::nodeId).containsExactly("n2", "n3");
  }

  @Test
  void restartedProcessIsNeitherReaderNorDurable() {
    long oldIncarnation = registry.stores.get("n1").getIncarnation();

    restart("n1", "disk-n1");

    assertThat(getRoster().hasDeparting("n1", oldIncarnation)).isTrue();
    assertThat(getRoster().readers()).map(Roster.Reader::nodeId).containsExactly("n0", "n2");
    assertThat(getRoster().durable()).containsExactly("n0", "n2");
  }

  @Test
  void anyTwoNodesRecoverAShardAfterAllFailedTogether() {
    ALL.forEach(id -> registry.stores.get(id).silent = true);
    restart("n0", "disk-n0");
    assertThat(getRoster().durable()).isEqualTo(ALL);
    assertThat(getRoster().recovering()).isFalse();
    assertThat(getRoster().readers()).map(Roster.Reader::nodeId).containsExactly("n1", "n2");

    restart("n1", "disk-n1");
    assertThat(getRoster().readers()).isEmpty();
    assertThat(getRoster().recovering()).isTrue();
    assertThat(getRoster().term()).isEqualTo(2);

    waitUntilFenced();
    propose("n1", ALL, ALL, List.of("n1"));
    assertThat(getRoster().recovering()).isFalse();
    assertThat(getRoster().primary()).isEqualTo("n1");
    assertThat(getRoster().term()).isEqualTo(3);
    assertThat(getRoster().durable()).containsExactly("n0", "n1");
  }

  @Test
  void recoveryNeedsOneRecordedDiskAndRestartsWithItsCoordinator() {
    kill("n0", "n1", "n2");
    restart("n0", "empty-0");
    restart("n1", "empty-1");
    assertThat(getRoster().recovering()).isFalse();

    restart("n2", "disk-n2");
    assertThat(getRoster().recovering()).isTrue();
    assertThat(getRoster().primary()).isEqualTo("n2");
    long term = getRoster().term();

    restart("n2", "disk-n2");
    assertThat(getRoster().recovering()).isTrue();
    assertThat(getRoster().term()).isGreaterThan(term);
  }

  @Test
  void operatorCanRecoverFromASingleDiskAndTheShardGrowsAgain() {
    assertThatThrownBy(this::forceRecovery).hasMessageContaining("needs no recovery");
    kill("n0", "n1", "n2");
    restart("n2", "disk-n2");

    forceRecovery();
    assertThat(getRoster().recovering()).isTrue();
    assertThat(getRoster().durable()).containsExactly("n2");

    waitUntilFenced();
    propose("n2", List.of("n2"), List.of("n2"), List.of("n2"));
    propose("n2", List.of("n2", "n3"), List.of("n2", "n3"), List.of("n2", "n3"));
    assertThat(getRoster().durable()).containsExactly("n2", "n3");
  }

  @Test
  void repeatedRecoveryWaitsForTheNodeOfTheOnlyReplica() {
    kill("n0", "n1", "n2");
    restart("n2", "disk-n2");
    forceRecovery();
    kill("n2");
    restart("n1", "empty-n1");

    assertThatThrownBy(this::forceRecovery).hasMessageContaining("node n2, which is down");
    assertThat(getRoster().voters()).containsExactly(new Roster.Voter("n2", "disk-n2"));

    restart("n2", "empty-n2");
    forceRecovery();
    assertThat(getRoster().voters()).doesNotContain(new Roster.Voter("n2", "disk-n2"));
  }

  @Test
  void oneProposalSwapsAVoterAndHandsOver() {
    List<String> members = List.of("n3", "n1", "n2");

    propose("n1", members, members, members);

    assertThat(getRoster().durable()).containsExactly("n1", "n2", "n3");
    assertThat(getRoster().term()).isEqualTo(2);
    assertThat(getRoster().departing()).map(Roster.Departing::nodeId).containsExactly("n0");
  }

  @Test
  void invalidProposalRaisesOnlyTheVersion() {
    kill("n3");
    Roster before = getRoster();
    List<String> withFailedNode = List.of("n0", "n1", "n3");

    propose("n0", ALL, List.of("n0"), ALL);
    propose("n0", ALL, List.of("n0", "n0"), ALL);
    propose("n0", ALL, List.of("n1", "n2"), ALL);
    propose("n0", ALL, ALL, List.of("n1"));
    propose("n0", List.of("n0", "n1"), List.of("n0", "n1"), ALL);
    propose("n0", ALL, ALL, withFailedNode);
    propose("n0", withFailedNode, withFailedNode, ALL);

    assertThat(getRoster().version()).isEqualTo(before.version() + 7);
    assertThat(getRoster()).usingRecursiveComparison().ignoringFields("version").isEqualTo(before);
  }

  @Test
  void proposalForAnOlderVersionHasNoEffect() {
    Roster old = getRoster();
    propose("n1", ALL, ALL, ALL);
    Roster current = getRoster();

    registry.stores.get("n0").propose(old, "n2", ALL, ALL, ALL);
    registry.loop.runForMillis(20);

    assertThat(getRoster()).isEqualTo(current);
  }

  @Test
  void proposalsForManyShardsShareOneEpoch() {
    long epoch = registry.getImage().epoch();
    List<String> readers = List.of("n0", "n1", "n2", "n3");

    for (Roster roster : registry.getRosters()) {
      registry.stores.get(roster.primary()).propose(roster, roster.primary(), ALL, ALL, readers);
    }
    registry.loop.runForMillis(20);

    assertThat(registry.getRosters()).allMatch(roster -> roster.readers().size() == 4);
    assertThat(registry.getImage().epoch()).isEqualTo(epoch + 1);
  }

  private Roster getRoster() {
    return registry.getRoster(1);
  }

  /** Clearing a departing reader raises the version, which would void a concurrent proposal. */
  private void waitUntilFenced() {
    registry.loop.runUntil(4000, () -> getRoster().departing().isEmpty());
  }

  private void forceRecovery() {
    registry.runCommand((host, editor) -> host.forceRecovery(editor, 1, null, 0));
  }

  private void propose(
      String primary, List<String> voters, List<String> durable, List<String> readers) {
    registry
        .stores
        .get(getRoster().primary())
        .propose(getRoster(), primary, voters, durable, readers);
    registry.loop.runForMillis(20);
  }

  private void kill(String... nodeIds) {
    Stream.of(nodeIds).forEach(id -> registry.stores.get(id).kill());
    registry.loop.runUntil(4000, () -> Stream.of(nodeIds).noneMatch(registry::isLive));
  }

  private void restart(String nodeId, String diskId) {
    FakeStoreNode store = registry.restartStore(nodeId, diskId);
    registry.loop.runUntil(5000, () -> store.getIncarnation() > 0);
  }
}
