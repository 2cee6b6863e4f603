package dev.genlock.registry.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.LeaseTimes;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.registry.testing.FakeStoreNode;
import dev.genlock.registry.testing.TestRegistry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailureDetectionTest {
  private final TestRegistry registry = new TestRegistry(6);

  @BeforeEach
  void createKeyspace() {
    registry.createKeyspace(1);
    registry.loop.runForMillis(3000);
  }

  @Test
  void killedNodeIsFencedSoonAfterItsReaderLeaseEndsAndNotBefore() {
    FakeStoreNode store = registry.stores.get("n0");
    store.received.clear();
    registry.loop.runUntil(
        400, () -> !store.getReceived(RegistryMessage.LeaseGrant.class).isEmpty());
    long grantedMicros =
        store.getReceived(RegistryMessage.LeaseGrant.class).getLast().clusterTimeMicros();
    store.kill();

    long detectionMillis = registry.loop.runUntil(600, () -> !registry.isLive("n0"));
    registry.loop.runUntil(1500 - detectionMillis, this::hasNoDeparting);

    assertThat((registry.loop.getTrueTimeMicros() - grantedMicros) * 1000)
        .isGreaterThanOrEqualTo(LeaseTimes.READER_FENCE_NANOS);
  }

  @Test
  void readerThatIsStillLiveDepartsForTheWholeFenceTime() {
    List<String> voters = registry.getRoster(1).durable();

    registry.stores.get("n0").propose(registry.getRoster(1), "n0", voters, voters, List.of("n0"));
    registry.loop.runUntil(100, () -> !hasNoDeparting());

    assertThat(registry.loop.runUntil(3300, this::hasNoDeparting)).isGreaterThanOrEqualTo(3090);
  }

  @Test
  void silentNodeFailsAfterASecondAndIsLiveAgainWhenItReturns() {
    registry.stores.get("n0").silent = true;
    assertThat(registry.loop.runUntil(1200, () -> !registry.isLive("n0"))).isGreaterThan(700);

    registry.stores.get("n0").silent = false;
    registry.loop.runUntil(400, () -> registry.isLive("n0"));
  }

  @Test
  void timeoutsRiseForAMinuteAfterManyNodesFailedAndReturned() {
    registry.stores.values().forEach(store -> store.followsTargets = true);
    for (FakeStoreNode store : registry.stores.values()) {
      String nodeId = store.getRegistration().nodeId();
      store.silent = true;
      registry.loop.runUntil(3500, () -> !registry.isLive(nodeId));
      store.silent = false;
      registry.loop.runForMillis(4000);
    }
    long epoch = registry.getImage().epoch();

    registry.stores.get("n3").silent = true;
    registry.stores.values().forEach(store -> store.suspects = List.of("n1"));
    registry.loop.runForMillis(1500);
    registry.stores.get("n3").silent = false;
    registry.stores.values().forEach(store -> store.suspects = List.of());
    registry.loop.runForMillis(1000);
    assertThat(registry.getImage().epoch()).isEqualTo(epoch);

    registry.stores.get("n4").kill();
    registry.loop.runUntil(600, () -> !registry.isLive("n4"));

    registry.loop.runForMillis(60_000);
    registry.stores.get("n3").silent = true;
    registry.loop.runUntil(1200, () -> !registry.isLive("n3"));
  }

  @Test
  void stoppedNodeFailsAtOnceAndDoesNotReturn() {
    FakeStoreNode store = registry.stores.get("n0");

    store.sendMessage(new NodeMessage.Stopped("n0", store.getIncarnation(), "disk failed"));
    registry.loop.runUntil(100, () -> !registry.isLive("n0"));
    registry.loop.runForMillis(2000);

    assertThat(registry.isLive("n0")).isFalse();
  }

  @Test
  void pausedLeaderEvictsNobody() {
    long epoch = registry.getImage().epoch();

    registry.loop.pauseForMillis(90_000);
    registry.loop.runForMillis(5000);

    assertThat(registry.getImage().epoch()).isEqualTo(epoch);
  }

  @Test
  void leaderThatCannotCommitEvictsNobodyWhoGaveUpOnIt() {
    long epoch = registry.getImage().epoch();
    registry.holdCommits();
    registry.loop.runForMillis(600);

    registry.stores.get("n0").silent = true;
    registry.loop.runForMillis(20_000);
    registry.stores.get("n0").silent = false;
    registry.releaseCommits();
    registry.loop.runForMillis(2000);

    assertThat(registry.getImage().epoch()).isEqualTo(epoch);
  }

  @Test
  void newLeaderGivesNodesTimeToFindIt() {
    long epoch = registry.getImage().epoch();
    registry.node.onLeaderChanged(null);
    registry.stores.get("n0").silent = true;
    registry.loop.runForMillis(10_000);

    registry.node.onLeaderChanged(TestRegistry.ADDRESS);
    registry.loop.runForMillis(1500);
    registry.stores.get("n0").silent = false;
    registry.loop.runForMillis(2000);

    assertThat(registry.getImage().epoch()).isEqualTo(epoch);
  }

  @Test
  void sharedStallOfTwoSecondsEvictsNobody() {
    long epoch = registry.getImage().epoch();

    List.of("n0", "n1", "n2", "n3").forEach(id -> registry.stores.get(id).silent = true);
    registry.loop.runForMillis(2000);
    registry.stores.values().forEach(store -> store.silent = false);
    registry.loop.runForMillis(2000);

    assertThat(registry.getImage().epoch()).isEqualTo(epoch);
  }

  @Test
  void lossOfAZoneIsFencedWithinFiveSeconds() {
    List.of("n0", "n3").forEach(id -> registry.stores.get(id).silent = true);

    registry.loop.runUntil(4600, () -> getFailedIds().size() == 2 && hasNoDeparting());
  }

  @Test
  void primaryThatReachesNobodyIsExcludedInsteadOfItsPeers() {
    registry.stores.get("n0").suspects = List.of("n1", "n2");
    registry.loop.runForMillis(1000);

    assertThat(getFailedIds()).containsExactly("n0");
  }

  @Test
  void oneCutLinkExcludesOneEnd() {
    registry.stores.get("n0").suspects = List.of("n1");
    registry.stores.get("n1").suspects = List.of("n0");
    registry.loop.runForMillis(1500);

    assertThat(getFailedIds()).hasSize(1).isSubsetOf("n0", "n1");
  }

  /** The first exclusion ends the reports of its link, before those of the second link count. */
  @ParameterizedTest
  @CsvSource({"n0, n1, n2", "n1, n0, n2", "n1, n2, n0", "n2, n0, n1"})
  void nodeWhoseCutLinksAreReportedInTurnIsExcluded(
      String cutId, String firstPeerId, String secondPeerId) {
    registry.stores.values().forEach(store -> store.followsTargets = true);
    registry.stores.get(cutId).suspects = List.of(firstPeerId);
    registry.loop.runUntil(3000, () -> !registry.isLive(firstPeerId));
    registry.stores.get(cutId).suspects = List.of();
    registry.loop.runUntil(5000, () -> registry.isLive(firstPeerId));
    registry.loop.runForMillis(2000);

    registry.stores.get(cutId).suspects = List.of(secondPeerId);
    registry.stores.get(secondPeerId).suspects = List.of(cutId);
    registry.loop.runUntil(8000, () -> !getFailedIds().isEmpty());

    assertThat(getFailedIds()).containsExactly(cutId);
  }

  @Test
  void repeatedExclusionLastsLonger() {
    registry.stores.values().forEach(store -> store.followsTargets = true);
    registry.stores.get("n0").suspects = List.of("n1");
    List<Long> exclusionMillis = new ArrayList<>();

    for (int round = 0; round < 3; round++) {
      registry.loop.runUntil(3000, () -> !registry.isLive("n1"));
      exclusionMillis.add(registry.loop.runUntil(20_000, () -> registry.isLive("n1")) / 500 * 500);
    }

    assertThat(exclusionMillis.get(0)).isBetween(1500L, 2500L);
    assertThat(exclusionMillis.get(2)).isBetween(7500L, 8500L);
  }

  @Test
  void suspectThatCompletesTheMajorityIsKeptWithoutASpareNode() {
    List<String> killedIds = List.of("n2", "n3", "n4", "n5");
    killedIds.forEach(id -> registry.stores.get(id).kill());
    registry.loop.runUntil(4000, () -> getFailedIds().equals(killedIds));

    registry.stores.get("n0").suspects = List.of("n1");
    registry.loop.runForMillis(10_000);

    assertThat(getFailedIds()).isEqualTo(killedIds);
  }

  @Test
  void suspectThatCompletesTheMajorityIsExcludedLateForACopy() {
    registry.stores.get("n2").kill();
    registry.loop.runUntil(1000, () -> !registry.isLive("n2"));

    registry.stores.get("n0").suspects = List.of("n1");

    assertThat(registry.loop.runUntil(6000, () -> !registry.isLive("n1"))).isGreaterThan(4900);
    registry.loop.runUntil(
        1000,
        () ->
            registry.getRoster(1).target().voters().stream().filter(registry::isLive).count() >= 2);
  }

  private List<String> getFailedIds() {
    return registry.getImage().nodes().keySet().stream()
        .filter(id -> !registry.isLive(id))
        .toList();
  }

  private boolean hasNoDeparting() {
    return registry.getRosters().stream().allMatch(roster -> roster.departing().isEmpty());
  }
}
