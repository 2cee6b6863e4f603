package dev.genlock.store.round;

import static dev.genlock.store.testing.CachedImages.createImage;
import static dev.genlock.store.testing.CachedImages.getNodeId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.ClusterImage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundPlanTest {
  @ParameterizedTest
  @CsvSource({"1, 2, 2", "2, 2, 4", "3, 2, 8", "8, 5, 8", "8, 23, 24", "8, 47, 48"})
  void directRoundsGrowWithTheirEntriesAndPeers(int entryCount, int peerCount, int expectedMillis) {
    RoundPlan plan = new RoundPlan(createImage(48, 21), getNodeId(0), FrameBudget.LARGEST);

    assertThat(plan.leadsRelayedShard()).isFalse();
    assertThat(plan.computeDirectRoundNanos(entryCount, peerCount, 1))
        .isEqualTo(expectedMillis * 1_000_000L);
  }

  @Test
  void spareCpuShortensRoundsOnlyWhereFramesAreCheap() {
    FrameBudget budget = FrameBudget.LARGEST;
    RoundPlan plan = new RoundPlan(createImage(48, 21), getNodeId(0), budget);

    assertThat(plan.computeDirectRoundNanos(8, 5, budget.computeSpeedup(1))).isEqualTo(1_000_000);
    assertThat(budget.computeSpeedup(0)).isOne();
    assertThat(FrameBudget.SMALLEST.computeSpeedup(1)).isOne();
  }

  @Test
  void smallClusterSendsDirectly() {
    RoundPlan plan = new RoundPlan(createImage(9, 6), getNodeId(0), FrameBudget.SMALLEST);

    assertThat(plan.findGroupIndex(0, getNodeId(8))).isEqualTo(RelayGroups.NO_GROUP);
  }

  @ParameterizedTest
  @CsvSource({"12, 12", "48, 21", "200, 45", "330, 57"})
  void primariesShareARelayOnlyIfTheirRoundsCoincide(int nodeCount, int shardCount) {
    ClusterImage image = createImage(nodeCount, shardCount);
    Map<String, Set<Long>> phasesByRelayId = new HashMap<>();
    for (int shardId = 0; shardId < shardCount; shardId++) {
      RoundPlan plan = new RoundPlan(image, getNodeId(shardId), FrameBudget.SMALLEST);
      Set<String> relayIds = new HashSet<>();
      for (String cacheId : image.rosters().get(shardId).target().caches()) {
        relayIds.add(plan.listRelayIds(plan.findGroupIndex(shardId, cacheId)).getFirst());
      }
      assertThat(relayIds).hasSize((int) Math.round(Math.sqrt(nodeCount)));
      relayIds.forEach(
          id ->
              phasesByRelayId
                  .computeIfAbsent(id, _ -> new HashSet<>())
                  .add(plan.getRelayPhaseNanos()));
    }

    assertThat(phasesByRelayId.values()).allMatch(phases -> phases.size() == 1);
    assertThat(phasesByRelayId).hasSizeGreaterThan(nodeCount * 2 / 3);
  }

  @Test
  void groupsKeepToAZone() {
    ClusterImage image = createImage(81, 27);
    RoundPlan plan = new RoundPlan(image, getNodeId(0), FrameBudget.SMALLEST);

    for (String cacheId : image.rosters().get(0).target().caches()) {
      assertThat(plan.listRelayIds(plan.findGroupIndex(0, cacheId)))
          .allMatch(id -> image.nodes().get(id).zone().equals(image.nodes().get(cacheId).zone()));
    }
  }
}
