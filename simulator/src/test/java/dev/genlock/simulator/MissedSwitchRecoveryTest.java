package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureReader;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class MissedSwitchRecoveryTest extends SourceClusterFixture {
  @Test
  @ExpectedToFail("recover-discards-rows-after-missed-switch")
  void recoveredReplicaKeepsTheRowsThatAreNewerThanAMissedSnapshot() {
    startCluster(3);
    getStore(3).getHost().stopProcess(false);
    runForMillis(5000);
    replaceRows();
    getStore(1).getHost().stopProcess(false);
    getStore(2).getHost().stopProcess(false);
    getStore(3).start();
    runForMillis(10_000);
    for (int shardId : cluster.getImage().rosters().keySet()) {
      callAdmin(new AdminRequest.RecoverShard(shardId));
    }
    runForMillis(10_000);

    FeatureReader reader = awaitResult(client.openViewReaderAsync("orders_view", 1));
    assertThat(awaitResult(reader.getVectorAsync(Map.of("id", 0))).isPresent(0)).isTrue();
  }
}
