package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureReader;
import dev.genlock.core.image.Roster;
import dev.genlock.core.row.KeyHash;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A forced recovery must start from the best replica that remains. */
class RecoverySurvivorTest extends SourceClusterFixture {
  @Test
  void newestLogIsChosen() {
    replicationFactor = 5;
    startCluster(5);
    getStore(1).getHost().stopProcess(false);
    runForMillis(5000);
    awaitResult(writer.writeAsync(createRows(KEY_COUNT, 1, "new")));
    getStore(2).getHost().stopProcess(false);
    runForMillis(5000);
    cluster.storeServers.subList(2, 5).forEach(store -> store.getHost().stopProcess(false));
    runForMillis(5000);
    getStore(1).start();
    getStore(2).start();

    assertKeySurvivesRecovery(KEY_COUNT);
  }

  @Test
  void cacheIsPreferredToEmptyDisks() {
    startCluster(4);
    replaceRows();
    new RandomPlacement(cluster).addCachesOnAllNodes();
    runUntil(() -> findRoster(0).readers().size() == 4);
    Roster roster = findRoster(0);
    for (SimulatedStoreServer store : cluster.storeServers) {
      if (roster.findVoter(store.getHost().getName()) != null) {
        store.crash(false, 2_000_000_000);
        store.replaceDisk(true);
      }
    }

    assertKeySurvivesRecovery(0);
    assertThat(cluster.getImage().sources().values())
        .allMatch(source -> source.dataVersions().size() == 1);
  }

  @Test
  void recoveredCacheIsOnDiskBeforeItLeads() {
    startCluster(4);
    new RandomPlacement(cluster).addCachesOnAllNodes();
    runUntil(() -> findRoster(0).readers().size() == 4);
    Roster roster = findRoster(0);
    Map<Boolean, List<SimulatedStoreServer>> storesByIsVoter =
        cluster.storeServers.stream()
            .collect(
                Collectors.partitioningBy(
                    store -> roster.findVoter(store.getHost().getName()) != null));
    storesByIsVoter.get(true).forEach(store -> store.getHost().stopProcess(false));
    runForMillis(5000);
    callAdmin(new AdminRequest.RecoverShard(roster.shardId()));
    runUntil(() -> !findRoster(0).recovering());
    storesByIsVoter.get(false).getFirst().crash(true, 1_000_000_000);
    runForMillis(10_000);
    assertKeyIsPresent(0);
  }

  private Roster findRoster(long key) {
    return cluster
        .getImage()
        .rosters()
        .get(cluster.getImage().keyspaces().get(1).getShardId(KeyHash.computeInt64(key)));
  }

  private void assertKeySurvivesRecovery(long key) {
    runForMillis(10_000);
    callAdmin(new AdminRequest.RecoverShard(findRoster(key).shardId()));
    runForMillis(10_000);
    assertKeyIsPresent(key);
  }

  private void assertKeyIsPresent(long key) {
    FeatureReader reader = awaitResult(client.openViewReaderAsync("orders_view", 1));
    assertThat(awaitResult(reader.getVectorAsync(Map.of("id", key))).isPresent(0)).isTrue();
  }
}
