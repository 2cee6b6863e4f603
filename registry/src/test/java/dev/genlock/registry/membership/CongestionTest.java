package dev.genlock.registry.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.registry.testing.FakeStoreNode;
import dev.genlock.registry.testing.TestRegistry;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** 24 store nodes in three zones, on virtual time. */
class CongestionTest {
  private final TestRegistry registry = new TestRegistry(24);
  private final List<String> nodeIds = List.copyOf(registry.stores.keySet());
  private final Set<String> evictedIds = new TreeSet<>();
  private final Random random = new Random(1);

  @BeforeEach
  void createKeyspace() {
    registry.createKeyspace(1);
    registry.stores.values().forEach(store -> store.followsTargets = true);
    registry.loop.runForMillis(3000);
  }

  @Test
  void stallOfEveryLinkEvictsNobody() {
    registry.stores.forEach(
        (id, store) -> store.suspects = nodeIds.stream().filter(peer -> !peer.equals(id)).toList());

    recordEvictions(8000);

    assertThat(evictedIds).isEmpty();
  }

  @Test
  void stallsThatMoveBetweenLinksEvictAtMostTwoNodes() {
    stallRandomLinks(90_000);

    assertThat(evictedIds).hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void growingHeartbeatDelaysEvictNobody() {
    for (int index = 0; index < nodeIds.size(); index++) {
      FakeStoreNode store = registry.stores.get("n" + index);
      store.silent = true;
      recordEvictions(index < 4 ? 500 : 2000);
      store.silent = false;
    }

    assertThat(evictedIds).isEmpty();
  }

  @Test
  void deadNodesAreRemovedDuringCongestion() {
    stallRandomLinks(9000);

    registry.stores.get("n4").kill();
    registry.loop.runUntil(600, () -> !registry.isLive("n4"));
    registry.stores.get("n8").silent = true;
    registry.loop.runUntil(3200, () -> !registry.isLive("n8"));
  }

  @Test
  void nodeThatIsCutOffFromItsPeersIsRemovedDuringCongestion() {
    stallRandomLinks(30_000);
    // The reports are withdrawn, so that no congested link stalls twice in a row.
    registry.loop.runForMillis(500);
    evictedIds.clear();

    stallRandomLinks(6000, List.of("n4"));

    assertThat(evictedIds).containsExactly("n4");
  }

  @Test
  void timeoutsReturnToNormalAfterCongestion() {
    stallRandomLinks(30_000);
    registry.loop.runForMillis(11_000);

    cutOffFromPeers(List.of("n4"));
    registry.loop.runUntil(700, () -> !registry.isLive("n4"));
    registry.stores.get("n8").silent = true;
    registry.loop.runUntil(1200, () -> !registry.isLive("n8"));
  }

  @Test
  void returnOfAnIsolatedNodeDoesNotRaiseTheTimeouts() {
    FakeStoreNode isolated = registry.stores.get("n4");
    isolated.silent = true;
    isolated.suspects = List.of("n0", "n1", "n2", "n3");
    registry.loop.runUntil(1200, () -> !registry.isLive("n4"));
    registry.loop.runForMillis(3000);
    isolated.silent = false;
    registry.loop.runUntil(1000, () -> registry.isLive("n4"));
    isolated.suspects = List.of();
    registry.loop.runForMillis(2000);

    registry.stores.get("n8").silent = true;
    recordEvictions(1200);

    assertThat(evictedIds).containsExactly("n8");
  }

  @Test
  void zoneThatReachesOnlyTheRegistryIsExcludedAtOnce() {
    List<String> zoneIds = List.of("n0", "n3", "n6", "n9", "n12", "n15", "n18", "n21");
    cutOffFromPeers(zoneIds);

    recordEvictions(700);

    assertThat(evictedIds).containsExactlyInAnyOrderElementsOf(zoneIds);
  }

  @Test
  void lastingCutOfNodesInSeveralZonesIsResolved() {
    List<String> cutOffIds = List.of("n0", "n13", "n20", "n7");
    cutOffFromPeers(cutOffIds);

    recordEvictions(11_000);

    assertThat(evictedIds).containsExactlyInAnyOrderElementsOf(cutOffIds);
  }

  @Test
  void nodeThatStallsAgainStaysOutSixTimesAsLong() {
    for (int backoffMillis : new int[] {2000, 12_000}) {
      cutOffFromPeers(List.of("n4"));
      registry.loop.runUntil(1000, () -> !registry.isLive("n4"));
      cutOffFromPeers(List.of());
      registry.loop.runForMillis(backoffMillis - 200);
      assertThat(registry.isLive("n4")).isFalse();
      registry.loop.runForMillis(4000);
      assertThat(registry.isLive("n4")).isTrue();
    }
  }

  private void cutOffFromPeers(List<String> cutOffIds) {
    registry.stores.forEach(
        (id, store) ->
            store.suspects =
                nodeIds.stream()
                    .filter(peer -> cutOffIds.contains(peer) != cutOffIds.contains(id))
                    .toList());
  }

  private void stallRandomLinks(int millis) {
    stallRandomLinks(millis, List.of());
  }

  /** Every 3 s, another third of the links stalls. Those of {@code cutOffIds} always do. */
  private void stallRandomLinks(int millis, List<String> cutOffIds) {
    for (int elapsed = 0; elapsed < millis; elapsed += 3000) {
      registry.stores.forEach(
          (id, store) ->
              store.suspects =
                  nodeIds.stream()
                      .filter(peer -> !peer.equals(id))
                      .filter(
                          peer ->
                              cutOffIds.contains(peer) != cutOffIds.contains(id)
                                  || (!store.suspects.contains(peer) && random.nextBoolean()))
                      .toList());
      recordEvictions(3000);
    }
    registry.stores.values().forEach(store -> store.suspects = List.of());
  }

  private void recordEvictions(int millis) {
    for (int elapsed = 0; elapsed < millis; elapsed += 50) {
      registry.loop.runForMillis(50);
      nodeIds.stream().filter(id -> !registry.isLive(id)).forEach(evictedIds::add);
    }
  }
}
