package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureReader;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MissedSwitchRecoveryTest extends SourceClusterFixture {
  @Test
  void recoveredReplicaKeepsTheRowsThatAreNewerThanAMissedSnapshot() {
    startCluster(3);
    replaceRows();
    getStore(3).getHost().stopProcess(false);
    runForMillis(5000);
    replaceRows();
    assertRecoveryKeepsWrittenRows();
    assertThat(cluster.getImage().sources().values())
        .allMatch(source -> source.dataVersions().size() == 3);
    FeatureReader reader = awaitResult(client.openViewReaderAsync("orders_view", 1));
    assertThat(awaitResult(reader.getVectorAsync(Map.of("id", -1))).isPresent(0))
        .as("a key of both snapshots")
        .isTrue();
  }

  @Test
  void recoveredReplicaKeepsWrittenRowsAcrossTwoMissedSnapshots() {
    startCluster(3);
    runWhenStaged = () -> getStore(3).getHost().stopProcess(false);
    replaceRows();
    replaceRows();
    assertRecoveryKeepsWrittenRows();
    assertThat(cluster.getImage().sources().values())
        .as("no rollback to the version that the replica lacks")
        .allMatch(source -> source.dataVersions().size() == 1);
  }

  private void assertRecoveryKeepsWrittenRows() {
    getStore(1).getHost().stopProcess(false);
    getStore(2).getHost().stopProcess(false);
    getStore(3).start();
    runForMillis(10_000);
    FeatureReader reader = awaitResult(client.openViewReaderAsync("orders_view", 1));
    for (int shardId : cluster.getImage().rosters().keySet()) {
      assertThat(callAdmin(new AdminRequest.RecoverShard(shardId)).warnings())
          .anyMatch(warning -> warning.contains("missed a replace load or rollback of orders@1"));
    }
    runForMillis(10_000);
    for (int key = 0; key < KEY_COUNT; key++) {
      assertThat(awaitResult(reader.getVectorAsync(Map.of("id", key))).isPresent(0)).isTrue();
    }
  }
}
