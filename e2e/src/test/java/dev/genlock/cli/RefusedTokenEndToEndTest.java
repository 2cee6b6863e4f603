package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.LocalCluster;
import org.junit.jupiter.api.Test;

class RefusedTokenEndToEndTest {
  @Test
  void startNamesARefusedTokenAndItsRemedy() {
    try (TestCluster cluster =
        new TestCluster(
            ClusterOptions.DEFAULT
                .withFreeBasePort()
                .withRegistryNodeCount(1)
                .withStoreNodeCount(1)
                .withSecure(true))) {
      LocalCluster processes = cluster.getProcesses();
      processes.killAllNodes();
      processes.getAuthority().rotateTokenKey(false);

      assertThatThrownBy(processes::startMissingNodes)
          .hasMessageContainingAll("refuse the token", "genlock token issue");
    }
  }
}
