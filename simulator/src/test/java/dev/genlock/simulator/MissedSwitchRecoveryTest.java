package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureReader;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveredReplicaRestoresItsArchivedRows(boolean isRollback) {
    startCluster(3);
    replaceRows(getNow());
    getStore(3).getHost().stopProcess(false);
    runForMillis(5000);
    if (isRollback) {
      callAdmin(new AdminRequest.RollBackSource("orders", 1, null));
      runForMillis(5000);
    } else {
      replaceRows();
    }

    assertRecoveryKeepsWrittenRows();
    FeatureReader reader = awaitResult(client.openViewReaderAsync("orders_view", 1));
    assertThat(awaitResult(reader.getVectorAsync(Map.of("id", -1))).isPresent(0))
        .as("the row of the undone load")
        .isFalse();
  }

  @Test
  void recoveredReplicaComputesTheStoredFeaturesOfARestoredSnapshot() {
    startCluster(3);
    String view =
        "views: [{name: upper, source: orders, max_staleness: never,"
            + " features: [{name: text, type: string, expression: text.upperAscii()}]}]";
    callAdmin(new AdminRequest.Apply(List.of(new AdminRequest.DefinitionFile("b.yaml", view))));
    runForMillis(5000);
    replaceRows();
    replaceRows(getNow());
    getStore(3).getHost().stopProcess(false);
    runForMillis(5000);
    callAdmin(new AdminRequest.RollBackSource("orders", 1, null));
    runForMillis(5000);

    assertRecoveryKeepsWrittenRows();
    FeatureReader reader = awaitResult(client.openViewReaderAsync("upper", 1));
    assertThat(awaitResult(reader.getVectorAsync(Map.of("id", -1))).getString(0))
        .isEqualTo("LOADED");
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
