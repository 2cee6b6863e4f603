package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureReader;
import dev.genlock.core.image.Roster;
import dev.genlock.core.row.KeyHash;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A forced recovery must start from the best replica that remains. */
class RecoverySurvivorTest extends SourceClusterFixture {
  @Test
  @ExpectedToFail("recover-picks-older-replica")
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
  @ExpectedToFail("recover-discards-serving-cache")
  void cacheIsPreferredToEmptyDisks() {
    startCluster(4);
    new RandomPlacement(cluster).addCachesEverywhere();
    runUntil(() -> findRoster(0).readers().size() == 4);
    Roster roster = findRoster(0);
    for (SimulatedStoreServer store : cluster.storeServers) {
      if (roster.findVoter(store.getHost().getName()) != null) {
        store.crash(false, 2_000_000_000);
        store.replaceDisk(true);
      }
    }

    assertKeySurvivesRecovery(0);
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
    FeatureReader reader = awaitResult(client.openViewReaderAsync("orders_view", 1));
    assertThat(awaitResult(reader.getVectorAsync(Map.of("id", key))).isPresent(0)).isTrue();
  }
}
