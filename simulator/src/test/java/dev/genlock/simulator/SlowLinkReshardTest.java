package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowLinkReshardTest extends SourceClusterFixture {
  @ParameterizedTest
  @ValueSource(ints = {300, 450})
  void reshardSwitchesWithinTwoSealsWhileEveryLinkIsSlow(int latencyMillis) {
    batchBytes = 64 << 10;
    startCluster(6);
    for (SimulatedStoreServer from : cluster.storeServers) {
      for (SimulatedStoreServer to : cluster.storeServers) {
        cluster.network.slowDown(
            from.getHost(), to.getHost(), CUT_NANOS, latencyMillis * 1_000_000L);
      }
    }
    runForMillis(10_000);
    callAdmin(new AdminRequest.PinKeyspace(1, new Keyspace.Pin(4, null)));

    Set<Long> sealEpochs = new HashSet<>();
    for (int step = 0; step < 200 && getKeyspace().shardIds().size() != 4; step++) {
      var _ = writer.writeAsync(createRows(0, 20, "value"));
      runForMillis(200);
      Reshard reshard = getKeyspace().reshard();
      if (reshard != null && reshard.phase() == Reshard.Phase.SEALED) {
        sealEpochs.add(reshard.phaseEpoch());
      }
    }

    assertThat(getKeyspace().shardIds()).hasSize(4);
    assertThat(sealEpochs).hasSizeBetween(1, 2);
  }

  private Keyspace getKeyspace() {
    return cluster.getImage().keyspaces().get(1);
  }
}
